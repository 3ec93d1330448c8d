# An id of 64 zeros disabled a precondition

- **Found by:** a model tester of clients. 2ad0fa0 has it too.
- **Symptom:** `DELETE` with such a `base`, `permanode` or `fingerprint` deleted the file.
- **Cause:** The zero ref stands for an absent option.
- **Fix:** `parseID` refuses it in each parameter and field that names a version, an entry or a subtree. The root of a project has that permanode, so it is accepted there.
- **Test:** `TestZeroIDDisablesNoPrecondition`.
