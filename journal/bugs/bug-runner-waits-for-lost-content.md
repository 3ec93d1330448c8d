# The cluster runner waited for lost content until its timeout

- Found by: a [sweep of `faults`](../fault-checks.md), in 13 of 710 runs.
- Cause: A follower that had only the root of a version, at a path that was gone, counted as a possible holder.
- Fix: The runner reads every blob of the tree from the follower's store.
- Test: `TestProbeTreeNeedsEveryBlob`. Seed 91057, which showed the wait once in 25 runs, was not repeated.
