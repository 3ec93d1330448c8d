# The last sweeps of folders and restores

All ran on a loaded machine, on builds from 03217dd to 2a59092. There was no time for further seeds.

| Load script | Result |
| --- | --- |
| `folder_matrix.py`: `stop` and `pause`, each also with `--conflicts` | 4 of 4, on 03217dd |
| `folder_load.py`: `--concurrent`, `--concurrent --rules`, `--exfat` | 11 of 11, 10 of 10 and 9 of 9 |
| `restore_load.py`: `--upgrade`, `--follow`, `--subdirectory`, `--check-modes` | 10 of 10 each |
| `restore_load.py --overlay` | 9 of 9 |
| `restore_load.py --pending` | 6 of 10 |

Seeds 410501, 410502, 410505 and 410509 of `--pending` failed only because `verify` exited 1. Their action had destroyed the only copy of unsent claims, which `verify`
[reports until `project accept`](bugs/bug-operator-verify-passes-with-lost-claim.md). With a script that accepts that loss, 410501 and 410505 passed; the other two were not repeated.

## The simulation

Seeds 1 to 20,000 pass on 4f688c8. Of 40,000 new seeds, from 100001 and 200001, seven failed, all of them on 03217dd too. 109661, 116716 and 205080 are fixed.
These stay in `TestHistoriesOfOpenBugs`, with 61682 and [101098](bugs/bug-folder-exfat-nested-twins-cross-directories.md). No fix was tried.

| Seed | Violation |
| --- | --- |
| 214253 | On exFAT, a swap with one side of a conflict loses some of its claims. The folder then publishes the other side's bytes as an edit. |
| 218652 | After a crash on a disk that ignores case, a user renames a file over one whose record is in doubt. The replaced file returns as a conflict copy. |
| 219323 | A restored folder publishes a file again whose name a directory has taken meanwhile. |

## Other open results

- `folder-faults` 402080: a replaced version came back as a conflict copy, after both other peers were restored and its editor was wiped twice within 1.2 s. It may be
  [the lost edit](bugs/bug-folder-lost-edit-keeps-its-base.md) once more, if the record took the other file's permanode between the wipes. That was not reproduced.
- [The repeat beside an edit](bugs/bug-folder-resolution-repeats-replaced-version.md) stays. Its fix would change what stored claims fold to, and so remove conflict copies at an upgrade.
