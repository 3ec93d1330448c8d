package copies

import (
	"encoding/binary"
	"fmt"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// serviceName ends in the version of the message formats. An empty request is a liveness probe.
	serviceName = "copies/3"
	// MaxQueryVersions is the maximum number of versions in one query.
	MaxQueryVersions = 4096
)

// Version is a tree and a claim that references it. A device holds the version if it has both,
// because only the claim makes it retain the tree. With the empty tree it stands for the claim alone.
type Version struct {
	Claim blob.Ref
	// Permanode selects the file. If the claim does not give it the tree, as for the zero ref, the version stands for
	// all files that have the tree in the claim, and a device must hold each of them.
	Permanode blob.Ref
	Root      tree.Root
}

func listRoots(versions []Version) []tree.Root {
	roots := make([]tree.Root, len(versions))
	for index, item := range versions {
		roots[index] = item.Root
	}
	return roots
}

// queryKind selects what a device checks.
type queryKind uint8

const (
	// queryStored looks each version up in the index.
	queryStored queryKind = iota
	// queryVerified also reads and hashes its blobs.
	queryVerified
	// queryProject gets one status, on whether the device holds the whole project.
	queryProject
	// querySource gets StatusPinned for each complete tree, whatever holds it. It finds sources, and counts no copy.
	querySource
)

type query struct {
	kind    queryKind
	project claim.ProjectID
	// fingerprint is, for queryProject, the fingerprint of the claim set that a full copy has. Otherwise it is
	// zero, or the digest of the canceled purges that the device must share.
	fingerprint blob.Ref
	versions    []Version
}

func (q query) countStatuses() int {
	if q.kind == queryProject {
		return 1
	}
	return len(q.versions)
}

func (q query) encode() []byte {
	data := append([]byte{byte(q.kind)}, q.project[:]...)
	data = binary.AppendUvarint(append(data, q.fingerprint[:]...), uint64(len(q.versions)))
	for _, item := range q.versions {
		data = tree.AppendRoot(append(append(data, item.Claim[:]...), item.Permanode[:]...), item.Root)
	}
	return data
}

func decodeQuery(data []byte) (query, error) {
	decoder := codec.NewDecoder(data)
	decoded := query{
		kind:        queryKind(decoder.ReadBounded(int64(querySource))),
		project:     claim.ProjectID(decoder.ReadRef()),
		fingerprint: decoder.ReadRef(),
	}
	for count := decoder.ReadBounded(MaxQueryVersions); count > 0 && decoder.Err() == nil; count-- {
		decoded.versions = append(decoded.versions, Version{Claim: decoder.ReadRef(), Permanode: decoder.ReadRef(), Root: tree.ReadRoot(decoder)})
	}
	return decoded, decoder.Finish()
}

// Status is a device's answer for one version. A response has one byte for each.
type Status uint8

// The statuses.
const (
	// StatusMissing means that the device lacks the claim, or holds the version and lacks some of its bytes.
	StatusMissing Status = iota
	// StatusRequired is a complete copy that can confirm an eviction elsewhere.
	StatusRequired
	// StatusPinned is a complete copy that counts, but confirms nothing, because a pin can end at any time.
	StatusPinned
	// StatusEvicting means that the device has an eviction intent for the bytes.
	StatusEvicting
	// StatusEvicted means that the device has at most a cached copy, because it has evicted the version.
	StatusEvicted
	// StatusNotHeld means that the device has at most a cached copy.
	StatusNotHeld
	// StatusDiskFull is StatusMissing from a device that has no space for the version.
	StatusDiskFull
	// StatusPooled is StatusRequired for a copy that a host holds for the pool.
	StatusPooled
	// StatusReleasing is a copy that a host must release. It neither counts nor confirms.
	StatusReleasing
	// StatusErased means that a purge has erased the version. Only a device whose access has ended is told that, because it gets no purge list.
	StatusErased
	maxStatus = StatusErased
)

func (s Status) isCopy() bool { return s.canConfirm() || s == StatusPinned }

func (s Status) canConfirm() bool { return s == StatusRequired || s == StatusPooled }

// shortfall says why a device did not confirm a version. reason completes a sentence whose subject is the device.
type shortfall struct {
	cause  apitype.CopyCause
	reason string
}

// describeShortfall returns the zero value for a status that can confirm.
func (s Status) describeShortfall() shortfall {
	return [...]shortfall{
		StatusMissing:   {apitype.CauseMissing, "has no complete copy"},
		StatusPinned:    {apitype.CauseNotHeld, "has only a pinned copy"},
		StatusEvicting:  {apitype.CauseEvicted, "is giving up its copy"},
		StatusEvicted:   {apitype.CauseEvicted, "has evicted its copy"},
		StatusNotHeld:   {apitype.CauseNotHeld, "does not hold a copy"},
		StatusDiskFull:  {apitype.CauseDiskFull, "has no complete copy, and no space for it"},
		StatusReleasing: {apitype.CauseEvicted, "is handing its copy to other hosts"},
		StatusErased:    {apitype.CauseNotHeld, "has deleted it for a purge"},
	}[s]
}

// answer is the response to a query: the incarnation of the device's store, its disks, and then the statuses.
type answer struct {
	incarnation catchup.Incarnation
	disks       disk.Identity
	statuses    []Status
}

func (a answer) encode() []byte {
	return append(disk.AppendIdentity(a.incarnation[:], a.disks), encodeStatuses(a.statuses)...)
}

func decodeAnswer(data []byte, expectedCount int) (decoded answer, err error) {
	if len(data) < len(decoded.incarnation) {
		return answer{}, fmt.Errorf("response of %d bytes has no incarnation", len(data))
	}
	decoder := codec.NewDecoder(data[copy(decoded.incarnation[:], data):])
	if decoded.disks = disk.ReadIdentity(decoder); decoder.Err() != nil {
		return answer{}, fmt.Errorf("disks of the response: %w", decoder.Err())
	}
	decoded.statuses, err = decodeStatuses(data[len(data)-decoder.Len():], expectedCount)
	return decoded, err
}

func encodeStatuses(statuses []Status) []byte {
	data := make([]byte, len(statuses))
	for index, value := range statuses {
		data[index] = byte(value)
	}
	return data
}

func decodeStatuses(data []byte, expectedCount int) ([]Status, error) {
	if len(data) != expectedCount {
		return nil, fmt.Errorf("response has %d statuses, expected %d", len(data), expectedCount)
	}
	decoder, statuses := codec.NewDecoder(data), make([]Status, expectedCount)
	for index := range statuses {
		statuses[index] = Status(decoder.ReadBounded(int64(maxStatus)))
	}
	return statuses, decoder.Finish()
}
