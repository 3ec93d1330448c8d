# A bundle as one ordinary tree

## Problem

Two members saved one editing library offline, and the merged directory had files of both (D13). A bundle has to be one version: complete, replaced,
restored and in conflict as a whole. Fetching, completeness, copy counting, eviction and the collector all work on one `tree.Root` for each version,
and all five were being rewritten at the same time.

## Options

| Option | Verdict |
| --- | --- |
| A manifest whose entries are references, which the lower layers follow | Five packages would each need a second kind of tree, and one that forgot it would free members. |
| A root node whose children are the members' trees | The children of a node have equal depth, so most of 20,000 members would need two wrapper nodes each. |
| The members' chunks in one sequence, each member a byte range | It works, but a member has no tree of its own. Reads need offsets, and the mount and the content route a second addressing scheme. |
| The same sequence, with each member's nodes included as opaque leaves | Chosen. The root is complete exactly when every member's own tree is, so a member is read like any file and has the ref of the equal plain file. |

The last option asks one thing of the lower layers: a ref can be a leaf in one tree and a node in another, so a set of visited subtrees must include the
depth. A plain file with the bytes of a node could already cause that.

The ordinary chunker would cut the manifest of 20,000 members, about 1.2 MB, into one chunk, and every save would send it whole. The manifest is
instead cut after about every 64th member, by a checksum of the path. It holds no offsets, so one change does not shift the later entries.

Paths inside bundles are resolved above the namespace, in `bundleview`. The fold and the namespace see a file, and the only rule that they gained is that a
bundle outranks a plain directory of its name.

## Measurement

Two real peers on loopback, each with a folder, on a shared 32-core machine. The bundle had 20,000 files and 10.08 GB: 19,900 files of 4 kB, and 100 clips
of 100 MB. Each clip was 10 MB of random bytes followed by a hole, because the disk had no room for four full copies; a read of a hole still counts in
`rchar`. One file of 4 kB was rewritten, four times in each of two runs, alternating between the peers.

| | Writer | Receiver |
| --- | --- | --- |
| Bytes read by the process (`rchar`) | 6.9 to 7.8 MB | 9.5 to 9.6 MB |
| Bytes written (`wchar`) | 2.1 MB | 4.2 MB |
| Content received | | 18 to 21 kB in 10 blobs |
| From the save until it is on the other disk | | 2.8 to 3.3 s |

The megabytes are the manifest and the folder's cache of member stamps, which are read and written whole. One second of the delay is the debounce interval
of a large entry. The rest was not profiled; it includes several scans of 20,000 entries, and 20,000 leases, links and unlinks.

## Swapping it in

Renaming the bundle away, changing it in place and renaming it back costs only the changed members and works on every disk. But the name is absent for
several fsyncs, and a `git commit` in that time would fail or, worse, find an enclosing repository. So the new version is built beside the old one from hard
links and exchanged in one call. Only a disk without hard links moves the members while the name is absent.

A hard link changes the ctime of the file, which I had first overlooked: staging with links changed the stamp that the install then had to find unchanged.
The links are therefore made in the install itself, and the cache takes over the new ctimes afterwards.

On a real exFAT image, two members of equal size and mtime that traded names left the bundle's stamp unchanged, and the folder said `synced`. The stamp now
includes the file ids of such members and a random number for each session, so they are read again after a rename or a remount.

A test found that a directory which the swap keeps only for its ignored files was published again as an empty directory. Such a directory is now no change.
