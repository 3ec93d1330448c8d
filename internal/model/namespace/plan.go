package namespace

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

const (
	// maxOperationsSize leaves room in a claim for its header, its signature and an early-write token.
	maxOperationsSize = claim.MaxSize - 1024
	// maxOperationCount bounds the time for which a claim occupies the commit loop of each subscriber, to tens of milliseconds.
	maxOperationCount = 2048
	// maxSupersededCount lets the two operations of a file move or delete fit in a claim.
	maxSupersededCount = 10_000
)

// plan collects the operations of a command and commits a claim whenever the next ones do not fit.
// Its snapshot does not show them. A step that can be refused makes its checks before it adds one.
type plan struct {
	*resolver
	commandOptions
	// commitBody saves one claim.
	commitBody func(claim.Body) (*claim.Claim, error)
	// allowsAbsentContent is set once runFetchingCommand has reached the holders of the content that this peer lacks.
	allowsAbsentContent bool

	body     claim.Body
	bodySize int
	// isAssigned has the registers of body. The fold would ignore a second operation on one, which two
	// batch items with one base produce; in separate claims they are concurrent, and both survive.
	isAssigned map[registerID]bool
	// excess has tombstones for the heads that the operations in body have no room to supersede.
	excess []claim.Operation
	// unsignedEntries are the results whose version is in body.
	unsignedEntries []*Entry
	// newDirectories maps the paths of the directories that the plan creates to their permanodes.
	newDirectories map[string]blob.Ref
	// unmergedPermanodes are the files to which the plan gives versions that merge.
	unmergedPermanodes []blob.Ref

	// greatestTimestamp is that of the claims committed so far.
	greatestTimestamp int64

	summary Summary
	// err is the first commit error. No claim follows it.
	err error
}

type registerID struct {
	permanode blob.Ref
	key       claim.Key
}

type commandOptions struct {
	isCatchingUp bool
	lockPolicy   lockPolicy
	// confirmsUnchanged is BatchOptions.ConfirmUnchanged.
	confirmsUnchanged bool
	// timestamp is the write time of each claim, and its rank unless one of its operations needs a greater one.
	timestamp int64
	// folderMark is PublishOptions.FolderMark.
	folderMark []byte
	// pendingContent is stored with the first claim.
	pendingContent []store.Record
}

// runCommand plans and commits a command on a ready project while it holds the subtrees at paths.
func (n *Namespace) runCommand(ctx context.Context, project claim.ProjectID, paths []string, build func(*plan) error) (Summary, error) {
	return n.runLocked(ctx, project, paths, commandOptions{timestamp: n.options.Now().UnixNano()}, build)
}

// runLocked locks, for each path, the first directory that the command would have to create, or the
// path itself. Concurrent commands therefore create a missing parent once, and then run in parallel.
func (n *Namespace) runLocked(ctx context.Context, project claim.ProjectID, paths []string, options commandOptions, build func(*plan) error) (summary Summary, err error) {
	nextLock := n.locks.enqueueLock(project, paths, nil)
	// Locks on one parent are granted one commit at a time, so a command leaves the parent to another that
	// already waits for it. It does so only once, because the other may not create the parent.
	for fallbackPaths := paths; nextLock != nil && err == nil; fallbackPaths = nil {
		lock := nextLock
		if nextLock, err = nil, n.locks.waitForLock(ctx, project, lock); err != nil {
			break
		}
		err = n.readSnapshot(project, func(r *resolver) (err error) {
			defer func() { n.locks.releaseLock(project, lock) }()
			scopes := make([]string, len(paths))
			for index, path := range paths {
				scopes[index] = r.findFirstAbsent(path)
			}
			if scopes = slices.Compact(scopes); lock.coversPaths(scopes) {
				lock = n.locks.narrowLock(project, lock, scopes)
				summary, err = n.runPlan(ctx, r, options, build)
			} else {
				nextLock = n.locks.enqueueLock(project, scopes, fallbackPaths)
			}
			return err
		})
	}
	if nextLock != nil {
		n.locks.releaseLock(project, nextLock)
	}
	return summary, err
}

func (n *Namespace) runPlan(ctx context.Context, r *resolver, options commandOptions, build func(*plan) error) (Summary, error) {
	p := &plan{resolver: r, commandOptions: options, isAssigned: map[registerID]bool{}, newDirectories: map[string]blob.Ref{}, greatestTimestamp: math.MinInt64}
	p.body = claim.Body{Project: r.project, Timestamp: options.timestamp}
	p.commitBody = func(body claim.Body) (*claim.Claim, error) {
		if options.isCatchingUp {
			n.markCatchUpWrite(&body)
		}
		if options.folderMark != nil {
			body.Operations = append(body.Operations, newOperation(body.Operations[len(body.Operations)-1].Permanode, keyFolderMark, options.folderMark, nil))
		}
		content := p.pendingContent
		p.pendingContent = nil
		return n.options.Committer.CommitWithContent(ctx, body, content)
	}
	if err := build(p); err != nil {
		return p.summary, cmp.Or(p.err, err)
	}
	p.commitClaim()
	return p.summary, p.err
}

func (p *plan) commitClaim() {
	body, entries, excess := p.body, p.unsignedEntries, p.excess
	p.body, p.bodySize, p.unsignedEntries, p.excess = claim.Body{Project: p.project, Timestamp: p.timestamp}, 0, nil, nil
	clear(p.isAssigned)
	if p.err = cmp.Or(p.err, p.view.Err()); p.err != nil || len(body.Operations) == 0 {
		return
	}
	signed, err := p.commitBody(body)
	if p.err = err; err != nil {
		return
	}
	p.summary.Claim, p.greatestTimestamp = signed.Ref, max(p.greatestTimestamp, signed.Timestamp)
	for _, entry := range entries {
		entry.Claim, entry.Author, entry.Timestamp = signed.Ref, signed.Author, signed.Timestamp
	}
	for _, operation := range excess {
		p.appendOperations(operation)
		p.commitClaim()
	}
}

// addOperations adds operations to one claim.
func (p *plan) addOperations(operations ...claim.Operation) {
	for index := range operations {
		p.applyLockRules(&operations[index])
	}
	p.appendOperations(operations...)
}

// appendOperations is addOperations for a new permanode, which has no lock.
func (p *plan) appendOperations(operations ...claim.Operation) {
	var excess []claim.Operation
	size, isRepeated := 0, false
	for index := range operations {
		operation := &operations[index]
		if refs := operation.Supersedes; len(refs) > maxSupersededCount {
			operation.Supersedes = refs[:maxSupersededCount]
			excess = append(excess, claim.Operation{Permanode: operation.Permanode, Key: operation.Key, Supersedes: refs[maxSupersededCount:]})
		}
		size += claim.EstimateSize(*operation)
		isRepeated = isRepeated || p.isAssigned[registerID{permanode: operation.Permanode, key: operation.Key}]
	}
	isFull := p.bodySize+size > maxOperationsSize || len(p.body.Operations)+len(operations) > maxOperationCount
	if isRepeated || isFull {
		p.commitClaim()
	}
	for _, operation := range operations {
		p.isAssigned[registerID{permanode: operation.Permanode, key: operation.Key}] = true
	}
	p.body.Operations = append(p.body.Operations, operations...)
	p.bodySize += size
	p.excess = append(p.excess, excess...)
}

// exceedTimestamp gives the claim of the last added operation a timestamp above the given one.
func (p *plan) exceedTimestamp(timestamp int64) {
	p.body.RaiseTimestamp(min(timestamp, math.MaxInt64-1) + 1)
}

// exceedHeads orders the claim of the last added operation after heads, in histories and by rank.
func (p *plan) exceedHeads(heads ...fold.Head) {
	for index := range heads {
		p.exceedTimestamp(max(heads[index].Timestamp, heads[index].Rank.Timestamp))
	}
}

// newOperation returns an operation that supersedes heads.
func newOperation(permanode blob.Ref, key claim.Key, value []byte, heads []fold.Head) claim.Operation {
	return claim.Operation{Permanode: permanode, Key: key, Value: value, Supersedes: fold.ListClaims(heads...)}
}

// replaceHeads returns an operation that supersedes all heads of a register.
func (r *resolver) replaceHeads(permanode blob.Ref, key claim.Key, value []byte) claim.Operation {
	return newOperation(permanode, key, value, r.view.ListHeads(permanode, key))
}

// clearRegisters adds, to one claim, a tombstone for each of the registers that has a head.
func (p *plan) clearRegisters(permanode blob.Ref, keys ...claim.Key) {
	var operations []claim.Operation
	for _, key := range keys {
		if operation := p.replaceHeads(permanode, key, nil); len(operation.Supersedes) > 0 {
			operations = append(operations, operation)
		}
	}
	p.addOperations(operations...)
}

// trackVersion returns the entry of a version that the last added operation writes. Its claim is set
// when that is committed.
func (p *plan) trackVersion(entry Entry, value []byte) *Entry {
	entry.setVersion(&fold.Head{Value: value})
	entry.VersionOwner = entry.Permanode
	p.unsignedEntries = append(p.unsignedEntries, &entry)
	return &entry
}

// setPath lists the entry under the real name at path.
func (e *Entry) setPath(path string) {
	_, e.Name = slashpath.Split(path)
	e.Path, e.RealName, e.IsConflict, e.IsDeleted = path, e.Name, false, false
}

// convertTime is UnixNano, except that it saturates before the year 1678 and after 2262.
func convertTime(value time.Time) int64 { return int64(value.Sub(time.Unix(0, 0))) }
