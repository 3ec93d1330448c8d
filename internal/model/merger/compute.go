package merger

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/mergegraph"
	"github.com/permanode-mesh/pmesh/internal/model/textmerge"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// fetchTimeout ends the fetches of a computation when none has finished for that long.
	fetchTimeout  = 10 * time.Second
	maxFetchCount = 64
	// A merge that lacks the content of more than maxOmittedCount versions is computed only if those are at most half.
	// While transfers stall, each device would otherwise record the few versions that it has.
	maxOmittedCount = 8
)

var (
	errNotText       = errors.New("a version is not a regular file of at most 16 MiB")
	errMostlyMissing = errors.New("the content of most versions has not arrived")
	errNoContent     = errors.New("a version is purged, or belongs to another file")
)

// computation merges versions of one file. It implements mergegraph.Contents.
type computation struct {
	*Service
	ctx context.Context
	id  fileID
	// mayFetch allows fetching content that this device would otherwise fetch only for a read.
	mayFetch bool

	name   string
	format textmerge.Format
	graph  *mergegraph.Graph
	// missing has the versions that the last merge could not read.
	missing []fold.Head
}

func (c *computation) loadGraph(view *fold.View) {
	c.name, c.graph = view.GetChild(c.id.permanode).Name, mergegraph.Load(view, c.id.permanode)
	c.format = textmerge.GetFormat(c.name)
	c.graph.AddForeignClaims(func(claimRef blob.Ref) bool {
		stored, err := c.options.Namespace.ReadClaim(claimRef)
		return err == nil && !slices.ContainsFunc(stored.ListReferences(), func(reference claim.Reference) bool { return reference.Permanode == c.id.permanode })
	})
}

func (s *Service) readContent(project claim.ProjectID, value claim.Content) ([]byte, error) {
	if !isMergeableContent(value) {
		return nil, errNotText
	}
	reader, err := s.options.Content.OpenTree(project, value.Root)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data := make([]byte, value.Root.Size)
	_, err = io.ReadFull(reader, data)
	return data, err
}

func (c *computation) ReadVersion(version fold.Head) ([]byte, error) {
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	if version.Value == nil {
		return nil, errNoContent
	}
	data, err := c.readContent(c.id.project, version.Content())
	if err != nil && !errors.Is(err, errNotText) {
		c.missing = append(c.missing, version)
	}
	return data, err
}

func (c *computation) MergeTexts(base, first, second []byte) ([]byte, error) {
	return textmerge.Merge(c.format, base, first, second)
}

// mergeVersions merges with the content that is here, fetches what that lacked, and repeats while anything arrives.
func (c *computation) mergeVersions(versions []fold.Head) mergegraph.Result {
	isRequested := map[tree.Root]bool{}
	c.fetchVersions(versions, isRequested)
	c.missing = slices.DeleteFunc(slices.Clone(versions), func(version fold.Head) bool { return c.isComplete(c.id.project, version.Content().Root) })
	if len(c.missing) > max(maxOmittedCount, len(versions)/2) {
		return mergegraph.Result{Err: errMostlyMissing}
	}
	for {
		c.missing = nil
		c.computeMutex.Lock()
		result := c.graph.Merge(fold.ListClaims(versions...), c)
		c.computeMutex.Unlock()
		if result.Err == nil || !c.fetchVersions(c.missing, isRequested) {
			return result
		}
	}
}

// fetchVersions fetches the versions that are not in isRequested, adds them to it, and reports whether one is now complete.
func (c *computation) fetchVersions(versions []fold.Head, isRequested map[tree.Root]bool) bool {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	timer := time.AfterFunc(fetchTimeout, cancel)
	defer timer.Stop()
	var fetches errgroup.Group
	fetches.SetLimit(maxFetchCount)
	var roots []tree.Root
	for _, version := range versions {
		root := version.Content().Root
		if isRequested[root] || !isMergeableContent(version.Content()) {
			continue
		}
		if isRequested[root], roots = true, append(roots, root); c.isComplete(c.id.project, root) || !c.isFetchable(version) {
			continue
		}
		fetches.Go(func() error {
			if c.waitForVersion(ctx, version, len(versions) > maxFetchCount) == nil {
				timer.Reset(fetchTimeout)
			}
			return nil
		})
	}
	_ = fetches.Wait() // A version that does not arrive is left out of the merge.
	return slices.ContainsFunc(roots, func(root tree.Root) bool { return c.isComplete(c.id.project, root) })
}

// waitForVersion fetches a version like a read. Among many, it only waits for one that this device fetches
// anyway, because each read that stalls dials more devices.
func (c *computation) waitForVersion(ctx context.Context, version fold.Head, isAmongMany bool) error {
	project, root := c.id.project, version.Content().Root
	if isFetched, _ := c.options.Retention.IsFetchedInBackground(project, version.Claim, root); isFetched && isAmongMany {
		return timing.PollUntil(ctx, minEventInterval, debounceInterval, func() bool { return c.isComplete(project, root) })
	}
	return c.options.Engine.FetchTree(ctx, project, root)
}

// isComplete is false after an index error, which the next read reports.
func (s *Service) isComplete(project claim.ProjectID, root tree.Root) bool {
	isComplete, err := s.options.Content.IsComplete(project, root)
	return isComplete && err == nil
}

// isFetchable is false for an evicted version, so a merge does not undo an eviction.
func (c *computation) isFetchable(version fold.Head) bool {
	isExcluded := c.options.Retention.IsOnDemand
	if c.mayFetch {
		isExcluded = c.options.Retention.IsEvicted
	}
	result, err := isExcluded(c.id.project, version.Claim, version.Content().Root)
	return !result && err == nil
}

// attempt finds out whether the heads of a file merge and, in this device's turn, records the result.
type attempt struct {
	computation
	isOwnTurn bool

	// digest identifies the versions that run has examined. It is zero if there were fewer than two.
	digest blob.Ref
	// isMergeable reports that a record would change the listing, and isIncomplete that a claim or content was missing.
	isMergeable, isIncomplete bool
	// metadataMerge, if set, precedes a merge of the texts.
	metadataMerge *metadataMerge
}

func (a *attempt) run() error {
	project, permanode := a.id.project, a.id.permanode
	if err := a.options.Engine.WaitUntilReady(a.ctx, project); err != nil {
		return err
	}
	if a.options.Catalog.GetRole(a.options.Self, project) != catalog.RoleWrite {
		return nil
	}
	heads, err := a.loadHeads()
	if err != nil || !a.isWorthMerging(heads) {
		return err
	}
	if a.metadataMerge != nil {
		return a.recordMetadataMerge()
	}
	subscription, _ := a.options.Catalog.GetProject(project)
	a.mayFetch = a.mayFetch || subscription.IsHosted || slices.ContainsFunc(heads, func(head fold.Head) bool { return head.Author == a.options.Self })
	result := a.mergeVersions(heads)
	a.isIncomplete = result.Err != nil && (len(a.missing) > 0 || !a.graph.HasAncestry(heads))
	if result.Err != nil && a.ctx.Err() == nil {
		a.options.Logger.Info("versions of a file do not merge", "project", project, "name", a.name, "reason", result.Err)
	}
	if !result.IsNew || a.ctx.Err() != nil {
		return a.ctx.Err()
	}
	err = a.options.Fold.Read(project, func(view *fold.View) error {
		a.isMergeable = view.WouldApplyMerge(permanode, result.Inputs) || computeDigest(view.ListVersions(permanode)) != a.digest
		return nil
	})
	if err != nil || !a.isMergeable || !a.isOwnTurn {
		return err
	}
	return a.options.Namespace.RecordMerge(a.ctx, project, permanode, result.Inputs, result.Data, a.graph.IsExecutable(result.Inputs))
}

func (a *attempt) loadHeads() (heads []fold.Head, err error) {
	err = a.options.Fold.Read(a.id.project, func(view *fold.View) error {
		selector := a.newSelector(view)
		if versions := selector.listCandidateVersions(a.id.permanode); len(versions) > 1 {
			a.digest, heads = computeDigest(versions), view.ListHeads(a.id.permanode, claim.KeyContent)
			a.metadataMerge = selector.findMetadataMerge(a.id.permanode)
			a.loadGraph(view)
		}
		return nil
	})
	return heads, err
}

// isWorthMerging is false for equal contents, on a revoked device, and for a conflict that consists of claims
// of format version 1. Members may have left that open on purpose, and such claims do not name all their ancestors.
func (a *attempt) isWorthMerging(heads []fold.Head) bool {
	return a.options.Catalog.IsMember(a.options.Self) &&
		slices.ContainsFunc(heads, func(head fold.Head) bool { return head.Content().Root != heads[0].Content().Root }) &&
		slices.ContainsFunc(heads, func(head fold.Head) bool {
			stored, err := a.options.Namespace.ReadClaim(head.Claim)
			return err == nil && !stored.IsVersion1
		})
}
