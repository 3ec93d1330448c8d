# Counting copies by physical disk

## Problem

Three peers with their directories on one file system made `offload` print "safe to erase: 3 copies". The same count let `evict` and a host's release
free the only copy on another disk.

## Options

| Question | Options | Choice and reason |
| --- | --- | --- |
| What names a disk? | A file system UUID; a serial number; a marker file; the boot id and the device | The last. Cloned images share UUIDs and markers, and a serial number needs privileges and is absent behind many USB bridges. Windows has no boot id, so it uses the installation id and the host name. |
| When is it stated? | In a catalog claim; in each answer | In each answer, for 17 bytes. A claim would be stale after a reboot or a move, and stale data here counts too many copies. |
| One disk or several? | One id; a set | A set, because a logical volume or an array has several. Two devices count once if their sets intersect. |
| Where is it applied? | In each command; in `replicaQuery` | There, in `tally`. Every live count, verdict and confirmation passes through it. |

With sets, the greatest number of independent copies is a maximum independent set. The tally is greedy, in the order of the answers, so it can count too few
when one volume overlaps two others, but never too many.

A device that adds no disk is still listed among those that hold the version. A verdict compares the devices of its verification with those of the next
count. If only the first of two sharers were listed, it would depend on which one answered first.

The disk of a device that frees its copy is not excluded: a second peer on that disk still has one real copy afterwards.

`st_dev` alone is wrong on Linux. It differs between partitions, between subvolumes of one btrfs, between datasets of one ZFS pool and between containers,
so those resolve through sysfs and mountinfo.

## The pool

`health` and placement count by records, without asking. So each host's summary carries its identity, and hosts that a chain of shared disks connects count as one.
After a reboot, two hosts of one disk differ until both have written a record, so `health` can count one copy too many for that time. No free depends on that.
A group still recruits by the number of its hosts, not of their disks.

## Not tested

The tests use real mounts for separate file systems, and a simulated sysfs and mountinfo for partitions, arrays, btrfs, ZFS and overlays. The code
for macOS and Windows is only compiled. Two btrfs file systems that share a device other than their mount source count twice.
