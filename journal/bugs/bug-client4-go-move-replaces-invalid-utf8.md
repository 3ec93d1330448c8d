# The Go client changed a path that is not UTF-8

- **Found by:** a model tester of clients. 2ad0fa0 has it too.
- **Symptom:** Moves to two Latin-1 names both succeeded, and the second replaced the first.
- **Cause:** `json.Marshal` writes U+FFFD for an invalid byte.
- **Fix:** The client refuses such a request. An upload's declaration may still have such local names, because its record keeps the card unsafe to erase.
- **Same mistake:** The server decoded an unpaired surrogate, which Python writes for such a name, as U+FFFD. It now refuses the request. The page replaces them itself, as it does in its archives.
- **Test:** `TestNamesThatAreNotUnicodeAreRefusedInJSON`.
