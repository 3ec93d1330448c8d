# Index versions for each owner, and storage format 2

## Problem

One version number covered the tables of all packages, so any layout change rehashed every pack. So did one missing pack and one
transient EIO at opening, and one bad sector during that rebuild failed every start (K24). Three packages were about to change their tables.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How an owner rebuilds | Filter one full run of the indexer by key range; or let the indexer ask which owners are being rebuilt | The second. A filter would still apply claims twice to the caches of the current owners. |
| A crash during a rebuild | Save a position; or start again | Start again. The batch that clears the tables records version 0, and only the end records the real one. |
| A missing pack | Reset the index; or remove its locations | Remove them. Lost content reaches the owners through the removal epoch, as damage does. A change in the small lane rebuilds the owners, because marks apply in order. |
| A read error in a replay | Always damage; or always skip the pack | Both, by extent. Damage closes a pack for good, so a drive that is away for a moment must not count as damage: a pack with no readable sector, or more than 64 bad ones, is left unchanged. |
| Room for an encoding | A longer record header; or unused bits | The top 4 bits of the size, and optional fields of the location row. Every record and row of format 1 is then valid in format 2. |
| Making the previous release refuse | A new file, which it would ignore; a key in `config.toml`; the manifest's version | The manifest, which it checks before it opens the index. A lost manifest is replaced by one with a malformed body, so the loss stays evident. |

The previous release does start on a migrated directory whose `store/` was deleted. It then has no pack to damage.

## Measurements

A store of 20 files of 1 GB, written by the previous release, with a cold cache and the scrub off. One run each, on a shared machine.

| Start | Ready after | `read_bytes` |
| --- | --- | --- |
| Migration | 0.17 s | 147 kB |
| All three owners with a new version | 0.08 s | 1.7 MB, which includes tree nodes |
| Without the index, as any layout change was before | 57.7 s | 20.0 GB |

## A wrong guess

The first mesh fixture never published its folder's offline edits, which looked like a fault of the migration. The folder's marker
is an extended attribute, which a copy loses, so the folder correctly took itself for restored. The fixture now stores the marker in a file.

## Tests

| Fault | Test | Seen to fail on 60c0230 |
| --- | --- | --- |
| K24, EIO during a rebuild | `TestBadSectorDuringRebuildCostsOnlyItsRecord`, `TestUnreadablePackIsSkippedAndReadAtTheNextStart` | Yes |
| K24, transient EIO at opening | `TestTransientErrorAtOpenKeepsTheIndex` | Yes |
| K24, missing pack | `TestMissingPackCostsOnlyItsBlobsAndMayReturn` | Yes |
| K4, the scrub ignored a damaged mark | `TestScrubReportsDamagedMark` | Yes |
| The upgrade | `TestMeshOfFormat1UpgradesOneDeviceAfterAnother`, `TestMigrationSurvivesKillAtEachStep` | Not applicable |
