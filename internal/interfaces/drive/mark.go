package drive

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The journal can be older than the store: after a kill between a claim and its record, a loss of power, or a restore
// of the peer directory. So each run of changes of a slot has a random id, which is in the journal before the first of
// them, and in the mark of each claim that publishes them. A start looks for the ids of the slots in this device's claims.

const (
	// maxRunCount bounds the runs of a slot whose publications keep failing. Without its oldest, it can only conflict.
	maxRunCount = 16
	runIDSize   = 8
)

// changeRun has the changes of a slot between the starts of two publications.
type changeRun struct {
	ID uint64
	// StartTime is on the peer's clock. No earlier claim has ID.
	StartTime int64
}

// recordChangeLocked puts a change of s, which is outside bundles, into a run that no claim has.
func (d *Drive) recordChangeLocked(s *slot) {
	if s.hasOpenRun {
		return
	}
	s.setRuns(append(s.runs, changeRun{ID: newID(), StartTime: d.peer.Now().UnixNano()}))
	s.hasOpenRun = true
	d.changes.addSlot(s)
}

func (s *slot) setRuns(runs []changeRun) { s.runs = runs[max(0, len(runs)-maxRunCount):] }

// sealRuns returns the runs that a publication which starts now covers.
func (s *slot) sealRuns() []changeRun {
	s.hasOpenRun = false
	return slices.Clone(s.runs)
}

func (s *slot) removeRuns(isPublished func(changeRun) bool) {
	s.runs = slices.DeleteFunc(slices.Clone(s.runs), isPublished)
	s.hasOpenRun = s.hasOpenRun && len(s.runs) > 0
}

// moveRuns follows the move of a file. A claim of its new name publishes its earlier changes.
func moveRuns(from, to *slot) {
	to.setRuns(slices.Concat(to.runs, from.runs))
	from.runs, from.hasOpenRun, to.hasOpenRun = nil, false, false
}

// encodeMark returns the namespace.Change.DriveMark of a change.
func encodeMark(kind namespace.ChangeKind, runs []changeRun) []byte {
	mark := []byte{byte(kind)}
	for _, run := range runs {
		mark = binary.BigEndian.AppendUint64(mark, run.ID)
	}
	return mark
}

// publication is a change of a claim that has the id of a run.
type publication struct {
	kind      namespace.ChangeKind
	permanode blob.Ref
	// result is zero unless kind is ChangePut.
	result version
	runIDs []uint64
}

func decodePublication(written *claim.Claim, mark claim.Operation, contents map[blob.Ref][]byte) publication {
	decoded := publication{kind: namespace.ChangeKind(mark.Value[0]), permanode: mark.Permanode}
	for encoded := mark.Value[1:]; len(encoded) >= runIDSize; encoded = encoded[runIDSize:] {
		decoded.runIDs = append(decoded.runIDs, binary.BigEndian.Uint64(encoded))
	}
	if value, err := claim.DecodeContent(contents[mark.Permanode]); err == nil && decoded.kind == namespace.ChangePut {
		decoded.result = version{Permanode: mark.Permanode, Claim: written.Ref, Author: written.Author, Content: value}
	}
	return decoded
}

// reconcileLocked applies the claims that the recovered slots of project have not seen. It precedes any other use of
// those slots, and fails while the project may lack claims of this device.
func (d *Drive) reconcileLocked(ctx context.Context, project claim.ProjectID) error {
	if _, isPending := d.unreconciled[project]; !isPending {
		return nil
	}
	if err := d.peer.Replication().WaitUntilReady(ctx, project); err != nil {
		return err
	}
	slotsByRun, startTime := map[uint64]*slot{}, int64(math.MaxInt64)
	for _, s := range d.listPlainSlotsLocked() {
		for _, run := range s.runs {
			if s.directory.project == project {
				slotsByRun[run.ID], startTime = s, min(startTime, run.StartTime)
			}
		}
	}
	publications, err := d.listPublications(project, startTime, slotsByRun)
	if err != nil {
		return err
	}
	for _, found := range publications {
		for _, id := range found.runIDs {
			if s := slotsByRun[id]; s != nil && s.isLive() && slices.ContainsFunc(s.runs, func(run changeRun) bool { return run.ID == id }) {
				d.applyPublicationLocked(s, found)
			}
		}
	}
	now := d.peer.Now().UnixNano()
	for _, s := range slotsByRun {
		for index := range s.runs {
			s.runs[index].StartTime = now // The next start reads no claim again.
		}
		d.changes.addSlot(s)
		d.settleSlotLocked(s)
	}
	delete(d.unreconciled, project)
	return nil
}

// listPublications returns the changes of this device from startTime on that have a key of slotsByRun, oldest first.
func (d *Drive) listPublications(project claim.ProjectID, startTime int64, slotsByRun map[uint64]*slot) (publications []publication, err error) {
	isSought := func(id uint64) bool { return slotsByRun[id] != nil }
	err = d.peer.Fold().Read(project, func(view *fold.View) error {
		for _, ref := range view.ScanAuthorClaims(d.peer.DeviceID(), startTime) {
			written, err := d.peer.Namespace().ReadClaim(ref)
			if errors.Is(err, errcode.NotFound) {
				continue // The fold can name a claim that the store has lost.
			} else if err != nil {
				return err
			}
			contents := map[blob.Ref][]byte{}
			for _, operation := range written.Operations {
				if operation.Key == claim.KeyContent {
					contents[operation.Permanode] = operation.Value
				}
			}
			for _, operation := range written.Operations {
				if operation.Key != namespace.KeyDriveMark || len(operation.Value) == 0 {
					continue
				}
				if found := decodePublication(written, operation, contents); slices.ContainsFunc(found.runIDs, isSought) {
					publications = append(publications, found)
				}
			}
		}
		return nil
	})
	return publications, err
}

// applyPublicationLocked does what the commit of found did to s, or would have done.
func (d *Drive) applyPublicationLocked(s *slot, found publication) {
	s.removeRuns(func(run changeRun) bool { return slices.Contains(found.runIDs, run.ID) })
	if found.kind == namespace.ChangeMove {
		for _, from := range d.listPlainSlotsLocked() {
			if from != s && from.file == nil && from.base.Permanode == found.permanode && s.base.isZero() {
				s.base, from.base = from.base, version{}
				d.removeSlotLocked(from)
			}
		}
		return
	}
	if d.setBaseLocked(s, found.result); len(s.runs) > 0 {
		return
	}
	// The claim has this state of the slot, or a later one.
	f := s.file
	if f == nil {
		s.base = version{}
		return
	}
	if f.IsDirectory {
		d.setSourceLocked(f, found.result)
	}
	for _, next := range append(f.listMemberSlots(), s) {
		if next != s && (next.file == nil || next.file.IsDirectory) && !isTransient(next) {
			d.removeSlotLocked(next)
		} else if next.file != nil && !isTransient(next) {
			d.markCoveredLocked(next.file)
			d.adoptResultLocked(next, found.result)
		}
	}
	for _, member := range f.listMemberSlots() {
		d.settleSlotLocked(member)
	}
}

// adoptResultLocked makes the file of s stand for result, or for its member of that, if it has the file's state. A
// program that has the file open then still shares it with those that open its name.
func (d *Drive) adoptResultLocked(s *slot, result version) {
	f := s.file
	if s.directory.bundle != nil {
		manifest, _ := d.readManifest(f.Project, result) // A restored store may lack it.
		member, _ := manifest.FindMember(s.getPath())
		result = result.getMember(member.Path, member.Content)
	}
	root := result.Content.Root
	if f.IsDirectory || f.Header == headerDatabase || isSidecar(s) || root.Size != f.Size || result.Content != f.getContent(root) {
		return
	}
	if isComplete, _ := d.peer.Content().IsComplete(f.Project, root); isComplete { // After an error, f keeps its own bytes.
		d.markPublishedLocked(f, result)
	}
}

// markCoveredLocked makes f unchanged. It keeps its bytes for as long as a program may have it open.
func (d *Drive) markCoveredLocked(f *file) {
	f.IsChanged, f.needsVerification = false, false
	f.IsUnclosed = f.writerCount > 0 || (f.IsUnclosed && d.awaitsAttach)
	d.changes.addFile(f)
}
