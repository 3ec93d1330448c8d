package state

import (
	"encoding/binary"
	"hash/crc32"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ID identifies an entry of a folder across renames on either side.
type ID uint64

// RootID is the folder's root directory, which has no record.
const RootID ID = 0

// maxGroupSize keeps keys short. Longer names that start alike share a group, which costs only time.
const maxGroupSize = 255

// Version is the entry of a project that a local entry was made from. A directory has only Permanode.
type Version struct {
	Permanode, Claim blob.Ref
	Content          claim.Content
	Timestamp        int64
	IsConflict       bool
	// IsOwn reports that this device wrote Claim.
	IsOwn bool
	// Seen is the entry's namespace.Seen.
	Seen string
}

// The flags of an encoded Version. Format 2 has only the first.
const (
	versionIsOwn = 1 << iota
	versionHasSeen
)

// Ancestry is what a version that the folder has published as an edit is known to supersede, directly or
// not. The project has that in claims, but they are lost if the store is wiped before they are sent.
type Ancestry struct {
	// Base is the claim of the version on which an unbroken series of the folder's edits began, or zero.
	Base blob.Ref
	// Timestamp precedes those of the series. This device has written no other version of the file since then.
	Timestamp int64
}

// Doubt says which differences between a record and the disk may not be a user's. Each value includes the lesser ones.
type Doubt uint8

const (
	// DoubtNone means that every difference is a user's change.
	DoubtNone Doubt = iota
	// DoubtLocation means that the folder may have moved the entry.
	DoubtLocation
	// DoubtPresence means that an absence is no delete.
	DoubtPresence
	// DoubtContent means that other bytes are no edit of the recorded version.
	DoubtContent
)

// Record is a node of the synced tree: the local entry with StatSignature had the content of Version.
type Record struct {
	ID, Parent ID
	// Name is the project's name, and LocalName the one on the disk.
	Name, LocalName string
	Version
	Ancestry      Ancestry
	StatSignature localfs.StatSignature
	IsMountPoint  bool
	// Volume is the marker of the volume that is mounted here, or empty if it could not be marked.
	Volume string
	// IsIgnored is set while the entry or an ancestor matches an ignore rule.
	IsIgnored bool
	// FormerPath is set in a record without a version, whose entry was ignored at that path before an incoming
	// move. It ends with a slash for a directory.
	FormerPath string
	Doubt      Doubt
	// Intended is the version that the folder was about to write over this one, or nil.
	Intended *Version
	// Loaded is set if the folder has written this version over one that a program may still have in memory.
	Loaded *Loaded
}

// Loaded is the last version of a file that a program on this device had read or written when the recorded one arrived.
type Loaded struct {
	Version
	ArrivalTime int64
}

// The last flags of an encoded Record. Format 2 has only the first.
const (
	recordHasIntended = 1 << iota
	recordHasFormerPath
	recordHasSidecar
	recordHasLoaded
)

// DescendsFrom reports whether the ancestry of the record includes version, which is one of the same file.
func (r *Record) DescendsFrom(version Version) bool {
	return !r.Ancestry.Base.IsZero() && (version.Claim == r.Ancestry.Base || (version.IsOwn && version.Timestamp > r.Ancestry.Timestamp && version.Timestamp < r.Timestamp))
}

// SetVersion also drops the ancestry if it is that of another version.
func (r *Record) SetVersion(version Version) {
	if version.Claim != r.Claim {
		r.Ancestry = Ancestry{}
	}
	r.Version = version
}

// Intent is saved before a claim is committed. It applies if the project has an operation of this device
// on Permanode with WriteTime.
type Intent struct {
	// Record results from the claim. A version without a Claim is the one that the claim creates.
	Record    Record
	IsDelete  bool
	Permanode blob.Ref
	WriteTime int64
}

// Install is saved after a leaf has been staged durably under a temporary name, and before it gets the name of its record.
// Until the next commit, the leaf keeps a reserved name unless it is installed.
type Install struct {
	ID     ID
	Staged localfs.StatSignature
	// MayBeLost reports that the disk has failed since, which can lose both names of a renamed leaf.
	MayBeLost bool
}

// GetGroup returns the key that name shares with its conflict copies, and with the names that a disk may confuse with it.
func GetGroup(name string) string {
	for strings.Contains(name, fold.ConflictMarker) {
		source, isDerived := fold.ParseConflictName(name)
		if !isDerived || source == "" {
			break
		}
		name = source
	}
	name = strings.ToUpper(norm.NFC.String(name))
	return name[:min(len(name), maxGroupSize)]
}

func appendID(buffer []byte, id ID) []byte { return binary.BigEndian.AppendUint64(buffer, uint64(id)) }

func encodeGroupPrefix(parent ID, group string) []byte {
	return append(append(appendID(nil, parent), group...), 0)
}

// encodeKey makes the children of a directory adjacent, and the members of a group.
func (r *Record) encodeKey() []byte {
	return appendID(encodeGroupPrefix(r.Parent, GetGroup(r.Name)), r.ID)
}

func appendVersion(data []byte, version *Version) []byte {
	var value []byte
	if version.Content != (claim.Content{}) {
		value = version.Content.Encode()
	}
	data = codec.AppendBytes(append(append(data, version.Permanode[:]...), version.Claim[:]...), value)
	data = binary.BigEndian.AppendUint64(data, uint64(version.Timestamp))
	if data = codec.AppendBool(codec.AppendBool(data, version.IsConflict), version.IsOwn); version.Seen == "" {
		return data
	}
	data[len(data)-1] |= versionHasSeen
	return codec.AppendBytes(data, version.Seen)
}

func readVersion(decoder *codec.Decoder) (version Version) {
	version.Permanode, version.Claim = decoder.ReadRef(), decoder.ReadRef()
	if value := decoder.ReadBytes(); len(value) > 0 {
		version.Content, _ = claim.DecodeContent(value) // The checksum covers it.
	}
	version.Timestamp, version.IsConflict = int64(decoder.ReadUint64()), decoder.ReadBool()
	flags := decoder.ReadUint8()
	if version.IsOwn = flags&versionIsOwn != 0; flags&versionHasSeen != 0 {
		version.Seen = string(decoder.ReadBytes())
	}
	return version
}

func (r *Record) listIntegers() [3]*int64 {
	return [...]*int64{&r.StatSignature.Size, &r.StatSignature.ModTime, &r.StatSignature.ChangeTime}
}

func (r *Record) listFlags() [3]*bool {
	return [...]*bool{&r.IsMountPoint, &r.IsIgnored, &r.StatSignature.IsExecutable}
}

func appendRecord(data []byte, record *Record) []byte {
	for _, value := range [...]uint64{uint64(record.ID), uint64(record.Parent), record.StatSignature.Inode, record.StatSignature.Signature} {
		data = binary.AppendUvarint(data, value)
	}
	localName := record.LocalName
	if localName == record.Name {
		localName = ""
	}
	data = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(data, record.Name), localName), record.Volume)
	data = append(appendVersion(data, &record.Version), byte(record.StatSignature.Kind), byte(record.Doubt))
	for _, value := range record.listIntegers() {
		data = binary.BigEndian.AppendUint64(data, uint64(*value))
	}
	for _, flag := range record.listFlags() {
		data = codec.AppendBool(data, *flag)
	}
	if data = codec.AppendBool(data, !record.Ancestry.Base.IsZero()); !record.Ancestry.Base.IsZero() {
		data = binary.BigEndian.AppendUint64(append(data, record.Ancestry.Base[:]...), uint64(record.Ancestry.Timestamp))
	}
	flagsIndex := len(data)
	if data = codec.AppendBool(data, record.Intended != nil); record.FormerPath != "" {
		data[flagsIndex] |= recordHasFormerPath
		data = codec.AppendBytes(data, record.FormerPath)
	}
	if record.Intended != nil {
		data = appendVersion(data, record.Intended)
	}
	if record.Loaded != nil {
		data[flagsIndex] |= recordHasLoaded
		data = binary.BigEndian.AppendUint64(appendVersion(data, &record.Loaded.Version), uint64(record.Loaded.ArrivalTime))
	}
	return data
}

func readRecord(decoder *codec.Decoder, record *Record) {
	record.ID, record.Parent = ID(decoder.ReadUvarint()), ID(decoder.ReadUvarint())
	record.StatSignature.Inode, record.StatSignature.Signature = decoder.ReadUvarint(), decoder.ReadUvarint()
	record.Name, record.LocalName, record.Volume = string(decoder.ReadBytes()), string(decoder.ReadBytes()), string(decoder.ReadBytes())
	if record.LocalName == "" {
		record.LocalName = record.Name
	}
	record.Version, record.StatSignature.Kind, record.Doubt = readVersion(decoder), localfs.Kind(decoder.ReadUint8()), Doubt(decoder.ReadUint8())
	for _, value := range record.listIntegers() {
		*value = int64(decoder.ReadUint64())
	}
	for _, flag := range record.listFlags() {
		*flag = decoder.ReadBool()
	}
	if decoder.ReadBool() {
		record.Ancestry = Ancestry{Base: decoder.ReadRef(), Timestamp: int64(decoder.ReadUint64())}
	}
	flags := decoder.ReadUint8()
	if flags&recordHasFormerPath != 0 {
		record.FormerPath = string(decoder.ReadBytes())
	}
	if flags&recordHasSidecar != 0 {
		decoder.ReadRef() // Format 3 recorded the stored log that the folder had applied.
	}
	if flags&recordHasIntended != 0 {
		record.Intended = new(readVersion(decoder))
	}
	if flags&recordHasLoaded != 0 {
		record.Loaded = &Loaded{Version: readVersion(decoder), ArrivalTime: int64(decoder.ReadUint64())}
	}
}

func appendIntent(data []byte, intent *Intent) []byte {
	data = codec.AppendBool(appendRecord(data, &intent.Record), intent.IsDelete)
	return binary.BigEndian.AppendUint64(append(data, intent.Permanode[:]...), uint64(intent.WriteTime))
}

func readIntent(decoder *codec.Decoder, intent *Intent) {
	readRecord(decoder, &intent.Record)
	intent.IsDelete, intent.Permanode, intent.WriteTime = decoder.ReadBool(), decoder.ReadRef(), int64(decoder.ReadUint64())
}

func appendInstall(data []byte, install *Install) []byte {
	staged := install.Staged
	for _, value := range [...]uint64{uint64(install.ID), staged.Inode, staged.Signature, uint64(staged.Size), uint64(staged.ModTime), uint64(staged.ChangeTime)} {
		data = binary.AppendUvarint(data, value)
	}
	return codec.AppendBool(codec.AppendBool(append(data, byte(staged.Kind)), staged.IsExecutable), install.MayBeLost)
}

func readInstall(decoder *codec.Decoder, install *Install) {
	staged := &install.Staged
	install.ID, staged.Inode, staged.Signature = ID(decoder.ReadUvarint()), decoder.ReadUvarint(), decoder.ReadUvarint()
	staged.Size, staged.ModTime, staged.ChangeTime = int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())
	staged.Kind, staged.IsExecutable, install.MayBeLost = localfs.Kind(decoder.ReadUint8()), decoder.ReadBool(), decoder.ReadBool()
}

// appendChecksum also covers the key, because the database has no checksum for data.
func appendChecksum(key, data []byte) []byte {
	return binary.AppendUvarint(data, computeChecksum(key, data))
}

func computeChecksum(key, data []byte) uint64 {
	return uint64(crc32.Update(crc32.ChecksumIEEE(data), crc32.IEEETable, key))
}

// decodeValue passes data to read, and then verifies its checksum.
func decodeValue(key, data []byte, read func(*codec.Decoder)) error {
	decoder := codec.NewDecoder(data)
	if read(decoder); computeChecksum(key, data[:len(data)-decoder.Len()]) != decoder.ReadUvarint() {
		decoder.Fail("wrong checksum")
	}
	if err := decoder.Finish(); err != nil {
		return newDamageError(key, err)
	}
	return nil
}
