package pool

import (
	"bytes"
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
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// recordMagic starts a holding record. Its last byte is the format version.
	recordMagic      = "PMH\x02"
	maxRecordEntries = 4096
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

func (k treeKey) compare(other treeKey) int {
	return cmp.Or(bytes.Compare(k.project[:], other.project[:]), bytes.Compare(k.id[:], other.id[:]))
}

func computeHostKey(device claim.DeviceID) placement.HostKey {
	return placement.HostKey(binary.BigEndian.Uint64(device[:]))
}

// projectKey is the first eight bytes of a project's id.
type projectKey uint64

// summaryProject stands for the log in which a host replaces its summary. That log consists of its last record.
const summaryProject projectKey = 0

func computeProjectKey(id claim.ProjectID) projectKey {
	return projectKey(binary.BigEndian.Uint64(id[:]))
}

// logKey names the log that a host writes for the group of one project.
type logKey struct {
	project projectKey
	host    placement.HostKey
}

// position identifies a record, and with it all earlier ones of its log. The sequence starts at 1 with each snapshot.
// A host writes with a greater epoch after each start, so it never reuses the position of a record that it has lost.
type position struct{ epoch, sequence uint64 }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.epoch, other.epoch), cmp.Compare(p.sequence, other.sequence))
}

func (p position) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, p.epoch), p.sequence)
}

func readPosition(decoder *codec.Decoder) position {
	return position{uint64(decoder.ReadBounded(math.MaxInt64)), decoder.ReadUvarint()}
}

// summary describes a host as a whole. Every record has one, and that with the greatest epoch and revision counts.
type summary struct {
	roomBytes, usedBytes, reservedBytes, treeCount int64
	link                                           placement.LinkClass
	// disks is the zero value for a host without a record of this format.
	disks disk.Identity
}

// isOpen is placement.Host.HasOpenRoom, on which a host's share of the new trees depends.
func (s summary) isOpen(capacityBytes int64) bool {
	return (&placement.Host{CapacityBytes: capacityBytes, RoomBytes: s.roomBytes}).HasOpenRoom()
}

func (s summary) appendTo(buffer []byte) []byte {
	for _, value := range []int64{s.roomBytes, s.usedBytes, s.reservedBytes, s.treeCount, int64(s.link)} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	if buffer = codec.AppendBool(buffer, len(s.disks.Disks) > 0); len(s.disks.Disks) > 0 {
		buffer = disk.AppendIdentity(buffer, s.disks)
	}
	return buffer
}

func readSummary(decoder *codec.Decoder) (s summary) {
	for _, field := range []*int64{&s.roomBytes, &s.usedBytes, &s.reservedBytes, &s.treeCount} {
		*field = decoder.ReadBounded(catalog.MaxCapacityBytes)
	}
	s.link = placement.LinkClass(decoder.ReadBounded(int64(placement.LinkSlow)))
	if decoder.ReadBool() {
		s.disks = disk.ReadIdentity(decoder)
	}
	return s
}

// recordFlags is a set of bits. The values are stored and sent.
type recordFlags uint8

const (
	// flagPaused and flagSurplus are the fields of placement.Role.
	flagPaused recordFlags = 1 << iota
	flagSurplus
	// flagEndsSnapshot voids the log's entries from before the record with sequence 1.
	flagEndsSnapshot
	// flagRoutine marks a record for which no decision of another host waits, so that it can travel in slow batches.
	flagRoutine

	roleFlags = flagPaused | flagSurplus
	allFlags  = roleFlags | flagEndsSnapshot | flagRoutine
)

func (f recordFlags) has(flag recordFlags) bool { return f&flag != 0 }

// entry replaces the state of its record's host for one tree.
type entry struct {
	id    treeID
	state placement.State
}

// record is one signed element of a log.
type record struct {
	logKey
	position
	// parentEpoch is that of the record with the previous sequence.
	parentEpoch uint64
	flags       recordFlags
	// revision orders the summaries of one epoch.
	revision uint64
	summary
	entries []entry
}

func (r record) sign(key ed25519.PrivateKey) []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(recordMagic), uint64(r.host)), uint64(r.project))
	data = binary.AppendUvarint(r.position.appendTo(data), r.epoch-r.parentEpoch)
	data = r.summary.appendTo(binary.AppendUvarint(append(data, byte(r.flags)), r.revision))
	for _, item := range r.entries {
		data = append(append(data, byte(item.state)), item.id[:]...)
	}
	return append(data, ed25519.Sign(key, data)...)
}

// decodeRecord does not verify the signature.
func decodeRecord(data []byte) (r record, err error) {
	decoder := codec.NewDecoder(data[:max(0, len(data)-ed25519.SignatureSize)])
	if string(decoder.ReadFixed(len(recordMagic))) != recordMagic {
		decoder.Fail("unknown holding record header")
	}
	r.host, r.project, r.position = placement.HostKey(decoder.ReadUint64()), projectKey(decoder.ReadUint64()), readPosition(decoder)
	r.parentEpoch = r.epoch - uint64(decoder.ReadBounded(int64(r.epoch)))
	r.flags, r.revision, r.summary = recordFlags(decoder.ReadBounded(int64(allFlags))), decoder.ReadUvarint(), readSummary(decoder)
	for decoder.Len() > 0 && len(r.entries) < maxRecordEntries && r.project != summaryProject {
		state := placement.State(decoder.ReadBounded(int64(placement.Declined)))
		r.entries = append(r.entries, entry{readTreeID(decoder), state})
	}
	if r.sequence == 0 {
		decoder.Fail("a holding record has sequence 0")
	}
	return r, decoder.Finish()
}

// peekRecord returns the log and the position of an encoded record. It checks nothing.
func peekRecord(data []byte) (key logKey, at position) {
	decoder := codec.NewDecoder(data)
	decoder.ReadFixed(len(recordMagic))
	key.host, key.project = placement.HostKey(decoder.ReadUint64()), projectKey(decoder.ReadUint64())
	return key, readPosition(decoder)
}

// verifySignature checks the signature that ends data.
func verifySignature(signer claim.DeviceID, data []byte) error {
	length := len(data) - ed25519.SignatureSize
	if length < 0 || !ed25519.Verify(signer[:], data[:length], data[length:]) {
		return errors.New("a record of device " + signer.String() + " has a bad signature")
	}
	return nil
}
