package pool

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// recordMagic starts a holding record. Its last byte is the format version.
	recordMagic      = "PMH\x01"
	maxRecordEntries = 4096
	// maxPausedProjects bounds summary.pausedProjects. A host with more announces no room.
	maxPausedProjects = 64
)

// treeID names a tree in records and rows. It starts with the root's ref, so ids have the order of refs, and ends with
// a hash of the whole root, so a claim that misstates a tree's size names another id.
type treeID [16]byte

func computeTreeID(root tree.Root) (id treeID) {
	hash := blob.ComputeRef(tree.AppendRoot(nil, root))
	copy(id[:8], root.Ref[:])
	copy(id[8:], hash[:])
	return id
}

func readTreeID(decoder *codec.Decoder) (id treeID) {
	copy(id[:], decoder.ReadFixed(len(id)))
	return id
}

// treeKey is the unit of placement: the distinct content of one project.
type treeKey struct {
	project claim.ProjectID
	id      treeID
}

func computeHostKey(device claim.DeviceID) placement.HostKey {
	return placement.HostKey(binary.BigEndian.Uint64(device[:]))
}

// position is a place in a host's log. A new epoch starts with a snapshot that replaces all earlier ones. Its first record
// has sequence 1.
type position struct{ epoch, sequence uint64 }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.epoch, other.epoch), cmp.Compare(p.sequence, other.sequence))
}

func (p position) isFollowedBy(next position) bool {
	return next == position{p.epoch, p.sequence + 1} || (next.epoch > p.epoch && next.sequence == 1)
}

func (p position) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, p.epoch), p.sequence)
}

func readPosition(decoder *codec.Decoder) position {
	return position{uint64(decoder.ReadBounded(math.MaxInt64)), decoder.ReadUvarint()}
}

// summary is the part of a record that replaces that of the previous one.
type summary struct {
	roomBytes, usedBytes, reservedBytes, treeCount int64
	// pausedProjects has the first eight bytes of the ids of the projects of which the host cannot take copies now.
	pausedProjects []uint64
}

func (s summary) appendTo(buffer []byte) []byte {
	for _, value := range []int64{s.roomBytes, s.usedBytes, s.reservedBytes, s.treeCount, int64(len(s.pausedProjects))} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	for _, project := range s.pausedProjects {
		buffer = binary.BigEndian.AppendUint64(buffer, project)
	}
	return buffer
}

func readSummary(decoder *codec.Decoder) (s summary) {
	for _, field := range []*int64{&s.roomBytes, &s.usedBytes, &s.reservedBytes, &s.treeCount} {
		*field = decoder.ReadBounded(catalog.MaxCapacityBytes)
	}
	for range decoder.ReadBounded(maxPausedProjects) {
		s.pausedProjects = append(s.pausedProjects, decoder.ReadUint64())
	}
	return s
}

// entry replaces the state of its record's host for one tree.
type entry struct {
	treeKey
	state placement.State
}

// record is one signed element of a host's log. One without entries is a heartbeat.
type record struct {
	host claim.DeviceID
	position
	// endsSnapshot voids the host's entries of earlier epochs.
	endsSnapshot bool
	summary
	entries []entry
}

// newProjectFlag is added to the state of an entry that is followed by its project's id, because that differs from the previous one's.
const newProjectFlag = 0x80

func (r record) sign(key ed25519.PrivateKey) []byte {
	data := r.summary.appendTo(codec.AppendBool(r.position.appendTo(append([]byte(recordMagic), r.host[:]...)), r.endsSnapshot))
	for index, item := range r.entries {
		if index > 0 && item.project == r.entries[index-1].project {
			data = append(data, byte(item.state))
		} else {
			data = append(append(data, byte(item.state)|newProjectFlag), item.project[:]...)
		}
		data = append(data, item.id[:]...)
	}
	return append(data, ed25519.Sign(key, data)...)
}

// decodeRecord does not verify the signature.
func decodeRecord(data []byte) (r record, err error) {
	decoder := codec.NewDecoder(data[:max(0, len(data)-ed25519.SignatureSize)])
	if string(decoder.ReadFixed(len(recordMagic))) != recordMagic {
		decoder.Fail("unknown holding record header")
	}
	r = record{host: claim.DeviceID(decoder.ReadRef()), position: readPosition(decoder), endsSnapshot: decoder.ReadBool(), summary: readSummary(decoder)}
	var project claim.ProjectID
	for decoder.Len() > 0 && len(r.entries) < maxRecordEntries {
		state := decoder.ReadUint8()
		if state&newProjectFlag != 0 {
			project = claim.ProjectID(decoder.ReadRef())
		}
		if state &^= newProjectFlag; placement.State(state) > placement.Declined {
			decoder.Fail("unknown holding state")
		}
		r.entries = append(r.entries, entry{treeKey{project, readTreeID(decoder)}, placement.State(state)})
	}
	return r, decoder.Finish()
}

// verifySignature checks the signature that ends data.
func verifySignature(signer claim.DeviceID, data []byte) error {
	length := len(data) - ed25519.SignatureSize
	if length < 0 || !ed25519.Verify(signer[:], data[:length], data[length:]) {
		return errors.New("a record of device " + signer.String() + " has a bad signature")
	}
	return nil
}
