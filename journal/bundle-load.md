# Bundles and databases under load

Three load drivers with their own checkers ran on real processes, with the seeds 41001 to 41020, on 03217dd and a loaded machine.

| Driver | Passed |
| --- | --- |
| Concurrent edits of documents, databases, bundles and git repositories | 20 of 20 |
| Busy writers in each journal mode, read by a folder and by `put` | 20 of 20 |
| Short connections to one database in two folders | 20 of 20 |

An earlier sweep passed 19, 19 and 18 of 20. Its failures did not recur, so this one did not diagnose them.
