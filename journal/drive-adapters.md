# The drive on macOS and Windows

## Problem

Most editors use a Mac or Windows. macFUSE needs a kernel extension, and Windows had no mount. No such machine was available, so each adapter
had to be one that a real client on Linux can test.

## Options

| System | Option | Result |
| --- | --- | --- |
| macOS | NFS 3 | The plan, rejected on paper. It has no close. A client holds writes back for many seconds after it has sent the truncation, so any quiet period publishes empty files. |
| macOS | NFS 4.0 on the types of `buildbarn/go-xdr` | Chosen. OPEN and CLOSE map to the drive's handles. It cost byte-range locks in the server. |
| Its test | libnfs | Not built. It has no page cache, attribute cache or hidden names, which is where servers fail. |
| Its test | The kernel's client in User-Mode Linux | Chosen. The machine's own kernel has no NFS client. The guest needs no privileges, and starts in a few seconds. |
| Windows | cgofuse | Chosen. It loads WinFsp without cgo, and the same code builds on libfuse. |

The package `adapter` has the reconnecting client and the read-ahead, so each adapter only translates.

## What the interfaces forced

- NFS: a client renames an open file to `.nfs*` instead of removing it. The server removes it and remembers the name, or other devices would see that move.
- NFS: a client sends nothing for an fsync of a directory, so each change of a name syncs the journal.
- NFS: `go-xdr` closes the connection at a name that is not UTF-8, and a client repeats the call for ever. The server answers it as garbage instead.
- cgofuse: files have only paths, and the system one size for each. So a name keeps its file while that is open.
- WinFsp opens a file for each query of attributes. Such an open counts as a read of the version only from its first read, or Explorer would defeat the rule for stale saves.
- Neither has extended attributes, so macOS writes `._*` files. They stay on the drive, as in a folder.

## Checks

Every test of the writable mount runs against each adapter. Four differ by design: NFS reports a failed write at `fsync` and a name that is not UTF-8 as `EIO`, its close waits for the peer, and cgofuse
keeps a name's version. libfuse passes on no request for an unlinked file, so the model test skips those there.

| | go-fuse | NFS | cgofuse on libfuse |
| --- | --- | --- | --- |
| `fsx` of xfstests, 2 seeds of 5,000 operations | No error | No error | No error |
| pjdfstest: passed, failed | 457, 15 | 457, 15 | 440, 32 |
| Blender: three saves, a render and a reload; melt: an edit and its render | Equal on the other peer | The same | The same |

pjdfstest is the 87 files that need no other user, hard link, special file or `chown`, without their loops over such types. go-fuse and NFS fail on mode bits, atimes and one TODO of the suite.
cgofuse also fails on the mtimes of directories, and on names over 255 bytes, which Windows does not send. Blender's three saves were three versions of one file.

In the guest, each system call switches between two processes. Under load the tests did not end in 280 s until the guest was kept on one core; they then took about 3 minutes.
With two tests at once, 1 of 11 runs hung with a child that never finished its exec, probably in the flush of the other test's open file. They now run one at a time.
Four such runs passed. An earlier one, among 12 guests at a load over 140, failed, and its log was overwritten: the cause is unknown.

## Not tested, and next

- Nothing has run on macOS or Windows. The arguments of `mount(2)` for a Unix socket, the options of WinFsp and the unmounting are from documentation and other programs' sources.
- Both systems' programs expect names without regard to case. The drive needs an index of folded names for that.
- NFS does not say which program reads, so Spotlight and previews count as readers.
- WinFsp can notify Explorer of another device's change. The drive has no stream of changes for that yet.
