# `find` omitted a directory that was a conflict copy

- **Found by** a model tester of clients.
- **Symptom:** Above 1,000 entries, its files were missing from the results.
- **Cause:** The index gave paths by real names, which led into the bundle.
- **Fix:** `findListedPath` gives ancestors their listed names, for `find` and uploads.
- **On the way:** Using it in `conflicts` too reported the conversion's own deletes as lost, so that was undone. `log` keeps real names, as for conflict copies of files; with listed names a path's log differed from the filtered log of its project.
- **Test:** `TestFindSearchesADirectoryThatIsAConflictCopy`.
