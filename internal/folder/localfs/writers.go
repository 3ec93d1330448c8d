package localfs

import "runtime"

// DetectsWriters reports whether File.HasWriter can be true on this system.
const DetectsWriters = runtime.GOOS == "linux" || runtime.GOOS == "windows"
