package localfs

import "runtime"

// DetectsWriters reports whether File.HasWriter sees the programs of all users on this system.
const DetectsWriters = runtime.GOOS == "linux" || runtime.GOOS == "windows"
