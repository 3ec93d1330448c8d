package retention

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/completeness/completenesstest"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// fixture is a policy and a collector on a real store, without other devices.
type fixture struct {
	*completenesstest.Fixture
	policy      *Policy
	versionSets *versionSetFactory
}

func newFixture(t testing.TB, chunkSize int) *fixture {
	f := &fixture{}
	f.Fixture = completenesstest.New(t, chunkSize, func(packs *store.Store) completeness.Policy {
		f.policy = NewPolicy(PolicyOptions{Store: packs, GetMode: func(claim.ProjectID) catalog.Mode { return catalog.ModeKeep }})
		f.versionSets = newVersionSetFactory(packs.Index())
		return f.policy
	})
	return f
}

func (f *fixture) newCollector(afterMarking func()) *collector {
	return &collector{tracker: f.Tracker, store: f.Store, policy: f.policy, afterMarking: afterMarking, newCountFunction: func(claim.ProjectID) countFunction {
		return func(_ context.Context, versions []copies.Version, target int) ([]int, error) {
			return slices.Repeat([]int{target}, len(versions)), nil
		}
	}}
}

// listVersions returns all versions of a project that have one of roots.
func (f *fixture) listVersions(project claim.ProjectID, roots ...tree.Root) (versions []completeness.Version) {
	_, err := f.ScanClaims(f.T.Context(), project, func(source *claim.Claim) error {
		return visitReferences(source, func(item fileVersion) error {
			if slices.Contains(roots, item.Root) {
				versions = append(versions, item.Version)
			}
			return nil
		})
	})
	testutil.RequireNoError(f.T, err)
	return versions
}

func (f *fixture) recordVersions(effect action, project claim.ProjectID, versions []completeness.Version) {
	decision := record{action: effect, project: project}
	for _, version := range versions {
		decision.versions = append(decision.versions, newVersionKey(version))
	}
	testutil.RequireNoError(f.T, f.policy.writeRecord(f.T.Context(), decision))
}

func (f *fixture) evictTrees(project claim.ProjectID, roots ...tree.Root) {
	f.recordVersions(actionEvict, project, f.listVersions(project, roots...))
}

// freeWithCallback frees versions, and calls afterMarking once between the marking and the removals.
func (f *fixture) freeWithCallback(ctx context.Context, afterMarking func(), project claim.ProjectID, versions []completeness.Version) error {
	confirmed, err := f.versionSets.newSet()
	_, addErr := confirmed.addVersions(versions...)
	return errors.Join(err, addErr, f.newCollector(afterMarking).freeVersions(ctx, project, confirmed))
}

func (f *fixture) evictAndRemove(project claim.ProjectID, roots ...tree.Root) {
	f.T.Helper()
	f.evictTrees(project, roots...)
	testutil.RequireNoError(f.T, f.freeWithCallback(f.T.Context(), nil, project, f.listVersions(project, roots...)))
}

// reclaimWithCallback frees the unclaimed blobs, and calls afterMarking once between the marking and the sweep.
func (f *fixture) reclaimWithCallback(afterMarking func()) (freedBytes int64) {
	f.T.Helper()
	err := f.newCollector(sync.OnceFunc(afterMarking)).freeUnclaimed(f.T.Context(), func(context.Context) error { return nil })
	report, compactErr := f.Store.Compact(context.Background())
	testutil.RequireNoError(f.T, errors.Join(err, compactErr, f.ReindexProjects(f.T.Context())))
	return report.FreedBytes
}

func (f *fixture) reclaimSpace() int64 {
	f.T.Helper()
	return f.reclaimWithCallback(func() {})
}

func (f *fixture) abortWrite(data []byte) {
	writer := f.NewWriter(f.Project)
	defer writer.Close()
	_, err := writer.WriteFile(f.T.Context(), bytes.NewReader(data))
	testutil.RequireNoError(f.T, errors.Join(err, writer.Flush(f.T.Context())))
}
