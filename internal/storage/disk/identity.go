// Package disk identifies the physical disks under a directory, so that copies on one disk count once.
package disk

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

// MaxDiskCount bounds Identity.Disks.
const MaxDiskCount = 1024

// ID is a digest that names a disk or a machine. It can change when the machine restarts, because it depends on the boot
// and not on a UUID, which cloned images share. Compare only the IDs of running peers.
type ID uint64

func computeID(format string, arguments ...any) ID {
	digest := sha256.Sum256(fmt.Appendf(nil, format, arguments...))
	return ID(binary.BigEndian.Uint64(digest[:]))
}

// Identity says where a peer's store is.
type Identity struct {
	Machine ID
	// Disks is sorted and has no duplicates. A volume that spans several disks has them all.
	Disks []ID
}

// Identify returns the identity of the disks under the existing directory at path.
func Identify(path string) (Identity, error) {
	machine, err := readMachineName()
	if err != nil {
		return Identity{}, fmt.Errorf("identify this machine: %w", err)
	}
	names, err := listDiskNames(path)
	if err != nil {
		return Identity{}, fmt.Errorf("identify the disk of %s: %w", path, err)
	}
	identity := Identity{Machine: computeID("machine %q", machine)}
	for _, name := range names {
		identity = identity.Union(Identity{Disks: []ID{computeID("disk %q %q", machine, name)}})
	}
	return identity, nil
}

// Simulate returns the identity of a machine with one disk that only an equal name has.
func Simulate(name string) Identity {
	id := computeID("simulated %q", name)
	return Identity{Machine: id, Disks: []ID{id}}
}

// Union returns i with the disks of other too.
func (i Identity) Union(other Identity) Identity {
	i.Disks = slices.Compact(slices.Sorted(slices.Values(slices.Concat(i.Disks, other.Disks))))
	return i
}

// Equal reports whether both have the same machine and disks.
func (i Identity) Equal(other Identity) bool {
	return i.Machine == other.Machine && slices.Equal(i.Disks, other.Disks)
}

// SharesDisk reports whether the loss of one disk can cost the copies of both i and other.
func (i Identity) SharesDisk(other Identity) bool {
	return slices.ContainsFunc(i.Disks, func(id ID) bool {
		_, isShared := slices.BinarySearch(other.Disks, id)
		return isShared
	})
}

// AppendIdentity appends the encoding of identity, which has 17 bytes for one disk.
func AppendIdentity(buffer []byte, identity Identity) []byte {
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(identity.Machine)), uint64(len(identity.Disks)))
	for _, id := range identity.Disks {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(id))
	}
	return buffer
}

// ReadIdentity fails decoder unless the identity has ascending disks, and at least one.
func ReadIdentity(decoder *codec.Decoder) Identity {
	identity := Identity{Machine: ID(decoder.ReadUint64())}
	for count := decoder.ReadBounded(MaxDiskCount); count > 0 && decoder.Err() == nil; count-- {
		id := ID(decoder.ReadUint64())
		if len(identity.Disks) > 0 && id <= identity.Disks[len(identity.Disks)-1] {
			decoder.Fail("the disks of an identity are not ascending")
		}
		identity.Disks = append(identity.Disks, id)
	}
	if len(identity.Disks) == 0 {
		decoder.Fail("an identity has no disk")
	}
	return identity
}
