# A version that every store has lost stays in one folder (open)

- Found by: the fault tests of the first round.
- Symptom: the folder is `blocked` and differs from the others until `folder confirm`. If only the content of a version is lost everywhere, each
  folder keeps its previous file.
- Cause: the claim, or the bytes, are on no device in reach.
- Why there is no fix: the folder cannot tell a lost claim from one whose holders are switched off. If they return with later changes, a version
  that it had published again would revert those. Lost bytes cannot be computed.
- Test: `TestFoldersBecomeEqualAfterEveryStoreHasLostAVersion`, expected to fail.
- Fixed in part (`folder-faults` 201003): if the file still has a listed version with those bytes, as after a lost resolution, the record is rebound to it,
  whoever wrote the lost claim. `TestFolderFollowsTheProjectAfterAnotherDevicesResolutionIsLost` shows it.
- The argument above covers only a new claim while some subscriber is out of reach: that one may hold a later purge. Two fixes escape it, and neither was tried.
  The folder's state could keep the signed claims and add those again, or the folder could publish once every subscriber has confirmed that it lacks the claim.
- By reading, the second is unsafe: the author's store may have lost a later delete or edit too, which only its folder remembers. A folder that published the old version
  first would bring it back as a new file, which that delete does not cover.
- `folder-faults` 201038 is this bug, by a trace. Two restored folders had no record of the file and published it as a new one, and a wiped one kept its record and stayed `blocked`.
- `folder-faults` 402181 is the same. One of 33 further runs of 985082e repeated it, on the same path. The bytes did not differ: three folders had the file in `reels/a`, and the fourth also in `reels/3-22`.
  That one had renamed the directory, was wiped, and reported the file as not in the store. All four stores were wiped or restored.
- Fixed in part (inferred from `folder-faults` 301129): the record is also rebound to a version with the same bytes and mtime that has since been replaced or deleted.
  The folder then follows the project, and `history` has the bytes. `TestFolderFollowsTheEditOfAVersionWhoseRepeatIsLost` shows it.
