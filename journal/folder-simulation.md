# Simulating folders

## Problem

The faults of the first engine needed a crash at one step, a disk with other rules, or three operations in one order. Tests on real
disks reach few such histories, and do not repeat.

## Design

The engine takes its clock, disk, watcher and project as options, and advances by `Step`. The simulation runs the real observers,
planner, executors, state database and fold on simulated ext4, APFS, NTFS and exFAT disks. A seed selects user operations, offline
periods, crashes, lost and restored state, lost events and remounts. A failing history is shrunk by removing its steps.

Each save has its own bytes, so the oracle needs no model of the merge. It requires a user's operation on that device for each
published change, that saved bytes stay until somebody removes them, that removed bytes do not return, that `synced` means equal,
and that a directory keeps its permanode.

## Results

Seeds 1 to 100,000 pass; ten processes take about three minutes. The test suite runs the first 2,000.

To see whether the checks can fail, I removed four fixes in turn, by temporary edits:

| Fault | Edit | First seed that failed |
| --- | --- | --- |
| D1, files on exFAT are confused after a remount | No check of the bytes of files with equal size and mtime | 106 |
| D3, a crash during a rename publishes it | No intent is recorded before a disk operation | 108 |
| D6, a new directory takes the identity of the one that had its name | A directory's name outranks its inode | 109 |
| D9, a file that was ignored for a while is published as new | The record is dropped, and the history is not consulted | 17 |

The simulation found about twenty faults in the new engine, among them a conflict copy that stayed in a `synced` folder, a stale
index of moves, a reused inode taken for a rename, a directory moved into its successor, and several cycles of waits. Of the last
two failures in 100,000 seeds, one deleted a renamed conflict copy on exFAT. The other was a missing exemption.

## What it does not show

- A crash is a kill: the simulated disk keeps unsynced writes.
- Bundles and SQLite databases are not simulated.
- The oracle lets a removed file return after a crash, a restore or a concurrent move, and lets the removal of a conflict copy have no
  effect once its version is the only one.
- It does not judge the publications of a device whose user moved files while ignore rules changed, or raced a rename on FAT, or
  whose restore followed a crash and left the marker valid.
- Swaps and renames over a file are not injected in the middle of a step on FAT, where equal stamps make them undetectable.

[A later entry](folder-power-cuts.md) adds power cuts and removes most of these excuses.
