# The browser omitted names that are not UTF-8

- **Found by** a model tester of the web page.
- **Symptom:** A directory with two files gave "1 of 1 file" and "Safe to erase". A drop with such a name never ended.
- **Cause:** Chromium's directory picker omits the name. In a drop it lists an entry that resolves to its own parent.
- **Fix:** A drop with such an entry, or any unreadable one, is refused and leaves a placeholder. The picker gives a page no sign of the omission, so on systems that allow such names its upload keeps a placeholder, which the member dismisses after comparing the counts.
- **Test:** `TestDropWithANonUTF8NameIsRefusedAndUnsafe`, `TestPickerThatCanOmitNamesIsUnsafeUntilDismissed`, in Chromium.
- **Cost:** The picker still omits such files. Except on macOS and Windows, each of its uploads needs that dismissal before it is safe.
