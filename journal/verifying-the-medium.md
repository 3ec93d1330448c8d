# Verifying the medium

## Problem

With bytes zeroed on the disk under the page cache, `verify` and the scrub passed, and another device could evict the last good copy (K3).

## Options

| System | Option | Result |
| --- | --- | --- |
| Linux | `O_DIRECT` alone | Some file systems refuse it, and others serve it from the cache without an error. |
| Linux | `POSIX_FADV_DONTNEED` alone | It skips mapped and dirty pages. |
| Linux | Both, at each opening | Chosen. It costs the cached pages of a pack for each verification. |
| macOS | `F_NOCACHE`, after `msync(MS_INVALIDATE)` of a mapping | Chosen, because `F_NOCACHE` alone still returns cached pages. Compiled, not run. |
| Windows | `FILE_FLAG_NO_BUFFERING` | Chosen. Compiled, not run. |

Direct reads get no read-ahead from the system, so the scan's window grows from 256 KiB to 2 MiB and keeps its overlap.
`verify` of 1 GB with a cold cache took 2.11, 1.37 and 1.18 s before, and 1.31, 1.39 and 1.42 s after, on a shared machine and not alternated.

## Test

`TestVerificationReadsTheMediumUnderThePageCache` overwrites the image under a loop device, with `data=ordered` and `data=journal`.
It fails on 60c0230.
