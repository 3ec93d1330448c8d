//go:build linux || darwin

package mount

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

const (
	// entryTimeout is how long the kernel may resolve a directory's name without asking the peer.
	entryTimeout = 500 * time.Millisecond
	// attributeTimeout is long because the attributes of a file's node never change.
	attributeTimeout = 24 * time.Hour
	// sectorSize is the unit of st_blocks.
	sectorSize = 512
)

// node is the immutable part of a file, symlink or directory.
type node struct {
	fs.Inode
	system *fileSystem
	// remotePath is empty for the root.
	remotePath string
	entry      apitype.Entry
}

var _ interface {
	fs.NodeGetattrer
	fs.NodeStatfser
} = (*node)(nil)

func hashFields(fields ...string) uint64 {
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return binary.BigEndian.Uint64(digest[:])
}

// computeIdentity returns the key by which go-fuse assigns kernel inodes. Ino follows the permanode,
// so it is the same after edits, moves and remounts. Gen distinguishes versions and paths.
func computeIdentity(remotePath string, entry apitype.Entry) fs.StableAttr {
	fields := []string{apitype.GetProjectName(remotePath), entry.Permanode, string(entry.Type)}
	if entry.Conflict {
		fields = append(fields, entry.Claim) // A conflict copy can share the permanode of the primary version.
	}
	// The range 2^62 to 2^63 excludes the reserved numbers, and those that are negative as an int64.
	inodeNumber := hashFields(fields...)>>2 | 1<<62
	if entry.Bundle {
		entry.Claim, entry.Ref = "", "" // Like every directory, it is one kernel inode through all versions.
	}
	return fs.StableAttr{Mode: computeMode(entry) & syscall.S_IFMT, Ino: inodeNumber, Gen: hashFields(remotePath, entry.Claim, entry.Ref)}
}

func computeMode(entry apitype.Entry) uint32 {
	// The write bits make copies writable. The mount option "ro" refuses writes.
	switch {
	case entry.Type == apitype.TypeDirectory:
		return syscall.S_IFDIR | 0o755
	case entry.Type == apitype.TypeSymlink:
		return syscall.S_IFLNK | 0o777
	case entry.Executable:
		return syscall.S_IFREG | 0o755
	}
	return syscall.S_IFREG | 0o644
}

func fillAttributes(attributes *fuse.Attr, entry apitype.Entry) {
	attributes.SetTimes(&entry.ModTime, &entry.ModTime, &entry.ModTime)
	attributes.Mode, attributes.Nlink = computeMode(entry), 1
	attributes.Size, attributes.Blocks, attributes.Blksize = uint64(entry.Size), uint64(entry.Size+sectorSize-1)/sectorSize, 128<<10
}

// Getattr implements fs.NodeGetattrer.
func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	fillAttributes(&out.Attr, n.entry)
	out.SetTimeout(attributeTimeout)
	return 0
}

// Statfs implements fs.NodeStatfser.
func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	*out = fuse.StatfsOut{Bsize: adapter.BlockSize, Frsize: sectorSize, NameLen: maxNameLength}
	return 0
}

// getEntry returns the current entry at remotePath, without children.
func (s *fileSystem) getEntry(request context.Context, remotePath string) (entry apitype.Entry, errno syscall.Errno) {
	errno = s.RunRequest(request, remotePath, func(ctx context.Context, api *client.Client) (err error) {
		entry, err = api.GetEntry(ctx, remotePath, client.ListOptions{Limit: 1})
		return err
	})
	s.listed.entries.Remove(remotePath) // The answer may be newer than the last event.
	return trimEntry(entry), errno
}

// trimEntry drops the fields that a node does not use, since the kernel may retain millions of nodes.
func trimEntry(entry apitype.Entry) apitype.Entry {
	entry.Tags, entry.Attributes, entry.Entries, entry.Author = nil, nil, nil, ""
	return entry
}
