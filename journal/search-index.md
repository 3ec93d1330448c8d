# Finding files and conflicts without a key for each property

## Problem

`find` must answer in 100 ms among a million files, also for a substring of a name, and `conflicts`
must not scan the project. Every index key is paid for by every claim on every peer.

## Options

A sorted index for each of name, size, date and author would triple the keys of a new file and
still not answer substring searches. A trigram index needs a key for each character. Neither was built.

Instead, each change of a name or primary version appends a row of about 35 bytes to a packed sequence,
256 rows to a Pebble value. A query scans the rows and checks each match against its node. Superseded
rows are never removed, so the scan grows with the project's history. Tags and attributes have an
ordinary index, because it changes only when a primary value does.

For conflicts the fold records candidates. The first permanode at a location gets a key without its
ref, so a point lookup detects a second one. Equal names under different permanodes of a merged directory
are found by scanning that directory.

The claims of a directory delete did not show whether it had seen a move. The delete therefore records
the location that it saw, in `deleted_from`, which affects no listing.

## Figures

`BenchmarkMillionFiles`, three runs of ten queries, on a shared 32-core EPYC VM with a load average of 115:

| Query | Matches | Time |
| --- | --- | --- |
| Substring of a name | 1 | 24-33 ms |
| Name pattern | 100 | 46-73 ms |
| Size | 0 | 49-59 ms |
| Tag | 100 | 9-11 ms |

An earlier run with the profiler on gave 44, 129, 102 and 20 ms, and 0.02 ms for an empty list of conflicts.
Before blocks without the substring were skipped undecoded, the name query was slower than the size query
(118 against 95 ms, at a load average of about 600); it now takes half as long.

## Block summaries

The scan read 35 MB for any query, which took 50 to 230 ms on a shared machine. Each full block now has a summary of 552 bytes: a
bitmap of its names' trigrams, the ranges of its sizes and dates, and a mask of its authors. That is one more row for 256 files,
and a query reads 2 MB and the blocks that may match.

Three passes of `bench commands` on a million files and an idle 8-core VM, including 10 ms of process start:

| Query, in ms | Before | After |
| --- | --- | --- |
| Substring of a name, the first query of its kind after a start | 53-95 | 21-25 |
| Name pattern | 36-64 | 20-25 |
| Size | 56-75 | 14-18 |
| Author | 58-85 | 14 |

These names are sequential, like those of a camera. Names that share no trigrams fill a bitmap faster, and a query of one or two
characters rules out nothing; both approach the former scan. Neither was timed.

## Ranked results

The first sorted search built an entry for every match, at about 35 µs each, so a word that a million names share would take half a minute.

| Option | Result |
| --- | --- |
| Skip the rows that cannot beat the worst kept match | Rejected on paper: imports append in ascending time, so for "newest first" every row beats it. |
| A threshold from one scan, and a second scan for the matches | Rejected on paper: a scan for each round, and a tie can be the whole project. |
| A heap with the best row of each block | Chosen. One scan, and then one block for each result. |

A search with up to 1,000 matches sorts them. A broader one reads the heap, and sorts everything after all if 10,000 candidates fail. Of several words, the first with under 2,000 results
supplies the candidates; the longest word was the wrong choice for `clip day123`.

`BenchmarkMillionFiles`, the best 200, on five idle cores:

| Query | Matches | First version | Four scanning goroutines, and entries built only for the result |
| --- | --- | --- | --- |
| One file | 1 | 2 ms | 3 ms |
| A common word in a directory | 1,000 | 55 ms | 31 ms |
| A word of directories | 111,000 | 213 ms | 44 ms |
| All files by relevance; time; name | 1,000,000 | 345; 313; 360 ms | 166; 174; 190 ms |
| A common word, in directories with a ninth of the files | 111,000 | 1,212 ms | 540 ms |

The last row missed the 200 ms: a row does not say which directory it is in, so 8,000 better rows were resolved and rejected. They could only have broken a tie in the number of words.
The search now gives that up after 300 rejections, and takes 136 ms. The other rows took 1, 27, 39 and 113, 147, 161 ms in that run.

## Two common words

A word with over 2,000 results, inherited ones included, counted as common, so `interview marta` read everything below `Interviews`. A word is now rare by the entries that have it themselves.
The search reads those, and walks only the directories that have all rare words. A word that no directory and no tag has is tested on the rows, before anything is resolved.

| Query, on eight cores beside other work; two runs in ms | Before | After |
| --- | --- | --- |
| Words of directories with 111,000 and 6,000 files, and no match | 114 | 13 |
| A word of directories and one of names, 111,000 files each, and no match | 3,598 | 206 |
| Two words of 111,000 names each, and no match | 3,164 | 77 |
| A common word in a directory of 1,000 | 30 | 52 |
| All files, by relevance; time; name | 206; 194; 182 | 180; 153; 163 |

The parent's id in each row would avoid the walk of the second row, but costs 4 bytes a file and an index rebuild. It was not built.

Two cases remain slow, and were not timed: words that each over 2,000 entries have, directories among them, and that share few files; and a sort by name, size or time whose matches rank behind 10,000 other rows.
