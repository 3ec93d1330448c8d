# Setup in a browser, and thumbnails

## Setup

Most members never open a terminal, and the page needed a running peer.

| Question | Options | Choice |
| --- | --- | --- |
| Who serves the setup page? | (a) `serve`, in a mode without a peer. (b) A server of its own, on a free loopback port. | (b). It shares the peer's sign-in and checks, and ends by redirecting to the peer's page, so the service can bind the API port meanwhile. |
| How does a member choose the disk? | (a) The peer directory goes there. (b) It is added as a disk. | (b). With (a), the launcher and every command would need `PMESH_DIR`. |
| How does the page choose a local path? | (a) The browser's dialog. (b) The peer lists directories. | (b), because a browser does not reveal paths. |
| Does `pmesh` without arguments start the setup? | | Only when Windows' Explorer has started it. Elsewhere a file manager cannot be told from a script, which would then hang. |

The test that takes three members through the first day declines the service, because `systemd --user` does not run in its environment. The double click on Windows has not run.

## Thumbnails

ffmpeg must seek in a clip that exists only as chunks, and must reach nothing else.

| Input | Why not |
| --- | --- |
| A pipe | It cannot seek, and a camera's index is at the end of the file. |
| A temporary file | It would copy 50 GB for one frame. |
| A loopback URL with a secret | Other users can read a process's arguments. |
| **A loopback proxy, named in the environment** | Every HTTP request gets that one file, whatever its URL. A list of allowed formats excludes playlists. |

The cache is in memory, so a purge has nothing to erase, and each request first looks the version up. The first look at a folder after a restart therefore runs ffmpeg again.
Its time on long camera files, and its effect on edits, have not been measured.

## Left on the page

- A browser in a snap cannot read the file that forwards it to the sign-in link.
