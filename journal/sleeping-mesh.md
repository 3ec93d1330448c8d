# Dialing in a mesh that is mostly asleep

All figures are from a shared 32-core machine with a load average of 140 to 400, so times are pessimistic and noisy.

## Problem

A peer searched each ring in order, 24 dials at a time, and a silent device takes 3.5 s to fail. It retried every skipped device
on a schedule of its own, and asked its neighbors to relay to each. Any change of the catalog rebuilt all rings, and the next
rebuild waited 250 µs for each subscriber of each project: 45 s for 600 devices and 300 projects.

## Results

| Benchmark | 60c0230 | Now | Target |
| --- | --- | --- | --- |
| T19: two restarted peers exchange an edit | 4.57, 29.4 and 40.2 s | 1.85, 2.09 and 3.30 s | 2 s |
| T19: `copies` | 32.0, 33.5 and 33.5 s | 5.80, 5.82 and 5.96 s | 6 s |
| T22: a new project, with 598 of 600 devices silent | Not measured | 2.23 s, one run | 2 s |
| T34: an idle laptop, a day | 243 MB, one run | 105 MB, one run | 50 MB |

The edit and the new project cannot beat 1.5 s, which a project waits for the first dials to its other neighbors before it answers.
Shortening that would weaken the catch-up after a restore, so it stays.

## Choices

- *Recent devices first.* The last 32 linked devices are saved, and dialed once a ring's first successor has had 0.4 s. Dialing
  them at once would give every restart in a running mesh 32 extra links.
- *A faster sweep of all devices* was not built. Devices that are cut off together and were never linked still need up to a whole
  sweep, so T19's third row (3 s) is open. With hundreds of dials in flight, a heal or an overloaded machine would open as many links.
- *One budget for absent devices,* with a bound of 70 s for the leading successors, so that P5 holds with any number of projects.
  After a partition of ten minutes, one pair of idle devices meets as before. A device with 40 absent ones retries each every 45 to 75 s,
  where the first successors had 15 s. The first success, or a save, then expedites the near and recent ones.
- *`copies`* probes all unlinked devices at once, 1 ms apart, if the count cannot end early. Rounds of 128 each waited for a timeout.
- *Rings are rebuilt per project.* The pause after a large batch is at most the age of a project's rings, so a new one never waits long.

## T34 is still missed

The dial budget, with relay searches shared after five failures of each device, gave 133 MB. Five searches for each of 40 devices take
over seven minutes at one in 2 s, so that rule had hardly begun. Sharing them after two minutes gave 105 MB. A sample of about 33 s in the sixth
minute of that run had 28 dials and a rate of 36 MB a day, so the rest comes in bursts. Their cause was not found. The excess is about the cost of one
reset of all retry delays, and a timer that is 3 s late on a loaded machine counts as a wake and causes one. Next: measure on an idle machine, and let an
absent device stay absent after the one dial that follows a wake. An absent device that publishes running relays also costs a call to them at each dial,
which the benchmark, with public hosts only, does not show.

## More links at 1,000 peers

A 30 s `shoot-week` had 29 links a peer instead of 22. The first guess was the new search for holders. At 150 peers there was no regression (16.8 links
against 17.5, and 15.5 against 17.2 on four cores). Counting each requested link by its caller gave none from that search's passes in either run, and 3 and 318 from projects that were
catching up. Links from the setup linger for 10 to 20 s, so they dominate the mean of a short run.

Since catching up waits for every neighbor, a subscriber kept adding three links a second after it had a ready neighbor, and then waited for those too.
With slow neighbors in simulated time that was 23 further links, and is now none. The pass over all subscribers also starts after 7 s of a stall instead of about 1.5 s;
the 40 files on idle followers then arrive in 30 s instead of 20. At 100 peers on two cores, the runs had 19.8 and 17.3 links after both changes, and 19.3 and 22.4 before, which
is within the noise. Whether this recovers the loss at 1,000 peers was not measured here.

## Tests

Each of these failed on the commit before the changes: `TestRestartedDevicesFindEachOtherInASilentMesh`, `TestSaveDialsAnAbsentNeighborAtOnce`,
`TestNewProjectDoesNotWaitForTheRingsOfOthers`, `TestSubscriberWithAReadyNeighborSeeksNoOthers` and `TestInviteIsRetriedAfterTheIssuerDropsAConnection`.

## On idle machines

On idle 8-core VMs, commit `7ec6c07` took 1.75 and 1.82 s for T19's edit, 1.61 s for T22, and 44 MB a day for T34, so the misses above came with the load.
At 1,000 peers the mean link count in `shoot-week` is still above that of `60c0230`: 25.8, 25.9 and 31.4 against 23.6, 24.0 and 22.3.
