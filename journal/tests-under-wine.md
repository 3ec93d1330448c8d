# Tests under Wine

Test binaries for Windows ran by hand under Debian's Wine 8.0. CI only compiles them. Two things were needed:

- A `bcryptprimitives.dll` whose `ProcessPrng` calls `SystemFunction036`.
- `go test -c -overlay`, with a copy of Go's `internal/syscall/windows/at_windows.go` that sets `TestDeleteatFallback`. Otherwise `os.Root.Remove` fails with "Invalid function".

The tests of `base/platform`, `folder/localfs` and `localtree` pass.

`TestDirectoryWithAWatchedDescendantCanBeRenamed` times out at its first write, in a directory that existed before the watch. The same write in directories that
were created after the watch began is reported. pmesh makes one recursive request in both cases, so the difference is in Wine.

These stay as they were, and none was attempted: the probe for writers can refuse another program's open between two calls, and the 250 ms wait after Ctrl-C has not been tried.
