package unit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	cacheMagic   = "PMU\x01"
	checksumSize = 8
	// maxCacheAge is the time after its last change at which the cache of a bundle is removed, in case the bundle is gone.
	maxCacheAge = 365 * 24 * time.Hour
)

// cachedMember says that a file has content for as long as it has stat signature.
type cachedMember struct {
	signature localfs.StatSignature
	content   claim.Content
}

// cache maps the paths of a bundle's files to what they were when they were last read or written.
// A cache that is lost, damaged or outdated costs only the time to read them again.
type cache map[string]cachedMember

// getCachePath follows the bundle through renames where the disk has inode numbers.
func (h *Handler) getCachePath(bundlePath string, inode uint64) string {
	if inode != 0 {
		return filepath.Join(h.options.CacheDirectory, fmt.Sprintf("%x", inode))
	}
	return filepath.Join(h.options.CacheDirectory, fmt.Sprintf("%x", sha256.Sum256([]byte(bundlePath))))
}

func readCache(path string) cache {
	data, _ := os.ReadFile(path)
	data, isValid := cutChecksum(data)
	if !isValid || !bytes.HasPrefix(data, []byte(cacheMagic)) {
		return nil
	}
	members := cache{}
	for decoder := codec.NewDecoder(data[len(cacheMagic):]); decoder.Len() > 0; {
		memberPath := string(decoder.ReadBytes())
		signature := localfs.StatSignature{
			Kind: localfs.Kind(decoder.ReadUint8()), IsExecutable: decoder.ReadBool(), Size: int64(decoder.ReadUint64()), ModTime: int64(decoder.ReadUint64()),
			ChangeTime: int64(decoder.ReadUint64()), Inode: decoder.ReadUint64(), Signature: decoder.ReadUint64(),
		}
		value, err := claim.DecodeContent(decoder.ReadBytes())
		if err != nil || decoder.Err() != nil {
			return nil
		}
		members[memberPath] = cachedMember{signature: signature, content: value}
	}
	return members
}

func (c cache) encode() []byte {
	data := []byte(cacheMagic)
	for memberPath, member := range c {
		signature := member.signature
		data = codec.AppendBool(append(codec.AppendBytes(data, memberPath), byte(signature.Kind)), signature.IsExecutable)
		data = codec.AppendBytes(appendNumbers(data, signature.Size, signature.ModTime, signature.ChangeTime, int64(signature.Inode), int64(signature.Signature)), member.content.Encode())
	}
	return appendChecksum(data)
}

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint64(data, xxhash.Sum64(data))
}

// cutChecksum reverses appendChecksum.
func cutChecksum(data []byte) (payload []byte, isValid bool) {
	end := len(data) - checksumSize
	if end < 0 {
		return nil, false
	}
	return data[:end], xxhash.Sum64(data[:end]) == binary.BigEndian.Uint64(data[end:])
}

// writeCache does not fsync, because the checksum detects a partial file.
func (h *Handler) writeCache(path string, members cache) {
	h.twins.recordMembers(members)
	if os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = os.WriteFile(path, members.encode(), 0o600)
	}
}

// listCacheSuffixes returns the suffixes of all entries that the cache directory has for one bundle.
func listCacheSuffixes() []string { return []string{"", skippedSuffix, baselinesSuffix} }

// removeCache is for a bundle that is gone. What it fails to remove only takes space.
func removeCache(path string) {
	for _, suffix := range listCacheSuffixes() {
		_ = os.RemoveAll(path + suffix)
	}
}

// moveCache follows the rename of a bundle on a disk without inode numbers. The next read replaces what it fails to move.
func moveCache(path, newPath string) {
	if path == newPath {
		return
	}
	removeCache(newPath)
	for _, suffix := range listCacheSuffixes() {
		_ = os.Rename(path+suffix, newPath+suffix)
	}
}

// isCacheName is false for the other files of the cache directory, which have a suffix.
func isCacheName(name string) bool { return filepath.Ext(name) == "" }

func pruneCaches(directory string) {
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		if info, err := file.Info(); err == nil && isCacheName(file.Name()) && time.Since(info.ModTime()) > maxCacheAge {
			_ = os.Remove(filepath.Join(directory, file.Name()))
			_ = os.RemoveAll(filepath.Join(directory, file.Name()+baselinesSuffix))
		}
	}
}

// selectCurrent returns the cached members whose files are known to be unchanged in s.
func (c cache) selectCurrent(s *scan) cache {
	isTwin := findTwins(func(yield func(localfs.StatSignature) bool) {
		for _, member := range c {
			if !yield(member.signature) {
				return
			}
		}
	})
	current := make(cache, len(c))
	for _, next := range s.entries {
		if member, isCached := c[next.path]; isCached && next.role == roleMember && member.signature == next.signature && !isTwin(next.signature) && !s.twins.hasTwin(next) {
			current[next.path] = member
		}
	}
	return current
}

// followLinks returns those members whose files differ in s at most in their ctime, with the stat signatures of s.
// Adding and removing a hard link changes the ctime.
func (c cache) followLinks(s *scan) cache {
	current := make(cache, len(c))
	for _, next := range s.entries {
		if member, isCached := c[next.path]; isCached && member.signature.EqualsAfterRename(next.signature) {
			current[next.path] = cachedMember{signature: next.signature, content: member.content}
		}
	}
	return current
}
