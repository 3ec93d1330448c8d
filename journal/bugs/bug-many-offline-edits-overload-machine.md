# Open: 300 offline edits of one table do not converge on one machine with 8 cores

- **Found by** the benchmark T29; see [merge-records](../merge-records.md).
- **Cause.** Each of 300 keepers fetches and stores 300 versions, at about 14 ms of CPU time each. That alone is 1,260 s, or 158 s on 8 cores, so no change of the dials can bring that machine
  within 90 s. A member's own machine spends about 4 s. Besides, downloads that only wait for a busy neighbor start the search for holders, whose handshakes took half of the CPU time.
- **Attempt.** In a simulated mesh, 32 keepers with links of 16 kB/s each saved a version of one file. In the next 20 s each got 4 further links, and none without the search (four runs each).
  Searching every 32 s instead of every 8 s while many authors are awaited gave 4 or 5, so it was dropped. The search must stay for content that only a distant follower holds.
- **Test.** `TestConcurrentEditsOfManyAuthorsNeedNoFurtherLinks` is expected to fail. It shows the dials, not the overload.
