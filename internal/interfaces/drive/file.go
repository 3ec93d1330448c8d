package drive

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// version is a published file or bundle, or a member of one. The zero value is no version.
type version struct {
	Permanode, Claim blob.Ref
	Author           claim.DeviceID
	Content          claim.Content
	IsConflict       bool `json:",omitzero"`
	// MemberPath and BundleRoot are set for a member. The fields above Content are then those of its bundle.
	MemberPath string    `json:",omitzero"`
	BundleRoot tree.Root `json:",omitzero"`
}

func newVersion(entry namespace.Entry) version {
	return version{Permanode: entry.Permanode, Claim: entry.Claim, Author: entry.Author, Content: entry.Content, IsConflict: entry.IsConflict}
}

func (v version) isZero() bool { return v.Claim.IsZero() }

func (v version) getBase() namespace.Base {
	return namespace.Base{Claim: v.Claim, Permanode: v.Permanode, IsNone: v.isZero()}
}

// getOwnerRoot returns the tree by which the version is held, freed and erased. A member goes with its bundle.
func (v version) getOwnerRoot() tree.Root {
	if v.MemberPath != "" {
		return v.BundleRoot
	}
	return v.Content.Root
}

func (v version) getMember(path string, value claim.Content) version {
	v.MemberPath, v.BundleRoot, v.Content = path, v.Content.Root, value
	return v
}

// versionKey is equal for the versions that one local file can stand for. A move can give a version another claim.
type versionKey struct {
	lineageKey
	content claim.Content
}

// lineageKey is equal for all versions of one listed name.
type lineageKey struct {
	project claim.ProjectID
	// conflictClaim tells a conflict copy from the primary version, whose permanode it can share.
	permanode, conflictClaim blob.Ref
	memberPath               string
}

func (v version) getKey(project claim.ProjectID) versionKey {
	key := versionKey{lineageKey{project: project, permanode: v.Permanode, memberPath: v.MemberPath}, v.Content}
	if v.IsConflict {
		key.conflictClaim = v.Claim
	}
	return key
}

// identity is what an adapter knows a file by.
type identity struct {
	ID, InodeNumber uint64
}

// toInodeNumber maps to the range 2^62 to 2^63, which excludes the reserved numbers and those that are negative as an int64.
func toInodeNumber(value uint64) uint64 { return value>>2 | 1<<62 }

func newIdentity() identity {
	return identity{ID: newID(), InodeNumber: toInodeNumber(rand.Uint64())}
}

// newID returns a random number that is not zero.
func newID() uint64 { return rand.Uint64() | 1 }

func (k lineageKey) computeInodeNumber() uint64 {
	data := append(append(append(make([]byte, 0, 128), k.project[:]...), k.permanode[:]...), k.conflictClaim[:]...)
	return toInodeNumber(xxhash.Sum64(append(data, k.memberPath...)))
}

// selectInodeNumberLocked returns the inode number of the versions of key, which no file under another name has.
func (d *Drive) selectInodeNumberLocked(key lineageKey) uint64 {
	number := key.computeInodeNumber()
	for d.movedInodes.Contains(number) {
		number = toInodeNumber(xxhash.Sum64(binary.BigEndian.AppendUint64(nil, number)))
	}
	return number
}

// getIdentityLocked returns the identity of a published version. No live file with other bytes has it.
func (d *Drive) getIdentityLocked(key versionKey) identity {
	found, isKnown := d.identities.Get(key)
	if !isKnown {
		found.InodeNumber = d.selectInodeNumberLocked(key.lineageKey)
		found.ID = xxhash.Sum64(binary.BigEndian.AppendUint64(key.content.Encode(), found.InodeNumber)) | 1
	}
	if live := d.files[found.ID]; live != nil && !live.isVersion(key) {
		if found.ID = newID(); d.movedInodes.Contains(found.InodeNumber) {
			found.InodeNumber = d.selectInodeNumberLocked(key.lineageKey)
		}
		d.identities.Add(key, found)
	}
	return found
}

// fileState is the part of a file that is in the journal.
type fileState struct {
	identity
	Project                              claim.ProjectID
	IsDirectory, IsSymlink, IsExecutable bool  `json:",omitzero"`
	Size, ModTime                        int64 `json:",omitzero"`
	// Source supplies the bytes below SourceLength that are in no extent. Other such bytes are zeros. For the root of a
	// bundle it supplies the members without a slot.
	Source       version `json:",omitzero"`
	SourceLength int64   `json:",omitzero"`
	// DataID names the data file, which has each extent at its own offset. It is zero if there is none.
	DataID uint64 `json:",omitzero"`
	// IsChanged is set from a change until its publication.
	IsChanged bool `json:",omitzero"`
	// IsUnclosed is set from an open for writing until the last writer's release. Without a writer, the file is interrupted.
	IsUnclosed bool `json:",omitzero"`
	// LastClose is closeNone for a file without IsUnclosed, unless its session has ended before the release.
	LastClose closeKind `json:",omitzero"`
	// Checksum covers the extents at the last close. It tells whether they have survived a loss of power.
	Checksum uint64     `json:",omitzero"`
	Header   headerKind `json:",omitzero"`
}

// file is a file or symlink that is open or has a slot, or a directory that is or is in a bundle.
type file struct {
	fileState
	extents extentSet
	// generated has the bytes of a generated lock file, and is otherwise empty.
	generated string
	// slot is nil for a file that has no name, or only its published one.
	slot *slot
	// members is set for the root of a bundle. It has the directories with slots, by their paths in the bundle.
	members map[string]*directory
	// movedFrom is the hidden name whose version becomes this file's by a move, unless another file takes that name first.
	movedFrom *slot

	handleCount, writerCount, activeWriteCount int
	// releaseCount is the number of releases that are computing Checksum.
	releaseCount int
	// changeCount rises before and after each change of the bytes or attributes, also those of members and sidecar files.
	changeCount uint64
	changeTime  time.Time
	// writeCount rises before and after each change of its own bytes. It can be read without the mutex.
	writeCount atomic.Uint64
	// checksum is nil or outdated after a change that was no append.
	checksum *runningChecksum
	// hasExplicitModTime is set if a program has set ModTime since the last write.
	hasExplicitModTime bool
	// isInTransaction is set for a database from a write until its next fsync, or the removal of its journal.
	isInTransaction bool
	// needsVerification is set if Checksum has not been checked since the start.
	needsVerification bool
	isPublishing      bool
	isJournaled       bool
	// isDataListed is set once the directory entry of the data file is durable.
	isDataListed  bool
	reservedBytes int64
	// sourceReader is nil until a read. It keeps the last chunks.
	sourceReader *content.Reader
	lastReadEnd  int64
	// endSourceRead is nil unless the cache is kept from freeing Source.
	endSourceRead func()
}

func (f *file) isInterrupted() bool { return f.IsUnclosed && f.IsChanged && f.writerCount == 0 }

// acceptsWrites reports whether a change of f, which a request has not reached by its path, is published or is
// known to be lost, as that of a file that was deleted while a writer had it open.
func (f *file) acceptsWrites() bool { return f.slot != nil || f.writerCount > 0 }

// hasSourceBytes reports whether the file has exactly the bytes of Source.
func (f *fileState) hasSourceBytes() bool {
	return !f.Source.isZero() && f.DataID == 0 && f.Size == f.SourceLength && f.Size == f.Source.Content.Root.Size
}

func (f *fileState) getContent(root tree.Root) claim.Content {
	return claim.Content{Root: root, IsSymlink: f.IsSymlink, IsExecutable: f.IsExecutable, ModTime: f.ModTime}
}

// isVersion reports whether the file stands for the published version with key.
func (f *file) isVersion(key versionKey) bool {
	return !f.IsChanged && f.Source.getKey(f.Project) == key && (f.IsDirectory || f.hasSourceBytes())
}

func (f *file) describe(name string) Attributes {
	described := Attributes{Name: name, Type: apitype.TypeDirectory, InodeNumber: f.InodeNumber}
	if f.IsDirectory {
		return described
	}
	described.Type, described.FileID, described.Size, described.ModTime, described.IsExecutable = apitype.TypeFile, f.ID, f.Size, f.ModTime, f.IsExecutable
	if f.IsSymlink {
		described.Type = apitype.TypeSymlink
	}
	return described
}

// newPublishedFile returns a file that is not live yet.
func newPublishedFile(project claim.ProjectID, known identity, source version) *file {
	value := source.Content
	f := &file{fileState: fileState{identity: known, Project: project, Source: source, IsDirectory: value.IsBundle()}}
	if f.IsDirectory {
		f.members = map[string]*directory{}
		return f
	}
	f.IsSymlink, f.IsExecutable, f.ModTime, f.Size, f.SourceLength = value.IsSymlink, value.IsExecutable, value.ModTime, value.Root.Size, value.Root.Size
	return f
}

// addFileLocked makes f live. The caller gives it a handle or a slot.
func (d *Drive) addFileLocked(f *file) *file {
	d.files[f.ID] = f
	return f
}

// holdSourceLocked keeps the cache from freeing the source of f for as long as that has unpublished changes.
func (d *Drive) holdSourceLocked(f *file) {
	if f.endSourceRead != nil {
		f.endSourceRead()
	}
	if f.endSourceRead = nil; (f.IsChanged || f.DataID != 0) && !f.Source.isZero() {
		f.endSourceRead = d.peer.Retention().BeginRead(f.Project, f.Source.getOwnerRoot())
	}
}

// setSourceLocked replaces the bytes of f, or the base of a bundle's root, by those of source, which may be zero.
func (d *Drive) setSourceLocked(f *file, source version) {
	if f.DataID != 0 {
		d.garbage = append(d.garbage, f.DataID)
		d.wake.Notify()
	}
	f.Source, f.DataID, f.Checksum, f.extents, f.isDataListed, f.needsVerification = source, 0, 0, extentSet{}, false, false
	if f.sourceReader, f.checksum = nil, nil; !f.IsDirectory {
		f.Size, f.SourceLength = source.Content.Root.Size, source.Content.Root.Size
	}
	d.holdSourceLocked(f)
	d.updateReservationLocked(f)
	d.changes.addFile(f)
}

// markChangedLocked precedes and follows a change of the bytes or attributes of f.
func (d *Drive) markChangedLocked(f *file) {
	f.changeCount++
	d.markUnpublishedLocked(f)
}

// markUnpublishedLocked queues the slot of f, and those of its database and its bundle.
func (d *Drive) markUnpublishedLocked(f *file) {
	if !f.IsChanged {
		// The adapter's cache of this identity no longer has the bytes of that version, which may stay listed.
		if key := f.Source.getKey(f.Project); !f.Source.isZero() && !f.IsDirectory {
			d.identities.Add(key, identity{ID: newID(), InodeNumber: f.InodeNumber})
		}
		f.IsChanged = true
		d.holdSourceLocked(f)
		d.changes.addFile(f)
	}
	if f.changeTime = time.Now(); f.slot != nil {
		d.touchSlotLocked(f.slot)
	}
}

// releaseFileLocked forgets f unless it has a slot or may be open.
func (d *Drive) releaseFileLocked(f *file) {
	if f.slot != nil || f.handleCount > 0 || d.files[f.ID] != f || (d.awaitsAttach && !f.IsDirectory) {
		return
	}
	for _, member := range f.listMemberSlots() {
		d.removeSlotLocked(member)
	}
	d.setSourceLocked(f, version{})
	f.changeCount++
	f.writeCount.Add(1)
	delete(d.files, f.ID)
}
