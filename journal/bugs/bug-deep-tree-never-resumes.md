# A host never resumed a large clip from a slow uplink

- **Found by** a model tester of recorded requests.
- **Symptom.** After its author had slept for 10 s, a host received 4.7 MB of a tree of depth 3 in a minute and stored 6 kB. With the default chunks, such a file has about 6 GB.
- **Cause.** The download of a deep tree stalls while those of its subtrees run, so it counted retries. It had no holders either, because only the transfer of its root node started
  watches. After 3.5 s without a whole part it was `unavailable`, and the pool aborted it. A restarted keeper listed such a clip as unavailable, and searched all subscribers for it.
- **Fix.** A deep tree is always watched. It is active while a subtree is, and waits for space if one does. Only the subtrees search for holders.
- **Test.** `TestResumedDeepTreeHasTheStateOfItsSubtrees`.
- **Cost.** One more watch on each link for a resumed deep tree.

The fix also lets a deep tree report that a subtree waits for space. A read of it on a full disk now fails with `disk_full`, as that of a smaller file always did.
`TestFullDiskKeepsTheOldVersionAndFinishesOnceThereIsSpace` had expected the former `incomplete`, failed 12 of 12 runs, and now requires `disk_full`.
