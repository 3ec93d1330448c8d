package namespace

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// LogPosition identifies an operation in the log. The Timestamp of Written is the write time of its claim.
type LogPosition struct {
	Written        claim.Rank
	OperationIndex int
}

// Compare gives the order of the log: the newest claim first, and the operations of a claim in their order.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(other.Written.Compare(p.Written), cmp.Compare(p.OperationIndex, other.OperationIndex))
}

// LogQuery selects changes. A zero field selects all.
type LogQuery struct {
	// Path selects the entries that are at or below it now, or were when they were deleted, and the moves out of it.
	Path    string
	Authors []claim.DeviceID
	// Start is the first position.
	Start *LogPosition
	// Since and Until are inclusive bounds of the write time.
	Since, Until time.Time
}

// getStart returns the first position that Start and Until allow.
func (q LogQuery) getStart() LogPosition {
	start := LogPosition{Written: claim.Rank{Timestamp: math.MaxInt64, Ref: blob.Ref(slices.Repeat([]byte{0xff}, blob.RefSize))}}
	if !q.Until.IsZero() {
		start.Written.Timestamp = convertTime(q.Until)
	}
	if q.Start != nil && q.Start.Compare(start) > 0 {
		return *q.Start
	}
	return start
}

// Selects applies every field but Path to a change.
func (q LogQuery) Selects(position LogPosition, author claim.DeviceID) bool {
	return position.Compare(q.getStart()) >= 0 && position.Written.Timestamp >= convertTime(q.Since) && (q.Authors == nil || slices.Contains(q.Authors, author))
}

// ReadLog calls visit for each selected change, newest first, until visit returns an error or fs.SkipAll.
func (n *Namespace) ReadLog(ctx context.Context, project claim.ProjectID, query LogQuery, visit func(LogRecord) error) error {
	return n.runQuery(ctx, project, query.Path, func(r *resolver, path string) error {
		if found := r.findItem(path); found != nil {
			path, _ = r.view.GetPath(found.members[0].Permanode)
		}
		scan := logScan{resolver: r, path: path, tops: r.findAllChildren(path), authors: query.Authors}
		if len(scan.tops) == 0 {
			return newNotFoundError(path)
		}
		start := query.getStart()
		for written := range scan.scanClaims(start.Written) {
			if written.Timestamp < convertTime(query.Since) {
				break
			}
			source, err := n.ReadClaim(written.Ref)
			if err := cmp.Or(ctx.Err(), err); err != nil {
				return err
			}
			for record := range describeClaim(source) {
				if record.Position.Compare(start) >= 0 && scan.locateRecord(&record, source) {
					if err := cmp.Or(r.view.Err(), visit(record)); err != nil {
						return err
					}
				}
			}
		}
		return nil
	})
}

// logScan finds the claims that change a subtree. No index has them, because a move would have to rewrite it. Two
// searches alternate instead: one filters the project's claims, and the other collects those of the subtree. A page
// therefore costs about twice what the cheaper search does.
type logScan struct {
	*resolver
	path string
	// tops has the listed and deleted permanodes at path.
	tops    []fold.Child
	authors []claim.DeviceID
	// skippedCount is the number of operations outside the subtree since the second search last ran.
	skippedCount int
}

// subtreeStepsPerSkip is the number of the subtree's operations that take as long to read as one skipped operation.
const subtreeStepsPerSkip = 6

// scanClaims yields at least the claims that change the subtree, in the order of the log from first on.
func (s *logScan) scanClaims(first claim.Rank) iter.Seq[claim.Rank] {
	return func(yield func(claim.Rank) bool) {
		readNext, stop := iter.Pull(func(yieldHead func(fold.Head) bool) { s.scanSubtrees(s.tops, countComponents(s.path), yieldHead) })
		defer stop()
		var collected []claim.Rank
		for written := range s.view.ScanClaimsByTime(s.authors, first) {
			for range s.skippedCount * subtreeStepsPerSkip {
				head, hasNext := readNext()
				if !hasNext {
					collected = slices.DeleteFunc(collected, func(other claim.Rank) bool { return other.Compare(written) > 0 })
					slices.SortFunc(collected, func(a, b claim.Rank) int { return b.Compare(a) })
					slices.Values(slices.Compact(collected))(yield)
					return
				}
				if s.authors == nil || slices.Contains(s.authors, head.Author) {
					collected = append(collected, claim.Rank{Timestamp: head.WriteTime, Ref: head.Claim})
				}
			}
			if s.skippedCount = 0; !yield(written) {
				return
			}
		}
	}
}

// scanSubtrees yields the operations that the log can show for children and their descendants. It returns false if yield did.
func (s *logScan) scanSubtrees(children []fold.Child, depth int, yield func(fold.Head) bool) bool {
	for _, child := range children {
		keys := append(s.view.ListMetadataKeys(child.Permanode), claim.KeyLocation, claim.KeyContent, claim.KeyDirectory, claim.KeyMerge, claim.KeyLock, fold.KeyMovedTo)
		for _, key := range keys {
			for head := range s.view.ScanHistory(child.Permanode, key) {
				if !yield(head) {
					return false
				}
			}
		}
		if child.IsFile() || depth == MaxPathComponents {
			continue
		}
		for former := range s.view.ScanFormerChildren(child.Permanode) {
			for head := range s.view.ScanHistory(former, claim.KeyLocation) {
				if !yield(head) {
					return false
				}
			}
		}
		for group := range s.view.ScanChildren([]blob.Ref{child.Permanode}, fold.Listed|fold.Deleted, "") {
			if !s.scanSubtrees(group, depth+1, yield) {
				return false
			}
		}
	}
	return true
}

// locateRecord sets the paths of record. It reports whether the record is in the subtree, and the fold applied its operation.
func (s *logScan) locateRecord(record *LogRecord, source *claim.Claim) bool {
	operation := &source.Operations[record.Position.OperationIndex]
	if operation.Key == claim.KeyLocation {
		record.ToPath = s.formatLocation(operation.Value)
		for _, superseded := range operation.Supersedes {
			previous, _ := s.view.GetOperation(operation.Permanode, operation.Key, superseded)
			if path := s.formatLocation(previous.Value); path != "" && path != record.ToPath {
				record.FromPath = path
				break
			}
		}
	}
	isFromSubtree := record.FromPath != "" && slashpath.Contains(s.path, slashpath.GetParent(record.FromPath))
	if record.Path, _ = s.view.GetPath(operation.Permanode); !slashpath.Contains(s.path, record.Path) && !isFromSubtree {
		s.skippedCount++
		return false
	}
	if head, isApplied := s.view.GetOperation(operation.Permanode, operation.Key, source.Ref); !isApplied || s.isDuplicateMerge(operation.Permanode, head) {
		return false
	}
	switch record.Kind {
	case apitype.ChangeEdit:
		if save, isStale := source.FindStaleSave(operation.Permanode); isStale {
			record.StaleSave = &save
		}
	case apitype.ChangeUnlock:
		record.OtherDevice = source.FindForcedUnlock(operation.Permanode)
	case apitype.ChangeKeep:
		if index := slices.IndexFunc(operation.Supersedes, func(ref blob.Ref) bool { return !slices.Contains(operation.ListRepeated(), ref) }); index >= 0 {
			discarded, isFound := s.view.GetOperation(operation.Permanode, operation.Key, operation.Supersedes[index])
			if isFound && discarded.Value == nil && operation.Rank == nil {
				record.Kind = apitype.ChangeRestore
			} else {
				record.OtherDevice = discarded.Author
			}
		}
	}
	// Any other permanode with an empty path is deleted and has no location yet.
	return record.Path != "" || operation.Permanode.IsZero() || operation.Permanode == getRecordsPermanode()
}

// isDuplicateMerge reports whether head is a merge record, and one with the same inputs and result takes precedence.
func (r *resolver) isDuplicateMerge(permanode blob.Ref, head fold.Head) bool {
	if !head.IsMerge() {
		return false
	}
	id := getMergeID(&head)
	for other := range r.view.ScanHistory(permanode, claim.KeyMerge) {
		if getMergeID(&other) == id && fold.CompareMerges(other, head) < 0 {
			return true
		}
	}
	return false
}

// formatLocation returns the name in an encoded location below the present path of its parent, or "" for a tombstone.
func (r *resolver) formatLocation(value []byte) string {
	location, err := claim.DecodeLocation(value)
	if err != nil {
		return ""
	}
	parentPath, _ := r.view.GetPath(location.Parent)
	return slashpath.Join(parentPath, location.Name[:min(len(location.Name), fold.MaxListedNameSize)])
}
