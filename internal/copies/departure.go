package copies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/tree"
)

const (
	// A version that is still in transit gets maxRetryCount more queries, retryDelay apart.
	maxRetryCount    = 3
	retryDelay       = 100 * time.Millisecond
	maxListedReasons = 8
)

// leavingMark names content that this device must not confirm to others. A tree is added to roots
// before any device is asked about it.
type leavingMark struct {
	project claim.ProjectID
	// roots is nil for the whole project, including its claims.
	roots *rootSet
	// previous is the mark of an earlier departure whose outcome is unknown until the next start.
	previous *leavingMark
}

func (m *leavingMark) coversTree(project claim.ProjectID, root tree.Root) (bool, error) {
	for ; m != nil; m = m.previous {
		if m.project != project {
			continue
		}
		if m.roots == nil {
			return true, nil
		}
		if isCovered, err := m.roots.containsRoot(root); isCovered || err != nil {
			return true, err
		}
	}
	return false, nil
}

// candidate is a version that a departure may give up.
type candidate struct {
	version
	// includesAbsent selects the tree even if this device holds nothing of it.
	includesAbsent bool
}

// departure is one attempt to give content up. Its steps are:
//
//  1. Set the leaving mark, so that this device confirms the content to nobody.
//  2. Have MinCopies other devices verify copies that are not leaving.
//  3. Write durable eviction marks, for exactly the confirmed trees.
//  4. Clear the leaving mark, after a failure too.
//
// Of any devices that evict one tree, consider the last to do step 1. Its MinCopies confirmations
// come from devices that had not done step 1 by then, so none of them is among those that evict.
//
// The leaving mark is in memory only. A crash ends the attempt, and recovery replays any eviction
// mark before the device answers a query, so a durable leaving mark would only ever be cleared.
type departure struct {
	service *Service
	project claim.ProjectID
	// keepers is nil until the first query, which follows the wait for the catalog.
	keepers *survey
	// candidates holds the added versions until confirmCandidates.
	candidates []candidate
	// roots holds the trees to evict, and cachedRoots the stored trees that were evicted before.
	roots, cachedRoots *rootSet
	// claims holds the refs of the claims that a drop has added.
	claims *rootSet
	// isOutcomeUnknown is set if roots must outlast the departure, as part of markAfterwards.
	isOutcomeUnknown bool
	// markAfterwards is the leaving mark that clearLeavingMark installs.
	markAfterwards *leavingMark
}

// startDeparture needs departureLock.
func (s *Service) startDeparture(project claim.ProjectID) (*departure, error) {
	if err := s.deleteRootSetsOnce(); err != nil {
		return nil, err
	}
	return &departure{
		service: s, project: project, markAfterwards: s.leaving.Load(),
		roots: s.newRootSet(), cachedRoots: s.newRootSet(), claims: s.newRootSet(),
	}, nil
}

func (d *departure) markLeaving(roots *rootSet) {
	d.service.leaving.Store(&leavingMark{project: d.project, roots: roots, previous: d.markAfterwards})
}

func (d *departure) clearLeavingMark() { d.service.leaving.Store(d.markAfterwards) }

func (d *departure) deleteSets() error {
	err := errors.Join(d.cachedRoots.deleteRows(), d.claims.deleteRows())
	if d.isOutcomeUnknown {
		return err
	}
	return errors.Join(err, d.roots.deleteRows())
}

// addCandidate confirms the candidates whenever they fill a query. An empty tree stands for its claim.
func (d *departure) addCandidate(ctx context.Context, item candidate) error {
	if d.candidates = append(d.candidates, item); len(d.candidates) < maxQueryVersions {
		return nil
	}
	return d.confirmCandidates(ctx)
}

// confirmCandidates is step 2. The index lookups come first, so a refusal rarely waits for a verification.
func (d *departure) confirmCandidates(ctx context.Context) error {
	versions, err := d.selectVersions()
	d.candidates = d.candidates[:0]
	if d.keepers == nil {
		d.keepers = d.service.newSurvey(d.project)
	}
	for _, kind := range []queryKind{queryStored, queryVerified} {
		if len(versions) > 0 && err == nil {
			err = d.confirmBatch(ctx, query{kind: kind, project: d.project, versions: versions})
		}
	}
	return err
}

// selectVersions adds the candidates to the departure's sets, and returns those that need a confirmation:
// the claims, and one version of each new, retained tree.
func (d *departure) selectVersions() ([]version, error) {
	slices.SortStableFunc(d.candidates, func(left, right candidate) int { return left.root.Ref.Compare(right.root.Ref) })
	roots := make([]tree.Root, len(d.candidates))
	for index, item := range d.candidates {
		roots[index] = item.root
	}
	isEvicted, evictedErr := d.service.options.Content.FindEvicted(d.project, roots)
	located, err := d.service.options.Store.LocateBlobs(tree.ListRefs(roots))
	if err := errors.Join(err, evictedErr); err != nil {
		return nil, err
	}
	var claims, retained, cached []version
	for index, item := range d.candidates {
		switch isPresent := located[index].IsPresent(); {
		case item.root.Size == 0:
			claims = append(claims, item.version)
		case !isEvicted[item.root] && (isPresent || item.includesAbsent):
			retained = append(retained, item.version)
		case isPresent:
			cached = append(cached, item.version)
		}
	}
	// A cached copy may have become the last one since its eviction.
	cached, cachedErr := d.cachedRoots.addVersions(cached)
	added, err := d.roots.addVersions(retained)
	return slices.Concat(added, cached, claims), errors.Join(err, cachedErr)
}

func (d *departure) confirmBatch(ctx context.Context, q query) error {
	keepers, minCopies := d.keepers, d.service.options.MinCopies
	for retryCount := 0; ; retryCount++ {
		keepers.hasMissingVerdict = false
		counts := make([]int, len(q.versions))
		if err := keepers.addCopies(ctx, q, counts, minCopies); err != nil {
			return err
		}
		lowestCount := slices.Min(counts)
		if lowestCount >= minCopies {
			return nil
		}
		mayBeInTransit := q.kind == queryStored && keepers.hasMissingVerdict && len(keepers.listUsableKeepers()) >= minCopies
		if !mayBeInTransit || retryCount == maxRetryCount {
			return errcode.Conflict.Errorf("nothing was removed: min_copies is %d, but the number of other devices that confirmed %s is %d: %s",
				minCopies, d.describeVersion(q.versions[slices.Index(counts, lowestCount)]), lowestCount, keepers.describeReasons())
		}
		time.Sleep(retryDelay)
	}
}

// describeVersion names the file of a version, or else its claim.
func (d *departure) describeVersion(item version) string {
	if source, err := d.service.options.Replica.ReadClaim(item.claim); err == nil {
		for _, reference := range source.ListReferences() {
			if reference.Root != item.root {
				continue
			}
			if path, _, err := d.service.options.Fold.GetPath(d.project, reference.Permanode); err == nil && path != "" {
				return strconv.Quote(d.service.getProjectName(d.project) + "/" + path)
			}
		}
	}
	return "claim " + item.claim.String()
}

func (v *survey) describeReasons() string {
	var reasons []string
	for _, keeper := range v.keepers {
		if keeper.reason != "" && len(reasons) < maxListedReasons {
			reasons = append(reasons, fmt.Sprintf("%q %s", v.service.getDeviceName(keeper.id), keeper.reason))
		}
	}
	if len(v.keepers) < v.service.options.MinCopies {
		reasons = append(reasons, "too few other devices keep the project")
	}
	return strings.Join(reasons, "; ")
}

// evictTrees is step 3.
func (d *departure) evictTrees(ctx context.Context) error {
	err := d.roots.visitPages(func(roots []tree.Root) error {
		return d.service.options.Content.EvictTrees(ctx, d.project, roots)
	})
	if err != nil {
		// A mark whose fsync failed can still take effect in the next recovery.
		d.isOutcomeUnknown = true
		d.markAfterwards = &leavingMark{project: d.project, roots: d.roots, previous: d.markAfterwards}
	}
	return err
}
