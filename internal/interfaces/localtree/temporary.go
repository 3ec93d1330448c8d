package localtree

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"os"
	"regexp"
	"strconv"
	"sync"
	"time"
)

// staleTemporaryAge is the age from which a temporary is removed if its process is on another machine, or unknown.
const staleTemporaryAge = 24 * time.Hour

// temporaryPattern matches the results of newTemporaryName, and those of versions that recorded no host and process.
var temporaryPattern = regexp.MustCompile(`^\.pmesh-tmp-(?:([0-9a-f]{8})-([0-9]{1,9})-)?[A-Z2-7]{26}$`)

var getHostID = sync.OnceValue(func() string {
	hostname, _ := os.Hostname() // An empty name only makes the id less distinct.
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(hostname)))
})

func newTemporaryName() string {
	return fmt.Sprintf(".pmesh-tmp-%s-%d-%s", getHostID(), os.Getpid(), rand.Text())
}

// removeStaleTemporaries removes the files and staged bundles that a killed process left in directory.
// One that cannot be listed or removed only takes up space, so errors are ignored.
func removeStaleTemporaries(directory *os.Root) {
	for _, name := range listNames(directory) {
		if !isStaleTemporary(directory, name) {
			continue
		}
		// After the rename, a writer that is still running fails instead of publishing a partly removed bundle.
		if ownName := newTemporaryName(); directory.Rename(name, ownName) == nil {
			_ = directory.RemoveAll(ownName)
		}
	}
}

func isStaleTemporary(directory *os.Root, name string) bool {
	match := temporaryPattern.FindStringSubmatch(name)
	if match == nil {
		return false
	}
	if processID, err := strconv.Atoi(match[2]); err == nil && match[1] == getHostID() {
		return !isProcessRunning(processID)
	}
	info, err := directory.Lstat(name)
	return err == nil && time.Since(info.ModTime()) > staleTemporaryAge
}
