# Reading the log without an index of its own

A page of the log should take under 100 ms among a million claims. A row by time for each claim would add a write to the path of every
received claim, which is what limits 1,000 peers. The fold already has a row by author and write time, for `device revert`. The log merges
those rows, at one seek for each author and each claim, and reads the claims from the packs.

A row by directory is not possible in the same way: moving a directory is one operation, and would have to rewrite the rows of its subtree.
The log of a path therefore alternates two searches, and uses the one that finishes first. One filters the project's log, and the other
collects the operations of the subtree.

| 100 changes among a million claims of one author (`BenchmarkLog`, on a loaded machine) | Time |
| --- | --- |
| The project; from the middle of its history | 1.3 ms; 6.4 ms |
| The oldest file | 0.5 ms |
| The newest directory of 25,000 files | 2.0 ms |
| The oldest directory of 1,000 files | 37 ms |
| The oldest directory of 25,000 files | 666 ms |

The last row misses the goal, since both searches are long there. Keeping the newest write time of each subtree in its directories would
bound it, but every claim would then rewrite all of its ancestors. That was not built.

The log of a directory lacks the files that have left it. Their former parent is only in an operation that may not have arrived when the move is applied.
