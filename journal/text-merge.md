# The diff and the three-way merge of text

Every device must compute the same bytes from the same three versions, for files of up to 16 MiB, and changes to neighboring lines must merge.

## The diff

Neither library was tried again: `go-udiff` is known to give up after about 100 differences, and the result of `sergi/go-diff` depends on a timeout.
The page had its own Myers diff, which replaced everything between the common prefix and suffix beyond 2,000 edits. It now asks the peer.

The diff anchors on lines that occur once on each side, and runs Myers' search between them in rounds of 256 edits. Anchoring is not
recursive, because recursion is quadratic on unlucky input. Lines that only one side has are removed before the search, so a rewritten
region costs nothing. 5,000 deletions among 100,000 lines of 50 distinct values are found exactly.

| Merge (`BenchmarkMerge`, on a loaded machine) | Time |
| --- | --- |
| 5,000 quoted rows, a tenth changed by each side | 9.5 ms; 16.5 ms before records were looked up ahead of normalizing their quotes |
| 300,000 such rows, 12 MB | 1.1 s; 1.4 s before that change |
| Three unrelated files of 4 million random digits, the worst case found | 12 to 14 s |

## Neighboring changes

git refuses changes that touch. Accepting them opens four ways to a wrong result. Each has a test.

| History | Wrong result | Rule |
| --- | --- | --- |
| Both delete one of two equal lines, and the two diffs choose different ones | Both lines go | An insertion or deletion covers every index to which it could shift |
| One edits a line and adds X after it; the other adds X | X appears twice | Revised lines are split off a change; neighbors that still share a new line conflict |
| One moves a line, and the other deletes it or moves it elsewhere | It returns, or appears twice | The count of a unique line must be the three-way merge of its counts |
| One swaps two columns; the other appends a row | The row has the old order | A name at different indexes of the two headers conflicts |

The last rule first fired on a table without a header whose first row was deleted. It now needs a first row that the base lacks.

## The order of appended rows

The first version put the rows of the higher-ranked side first. Three members who only appended rows while going on and offline then
ended with conflict copies in 5 of 7 runs of 30 rounds: two partial merges had ordered the same rows differently, which the next merge
saw as moves. Treating a reordering as no change would silently lose a deliberate sort. Taking the lesser of the two next rows is the
least-first topological order of "follows", which is the same for every grouping. Three repeats of that run then had all 90 rows in each
table and no conflict. The cost is that two members' batches of rows are interleaved: in the CSV history below, the merges that equal the manual
resolution fell from 126 to 64.

## Public histories

`BenchmarkGitHistory` replays every text file that both parents of a merge commit changed differently.

| Repository | Files | git merges | pmesh merges | Both; with equal bytes | Only pmesh: as committed; in another order; otherwise |
| --- | --- | --- | --- | --- | --- |
| `progit/progit2` at `a013e323` | 177 | 147 | 155 | 147; 147 | 5; 1; 2 |
| `rust-lang/book` at `0dc9b6b27` | 352 | 251 | 261 | 251; 251 | 7; 0; 3 |
| `citizenlab/test-lists` at `e915f996`, CSV | 692 | 393 | 648 | 389; 389 | 64; 136; 59 |

The four files that only git merges would have had one URL twice in the first column, which was unique on both sides.

The 277 results that only pmesh gives were also checked without a diff: each line that occurs at most once in every input must have the
count that the side which changed it gave it. 276 pass. In the other, both sides added the same code fence line, which the result has twice.
So where a committed resolution has other lines, its author changed lines while resolving.
