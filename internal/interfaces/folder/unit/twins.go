package unit

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// twinsFileName is the file in the cache directory that has the keys of twinIndex.isTwin.
	twinsFileName = "members.twins"
	twinKeySize   = 8
)

// twinIndex finds the members that have had one path, size and mtime with different bytes, in any bundles of a folder.
// Without inode numbers a cache belongs to a bundle's name, so it cannot vouch for those after a rename.
type twinIndex struct {
	cacheDirectory string
	mutex          sync.Mutex
	// digests maps the key of each member to a hash of its tree's root. It is nil until the index is loaded.
	digests map[uint64]uint64
	isTwin  map[uint64]bool
	// savedCount is the number of keys in the file.
	savedCount int
}

func computeTwinKey(memberPath string, signature localfs.StatSignature) uint64 {
	return xxhash.Sum64(appendNumbers([]byte(memberPath), signature.Size, signature.ModTime))
}

// loadIndex does nothing after its first call. The caller holds the mutex.
func (x *twinIndex) loadIndex() {
	if x.digests != nil {
		return
	}
	x.digests, x.isTwin = map[uint64]uint64{}, map[uint64]bool{}
	for data, _ := os.ReadFile(filepath.Join(x.cacheDirectory, twinsFileName)); len(data) >= twinKeySize; data = data[twinKeySize:] {
		x.isTwin[binary.BigEndian.Uint64(data)] = true
	}
	x.savedCount = len(x.isTwin)
	files, _ := os.ReadDir(x.cacheDirectory)
	for _, file := range files {
		if isCacheName(file.Name()) {
			x.addMembers(readCache(filepath.Join(x.cacheDirectory, file.Name())))
		}
	}
}

// addMembers skips the members that have an inode number. The caller holds the mutex.
func (x *twinIndex) addMembers(members cache) {
	for memberPath, member := range members {
		if member.signature.Inode != 0 {
			continue
		}
		x.loadIndex()
		key, digest := computeTwinKey(memberPath, member.signature), xxhash.Sum64(claim.Content{Root: member.content.Root}.Encode())
		if previous, isKnown := x.digests[key]; isKnown && previous != digest {
			x.isTwin[key] = true
		}
		x.digests[key] = digest
	}
}

// recordMembers adds members, and saves the twins if there are new ones. The next call repeats a save that fails.
func (x *twinIndex) recordMembers(members cache) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.addMembers(members); len(x.isTwin) == x.savedCount {
		return
	}
	var data []byte
	for key := range x.isTwin {
		data = binary.BigEndian.AppendUint64(data, key)
	}
	if os.WriteFile(filepath.Join(x.cacheDirectory, twinsFileName), data, 0o600) == nil {
		x.savedCount = len(x.isTwin)
	}
}

func (x *twinIndex) hasTwin(member entry) bool {
	if member.signature.Inode != 0 {
		return false
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.loadIndex()
	return x.isTwin[computeTwinKey(member.path, member.signature)]
}
