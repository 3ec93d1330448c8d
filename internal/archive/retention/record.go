package retention

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// action is the effect of a decision record. The values are stored.
type action uint8

const (
	// Storage format 1 wrote the first four actions, and evicted a tree in all files of a project.
	actionEvictRoots action = iota
	actionRetainRoots
	// actionDropProject ends all reasons to hold the project's versions, and its pins.
	actionDropProject
	// actionRetainProject ends a drop and all evictions.
	actionRetainProject
	// actionEndRootEvictions follows their conversion to evictions of versions.
	actionEndRootEvictions

	// actionEvict ends all reasons to hold versions.
	actionEvict
	// actionRetain ends the eviction of versions.
	actionRetain
	// actionRequire is actionRetain that also makes versions required on a follower.
	actionRequire
	// actionPinVersions is actionRetain that also pins versions while they are current.
	actionPinVersions
	// actionRelease undoes actionRequire and actionPinVersions.
	actionRelease

	// actionStartCaching makes the versions of a followed project cached, unless something holds them.
	actionStartCaching
	actionStopCaching

	actionAddPin
	actionRemovePin

	// actionHoldPooled holds trees for the pool, and actionReleasePooled undoes that.
	actionHoldPooled
	actionReleasePooled
	// actionUnpinVersions undoes actionPinVersions.
	actionUnpinVersions
	// actionEvictUnpinned is actionEvict for files outside the user's pins. It ends when such a file comes to be below one.
	actionEvictUnpinned
	// actionDropHosted follows the eviction of a project that a host has dropped. It ends the pins, and marks the project for actionRetainProject.
	actionDropHosted

	// actionDemote makes versions cached on a follower, also those that it wrote. It replaces actionRelease.
	actionDemote
	// actionRequestCopies raises the number of confirmations without which the device does not free trees by itself.
	actionRequestCopies

	lastAction = actionRequestCopies
)

const (
	// A magic starts every record. Its last byte is the format version.
	legacyRecordMagic = "PME\x01"
	recordMagic       = "PME\x02"
	maxRecordVersions = 4096
)

// separatorRecord is a decision without an effect. It keeps the two copies of a record in different sectors, also after a compaction.
var separatorRecord = bytes.Repeat([]byte("PME\x00"), 1024)

// versionKey identifies a version among those of one project. A collision needs equal trees and 64 equal bits.
type versionKey struct {
	root                         tree.Root
	claimPrefix, permanodePrefix uint64
}

func newVersionKey(version completeness.Version) versionKey {
	return versionKey{version.Root, binary.BigEndian.Uint64(version.Claim[:]), binary.BigEndian.Uint64(version.Permanode[:])}
}

// getMoveKey returns the key that all moves of the version's file share. A move creates no version.
func (k versionKey) getMoveKey() versionKey {
	return versionKey{root: k.root, permanodePrefix: k.permanodePrefix}
}

func (k versionKey) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(tree.AppendRoot(buffer, k.root), k.claimPrefix), k.permanodePrefix)
}

// record is one decision. It is a mark in the packs, so it survives the loss of the index.
type record struct {
	action  action
	project claim.ProjectID
	// versions has only roots if action.hasOnlyRoots.
	versions []versionKey
	// pin is set for actionAddPin and actionRemovePin.
	pin pin
	// copyCount is set for actionRequestCopies, whose versions have only refs.
	copyCount int
}

func (r record) listRoots() []tree.Root {
	roots := make([]tree.Root, len(r.versions))
	for index, version := range r.versions {
		roots[index] = version.root
	}
	return roots
}

func (a action) hasOnlyRoots() bool {
	return a == actionEvictRoots || a == actionRetainRoots || a == actionHoldPooled || a == actionReleasePooled
}

func (a action) hasPin() bool { return a == actionAddPin || a == actionRemovePin }

func (a action) getMagic() string {
	if a <= actionRetainProject {
		return legacyRecordMagic
	}
	return recordMagic
}

// protectsData reports whether the loss of a record would let the device hold less.
func (a action) protectsData() bool {
	return slices.Contains([]action{actionRetainProject, actionEndRootEvictions, actionRetain, actionRequire, actionPinVersions, actionStopCaching, actionAddPin, actionHoldPooled, actionRequestCopies}, a)
}

func (r record) encode() []byte {
	data := append(append([]byte(r.action.getMagic()), byte(r.action)), r.project[:]...)
	if r.action.hasPin() {
		return r.pin.appendTo(data)
	}
	if r.action == actionRequestCopies {
		data = binary.AppendUvarint(data, uint64(r.copyCount))
	}
	for _, version := range r.versions {
		if r.action == actionRequestCopies {
			data = append(data, version.root.Ref[:]...)
			continue
		}
		if r.action.hasOnlyRoots() {
			data = tree.AppendRoot(data, version.root)
		} else {
			data = version.appendTo(data)
		}
	}
	return data
}

func decodeRecord(data []byte) (record, error) {
	decoder := codec.NewDecoder(data)
	magic := string(decoder.ReadFixed(len(recordMagic)))
	decoded := record{action: action(decoder.ReadBounded(int64(lastAction))), project: claim.ProjectID(decoder.ReadRef())}
	if magic != decoded.action.getMagic() {
		decoder.Fail("unknown decision record header")
	}
	if decoded.action.hasPin() {
		decoded.pin = readPin(decoder)
	}
	if decoded.action == actionRequestCopies {
		for decoded.copyCount = int(decoder.ReadBounded(maxRequestedCopies)); decoder.Len() > 0; {
			decoded.versions = append(decoded.versions, versionKey{root: tree.Root{Ref: decoder.ReadRef()}})
		}
	}
	for !decoded.action.hasPin() && decoder.Len() > 0 {
		version := versionKey{root: tree.ReadRoot(decoder)}
		if !decoded.action.hasOnlyRoots() {
			version.claimPrefix, version.permanodePrefix = decoder.ReadUint64(), decoder.ReadUint64()
		}
		decoded.versions = append(decoded.versions, version)
	}
	return decoded, decoder.Finish()
}

// writeRecord returns once a decision is durable and in effect. It ignores cancellation, so that the record cannot
// take effect after it returns. It writes a record that protects data twice, so that damage to one changes nothing.
func (p *Policy) writeRecord(ctx context.Context, decision record) error {
	data := decision.encode()
	records := []store.Record{{Kind: store.KindDecision, Ref: blob.ComputeRef(data), Data: data}}
	if decision.action.protectsData() {
		records = append(records, store.Record{Kind: store.KindDecision, Ref: blob.ComputeRef(separatorRecord), Data: separatorRecord}, records[0])
	}
	err := p.options.Store.Write(context.WithoutCancel(ctx), store.WriteRequest{PackClass: store.PackClassSmall, Records: records, IsLocal: true})
	if err != nil {
		p.recordFailureCount.Add(1)
	}
	return err
}

// recordWriter collects the versions of one action into records of bounded size.
type recordWriter struct {
	policy *Policy
	record
}

func (p *Policy) newRecordWriter(project claim.ProjectID, effect action) *recordWriter {
	return &recordWriter{policy: p, record: record{action: effect, project: project}}
}

func (w *recordWriter) addVersion(ctx context.Context, version completeness.Version) error {
	if w.versions = append(w.versions, newVersionKey(version)); len(w.versions) < maxRecordVersions {
		return nil
	}
	return w.flushVersions(ctx)
}

func (w *recordWriter) flushVersions(ctx context.Context) error {
	if len(w.versions) == 0 {
		return nil
	}
	err := w.policy.writeRecord(ctx, w.record)
	w.versions = w.versions[:0]
	return err
}
