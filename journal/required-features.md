# Projects that require a feature

## Problem

Version 1 closed the link at an unknown claim version or message, and ignored a longer `content` value while it served the old bytes
as `synced`. 600 machines do not upgrade on one day.

## Options

- *A setting in the catalog, or a register on the project's root.* Claims arrive in any order, so the first claim that uses the
  feature can precede the setting. The claim itself has to say it.
- *Store the claim, and stop answering.* The flag would then be derived from the store, which is simple. But the old release would
  index what it cannot read, and forward it. One bogus requirement from a faulty device would stop the project on every peer for good,
  since claims are never deleted.
- *Refuse the claim, and remember who sent it.* Chosen. A bogus requirement reaches only the sender's neighbors and ends when the sender
  is revoked. The store never holds a claim that this release misreads, and the upgrade needs no rebuild, only a catch-up.

A peer that has stopped replicating a project would leave a hole in its rings, and with few upgraded peers they would not meet. So it
declines the selection, and the selecting peer skips it. `TestUpgradedNodesReachEachOtherPastOlderOnes` has 3 upgraded peers among 24.

The catalog is exempt. Stopping it would stop revocations, and with them every other project.
