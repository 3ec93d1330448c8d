# The testers' load scripts for commands and views, on new seeds

An earlier sweep had failures without a diagnosis. Their kept logs give these causes.

| Script | Earlier result | Cause |
| --- | --- | --- |
| `namespace_orders.py` | 12 of 20 | The binary was deleted during the sweep. Seeds 74012 to 74020 ended with `FileNotFoundError`, and all runs before them passed. |
| `check_postconditions.py` | 19 of 20 | Seed 74007 is [a bug that is fixed](bugs/bug-restore-of-file-loses-name-to-directory.md). |
| `compare_views.py` | 19 of 20 | In the setup of seed 74017, a new peer did not serve within 30 s. Its log was not kept, so load is likely but not proven. |

The new runs used a loaded machine.

| Script | Seeds | Passed |
| --- | --- | --- |
| `namespace_orders.py` | 84001 to 84020 | 19 of 20 |
| The same, corrected as below | From 85001 | 5 of 5; there was no time for more |
| `check_postconditions.py` | 84001 to 84020 | 20 of 20 |
| `compare_views.py`, with [its corrected check of the log](bugs/bug-log-omits-moves-out.md) | 84001 to 84020 | 20 of 20 |
| `revert_fuzz.py`, 25 s each | 84001 to 84020 | 20 of 20 |
| `load.py` of the clients, 30 s each | From 84001 | 18 of 18 |

## An error of the script

Seed 84013 reported that a move of `b.csv` to `c.bin` had also removed the conflict copy of `b.csv`. A move records a pending merge first, so both versions become one.
The script allows that only if the result is labelled as merged, and a move onto an existing file is an overwrite, which has no such label.

A seed does not fix the timing, and that run's files were not kept. Two appended rows and an immediate move onto a file give the same report, with both rows in the destination.
The corrected script accepts a vanished version of the moved file only if the destination has exactly the lines of the versions that it replaces.
