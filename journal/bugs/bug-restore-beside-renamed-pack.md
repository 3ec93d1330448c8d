# A pack that was restored beside its renamed copy could not be opened

- **Found by** a model developer's randomized test of restores over a store: 2 of 400 seeds.
- **Symptom:** the start or a read failed with "file does not exist".
- **Cause:** the new name of the restored pack was that of its earlier copy. It was therefore renamed only in memory, and the rename of the earlier copy then moved the wrong file.
- **Fix:** a new name avoids all existing ones, and each manifest entry follows its own pack.
- **Test:** `TestBackupsCopiedOverTheDirectoryKeepTheIndexConsistent`.
- **Cost:** none.
