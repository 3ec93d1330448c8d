// Package state stores the synced tree of a folder, which is what it last had in common with its
// project, and the operations that it was about to do, in one bbolt file.
package state

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"syscall"

	"go.etcd.io/bbolt"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
)

// The bucket names contain the format version.
const (
	recordBucket = "records.2"
	indexBucket  = "index.2"
	headerBucket = "header.2"
	headerKey    = "header"
	intentsKey   = "intents"
	installsKey  = "installs"
)

var errDamaged = errors.New("the folder's state file is damaged")

// Recovery is a reason why a local entry without a record may be a copy of a version in the project.
type Recovery uint8

const (
	// RecoveryNone means that every such entry is a user's.
	RecoveryNone Recovery = iota
	// RecoveryReplayed means that the project has later changes of this folder than the state, which the disk may have too.
	RecoveryReplayed
	// RecoveryJoined means that the folder was added over existing files, or that its ignore rules have changed.
	RecoveryJoined
	// RecoveryRestored means that the state was lost, or that it or the files come from a backup.
	RecoveryRestored
)

// RecordAge is how the records that a recovery doubts relate to the disk. Each value says more than the lesser ones.
type RecordAge uint8

const (
	// RecordAgeUnknown means that the files may be older than the records.
	RecordAgeUnknown RecordAge = iota
	// RecordAgeOlder means that the folder may have written later versions than the recorded ones.
	RecordAgeOlder
	// RecordAgeCurrent means that the root has the marker of the records.
	RecordAgeCurrent
)

// Header is the state of the folder as a whole.
type Header struct {
	// Marker is the expected marker of the root directory. PreviousMarker is also valid, because the
	// marker is written after the commit.
	Marker         string `json:"marker"`
	PreviousMarker string `json:"previous_marker"`
	// LastID is the greatest ID that has been used.
	LastID   ID       `json:"last_id"`
	Recovery Recovery `json:"recovery"`
	// RecoveryPaths limits Recovery to the entries at and below its NUL-separated paths, unless it is empty.
	RecoveryPaths string    `json:"recovery_paths,omitempty"`
	RecordAge     RecordAge `json:"record_age,omitempty"`
	// SyncedUntil is, during a recovery, the time up to which the files on the disk were synced. It is zero if that is unknown.
	SyncedUntil int64 `json:"synced_until"`
	// TrackedSince is when the last recovery ended that was not caused by the rules alone, or zero. No program has restored the files since.
	TrackedSince int64 `json:"tracked_since,omitempty"`
	// LastWriteTime is that of the last claim that the folder has published, or was about to.
	LastWriteTime int64 `json:"last_write_time"`
	// Sequence is at least the sequence number of each claim that the folder has published with this state.
	Sequence int64 `json:"sequence"`
	// ReplaySequence is the value of Sequence in the state that was found at the start of a recovery.
	ReplaySequence int64 `json:"replay_sequence"`
	// CommitTime is what the clock showed when Marker was made, or zero. Unlike the time in Marker, it follows a clock that is set back.
	CommitTime int64 `json:"commit_time"`
	// CopyID identifies the copy of the peer directory that has written the state, and Device its key. Device is empty if that is unknown.
	CopyID string `json:"copy_id"`
	Device string `json:"device"`
	// Incarnation is that of the store in which ListPublished was last checked.
	Incarnation string `json:"incarnation"`
	// HasAwaitedDeletes reports that ListPublished may have a delete of a version that the store lacks.
	HasAwaitedDeletes bool `json:"awaited_deletes,omitempty"`
	// RootInode and RootBirthTime identify the root directory, unless one of them is zero.
	RootInode     uint64 `json:"root_inode"`
	RootBirthTime int64  `json:"root_birth_time"`
	// RulesDigest identifies the ignore rules that were last applied.
	RulesDigest string `json:"rules_digest"`
	// Rules is their text. FormerRules has the NUL-separated texts of earlier rules, if only their end has caused the recovery.
	Rules       string `json:"rules,omitempty"`
	FormerRules string `json:"former_rules,omitempty"`
	// PatternsExcludeRuleFile lets a pattern such as ".*" keep the rule file local, as in format 2. It is set
	// for a state of that format, until the file is shared or removed.
	PatternsExcludeRuleFile bool `json:"patterns_exclude_rule_file,omitempty"`
	// HasSeenHeads is false until a scan has given the records of format 2 their Version.Seen.
	HasSeenHeads bool `json:"seen_heads"`
	// IsDeleteHeld and IsRollbackHeld report that a mass delete, or a return to older files, waits for confirmation.
	IsDeleteHeld   bool `json:"delete_held"`
	IsRollbackHeld bool `json:"rollback_held"`
}

// BeginRecovery raises Recovery to at least recovery, for the whole folder. syncedUntil is the new SyncedUntil,
// unless an unfinished recovery of the whole folder has an earlier one.
func (h *Header) BeginRecovery(recovery Recovery, syncedUntil int64) {
	if h.Recovery != RecoveryNone && h.RecoveryPaths == "" {
		syncedUntil = min(syncedUntil, h.SyncedUntil)
	}
	if recovery != RecoveryReplayed {
		h.RecordAge = RecordAgeUnknown
	}
	h.Recovery, h.RecoveryPaths, h.FormerRules, h.SyncedUntil = max(h.Recovery, recovery), "", "", syncedUntil
}

// EndRecovery takes the present time.
func (h *Header) EndRecovery(now int64) {
	if h.TrackedSince == 0 || (h.Recovery != RecoveryNone && h.FormerRules == "") {
		h.TrackedSince = now
	}
	h.Recovery, h.RecordAge, h.SyncedUntil = RecoveryNone, RecordAgeUnknown, 0
}

// EndRules begins the recovery of the entries that Rules have ignored.
func (h *Header) EndRules() {
	isOnlyCause, formerRules := h.Rules != "" && (h.Recovery == RecoveryNone || h.FormerRules != ""), h.FormerRules
	if h.BeginRecovery(RecoveryJoined, h.CommitTime); isOnlyCause {
		h.SyncedUntil = min(h.SyncedUntil, cmp.Or(h.TrackedSince, h.CommitTime))
		h.FormerRules = ignore.JoinTexts([]string{formerRules, h.Rules})
	}
}

// Options modifies Open.
type Options struct {
	// SkipsSync is for simulations, in which the machine never loses power.
	SkipsSync bool
}

type recordChange struct {
	// record is nil for a deletion.
	record         *Record
	isUnidentified bool
}

// Store is the state of one folder, for one goroutine. After an error every query reports absence and
// every commit fails, so a caller checks Err before it acts on results.
type Store struct {
	// Header is saved by each Commit.
	Header      Header
	savedHeader Header
	database    *bbolt.DB
	mapping     mappingReleaser
	// snapshot is the read transaction that the queries between two commits share, or nil before the first.
	snapshot *transaction
	changes  map[ID]recordChange
	// hasIntents reports that the last commit has saved intents or installs. installs are for the next one.
	hasIntents bool
	installs   []Install
	published  publishedChanges
	deleted    deletedRecords
	deferred   deferredIndex
	err        error
}

// Open opens or creates the file at path. It converts a file of format 1, and replaces a damaged file by an empty one.
func Open(path string, options Options) (*Store, error) {
	store, err := openFile(path, options)
	if _, isSystemError := errors.AsType[syscall.Errno](err); err == nil || isSystemError {
		return store, err
	}
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	return openFile(path, options)
}

func openFile(path string, options Options) (*Store, error) {
	s := &Store{changes: map[ID]recordChange{}}
	err := catchDamage(func() (err error) {
		s.database, err = openDatabase(path, options)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.mapping.database = s.database
	s.err = catchDamage(s.migrateFormat1)
	s.runQuery(func(t transaction) error {
		s.hasIntents = t.header.Get([]byte(intentsKey)) != nil || t.header.Get([]byte(installsKey)) != nil
		return errors.Join(json.Unmarshal(t.header.Get([]byte(headerKey)), &s.Header), s.deferred.loadKeys(t))
	})
	if s.savedHeader = s.Header; s.err != nil {
		return nil, errors.Join(s.err, s.Close())
	}
	return s, nil
}

// catchDamage converts the panic or memory fault with which bbolt reacts to a damaged page.
func catchDamage(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return access()
}

// Err returns the first error.
func (s *Store) Err() error { return s.err }

// Close discards uncommitted changes, and removes the file if it is damaged.
func (s *Store) Close() error {
	path := s.database.Path()
	err := errors.Join(s.releaseSnapshot(), s.database.Close())
	if errors.Is(s.err, errDamaged) {
		return errors.Join(err, os.Remove(path))
	}
	return err
}

// runQuery does not call query before the first commit.
func (s *Store) runQuery(query func(transaction) error) {
	if s.err != nil {
		return
	}
	s.err = s.mapping.runAccess(func() error {
		if err := s.acquireSnapshot(); err != nil || s.snapshot.header == nil {
			return err
		}
		return query(*s.snapshot)
	})
}

func (s *Store) acquireSnapshot() error {
	if s.snapshot != nil {
		return nil
	}
	tx, err := s.database.Begin(false)
	if err == nil {
		s.snapshot = &transaction{tx: tx} // Close must release tx even if openBuckets panics.
		*s.snapshot = openBuckets(tx)
		s.mapping.setFileSize(tx.Size())
	}
	return err
}

// releaseSnapshot precedes a commit and Close, which would otherwise wait forever for the read transaction.
func (s *Store) releaseSnapshot() error {
	released := s.snapshot
	if s.snapshot = nil; released == nil {
		return nil
	}
	return released.tx.Rollback()
}

// ReportDamage fails the store because its records contradict each other. Close then removes the file.
func (s *Store) ReportDamage(description string) {
	s.err = cmp.Or(s.err, fmt.Errorf("%w: %s", errDamaged, description))
}

// NewID returns an unused ID.
func (s *Store) NewID() ID {
	s.Header.LastID++
	return s.Header.LastID
}

// SetRecord replaces the record of id, or deletes it if record is nil. The caller does not modify record afterwards.
func (s *Store) SetRecord(id ID, record *Record) { s.changes[id] = recordChange{record: record} }

// SetUnidentifiedRecord is SetRecord for an entry that is about to be created on a disk with inode numbers. FindByIdentity
// does not find it, which saves two writes of random index pages.
func (s *Store) SetUnidentifiedRecord(record *Record) {
	s.changes[record.ID] = recordChange{record: record, isUnidentified: true}
}

// AddInstall makes the next Commit save install. The one after that removes it.
func (s *Store) AddInstall(install Install) { s.installs = append(s.installs, install) }

// DoubtInstalls durably sets MayBeLost in the installs of the last commit. It saves no other change.
func (s *Store) DoubtInstalls() error {
	installs := s.ListInstalls()
	for index := range installs {
		installs[index].MayBeLost = true
	}
	if s.err = cmp.Or(s.err, s.releaseSnapshot()); s.err == nil && len(installs) > 0 {
		s.err = catchDamage(func() error {
			return s.database.Update(func(tx *bbolt.Tx) error { return putList(openBuckets(tx), installsKey, installs, appendInstall) })
		})
	}
	return s.err
}

// HasChanges reports whether a Commit without intents would change more than Header.LastID.
func (s *Store) HasChanges() bool {
	s.savedHeader.LastID = s.Header.LastID
	return len(s.changes) > 0 || s.hasIntents || s.Header != s.savedHeader
}

// Commit saves Header and the changes atomically and durably, and replaces the intents. Queries see changes only afterwards.
func (s *Store) Commit(intents ...Intent) error {
	if s.err = cmp.Or(s.err, s.releaseSnapshot()); s.err == nil {
		s.err = s.mapping.runAccess(func() error {
			return s.database.Update(func(tx *bbolt.Tx) error { return s.applyChanges(tx, intents) })
		})
	}
	s.published = publishedChanges{}
	s.changes, s.savedHeader, s.hasIntents, s.installs = map[ID]recordChange{}, s.Header, len(intents)+len(s.installs) > 0, nil
	return s.err
}

func (s *Store) applyChanges(tx *bbolt.Tx, intents []Intent) error {
	for _, name := range []string{recordBucket, indexBucket, headerBucket} {
		if _, err := tx.CreateBucketIfNotExists([]byte(name)); err != nil {
			return err
		}
	}
	t := openBuckets(tx)
	if err := s.deferred.flushKeys(t, s.Header.LastID); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(s.changes)) {
		if s.changes[id].record == nil {
			if previous, err := t.getRecord(id); err == nil && previous != nil {
				s.deleted.addRecord(previous)
			}
		}
		if err := t.setRecord(id, s.changes[id], &s.deferred); err != nil {
			return err
		}
	}
	header, err := json.Marshal(s.Header)
	return cmp.Or(err, s.published.apply(tx), putList(t, intentsKey, intents, appendIntent), putList(t, installsKey, s.installs, appendInstall), t.header.Put([]byte(headerKey), header))
}
