# Recovery rules for bundles and databases

The folder simulation has no bundles or databases, so its recovery rules had never met one. Shell scripts on real peers combined
them with restores, old copies and ignore rules. Plain files passed. Units lost saves in these ways, each of which now has a test that
was seen to fail first (`internal/folder/unit_recovery_test.go`).

| Fault | Cause | Choice |
| --- | --- | --- |
| A backup that was restored in place was published | The guard compares a file's size and mtime with old versions. A bundle's root has another size, and a checkpoint or `git status` changes both. | Any real change gives some file or directory of the unit the present time. A unit that has changed without that is held. |
| An old copy made with `cp -r` took the name, or brought a deleted bundle back | The manifest has mtimes, so the copy equals no version. | Compare manifests without mtimes, for versions of equal total size. A digest without mtimes in the claim would also merge equal concurrent saves, but changes the format and the fold. |
| The end of an ignore rule reverted or deleted members | The record said that the disk had the whole version. | List the skipped members beside the cache, and write the bundle again when their rule goes. Syncing every published member whatever the rules, as git does, needs the manifest for each stat. |
| A diary `shoot-journal` beside the database `shoot` was deleted unsaved | Any file with the suffix counted as a sidecar file. | It must also have the header of one, or a blank one. |
| A folder lacked the commits of a stored `-wal`, and its next save deleted them | Stored sidecar files were skipped. | Write the image of both if they were stored together. Publishing that image unasked would have changed an offloaded card. |
| A slow `rm -rf` published parts, and `restore` gave an empty library | Removals waited 250 ms. | Wait 3 s if nothing else has changed. |

Two reported cases were left. A crash between the two claims of a conversion leaves a conflict copy of a state that was saved. On a follower,
`reclaim` can free members that were read before the bundle's nodes arrived; they are a cache of what another device has just sent.
