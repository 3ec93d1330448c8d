package folder

import (
	"context"
	"errors"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/unit"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/watch"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// getCachePath returns the directory in which the folder caches what the members of its bundles were when last read.
func (f *Folder) getCachePath() string {
	return filepath.Join(f.peer.Directory(), stateDirectoryName, f.ID+".cache")
}

func (s *session) newUnitHandler() *unit.Handler {
	s.bundles = bundleview.New(s.peer.Namespace(), s.peer.Content(), s.peer.Retention())
	return unit.NewHandler(unit.Options{
		Project: s.Project, Store: s.peer.Content(), Bundles: s.bundles, CacheDirectory: s.getCachePath(),
		GetAvailability: s.project.getAvailability, RequestTrees: s.project.newTreeRequester(),
		GetPatterns: func() bundle.Patterns { return *s.patterns.Load() },
		GetRules:    func() *ignore.Rules { return s.engine.GetRules() }, GetRemovalAge: s.manager.options.GetRemovalAge,
	})
}

// startVerifier returns a running verifier that reports each change as an event of the watcher.
func (s *session) startVerifier(ctx context.Context, units *unit.Handler) (verifier *unit.Verifier, stop func()) {
	verifier = units.NewVerifier(unit.VerifierOptions{
		OpenRoot: func() (localfs.Directory, error) { return s.manager.options.OpenRoot(s.LocalPath) },
		Chunker:  s.project.chunker,
		ReportChange: func(changed unit.UnreadLeaf) {
			s.watcher.AddEvent(watch.Event{Directory: changed.WatchLabel, Name: path.Base(changed.LocalPath), IsWrite: true})
		},
	})
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { verifier.Run(ctx) })
	return verifier, func() {
		cancel()
		running.Wait()
	}
}

func (p *peerProject) getAvailability(version state.Version) (unit.Availability, error) {
	if hasClaim, err := p.HasClaim(version); err != nil || (!hasClaim && p.IsReconciled()) {
		return unit.AvailabilityLost, err
	}
	isHidden, hiddenErr := p.IsHidden(version)
	if isErased, err := p.IsErased(version); isHidden || isErased || hiddenErr != nil || err != nil {
		return unit.AvailabilityErased, errors.Join(hiddenErr, err)
	}
	return unit.AvailabilityFetchable, nil
}

// newTreeRequester returns a value for unit.Options.RequestTrees. Its caller repeats the request until all trees have
// arrived, so it may drop some, and ignores errors.
func (p *peerProject) newTreeRequester() func(roots []tree.Root) {
	const maxRequestCount, requestTimeout = 256, time.Minute
	var isRequested sync.Map
	return func(roots []tree.Root) {
		for _, root := range roots[:min(len(roots), maxRequestCount)] {
			if _, isRunning := isRequested.LoadOrStore(root, nil); isRunning {
				continue
			}
			p.group.Go(func() {
				defer isRequested.Delete(root)
				ctx, cancel := context.WithTimeout(p.group.Context(), requestTimeout)
				defer cancel()
				_ = p.peer.Replication().FetchTree(ctx, p.id, root)
			})
		}
	}
}

// loadPatterns precedes each step, and starts a scan if the project's patterns for bundles have changed.
func (s *session) loadPatterns(ctx context.Context) error {
	patterns, err := s.bundles.GetPatterns(ctx, s.Project)
	if err != nil {
		return err
	}
	if previous := s.patterns.Swap(&patterns); previous != nil && !previous.Equal(patterns) {
		s.engine.RequestScan()
	}
	return nil
}

// checkOutsideBundles refuses a remote directory that is, or would become, a bundle or a part of one. The folder
// would sync its members one by one.
func (f *Folder) checkOutsideBundles(ctx context.Context) error {
	patterns, err := bundleview.New(f.peer.Namespace(), f.peer.Content(), f.peer.Retention()).GetPatterns(ctx, f.Project)
	if err != nil && !errors.Is(err, errcode.CatchingUp) {
		return err
	}
	isInBundle, err := f.peer.Namespace().IsInBundle(f.Project, f.RemotePath)
	if f.RemotePath != "" && (isInBundle || slices.ContainsFunc(strings.Split(f.RemotePath, "/"), patterns.MatchName)) {
		return errcode.Conflict.Errorf("remote path %.200q is a bundle or a part of one, which syncs only as a whole; add a directory that contains the bundle", f.RemotePath)
	}
	return err
}
