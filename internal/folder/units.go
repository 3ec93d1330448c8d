package folder

import (
	"context"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/bundle"
	"github.com/permanode-mesh/pmesh/internal/bundleview"
	"github.com/permanode-mesh/pmesh/internal/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/folder/unit"
)

// getCachePath returns the directory in which the folder caches what the members of its bundles were when last read.
func (f *Folder) getCachePath() string {
	return filepath.Join(f.peer.Directory(), stateDirectoryName, f.ID+".cache")
}

func (s *session) newUnitHandler() *unit.Handler {
	s.bundles = bundleview.New(s.peer.Namespace(), s.peer.Content(), s.peer.Retention())
	return unit.NewHandler(unit.Options{
		Project: s.Project, Store: s.peer.Content(), Bundles: s.bundles, CacheDirectory: s.getCachePath(),
		GetPatterns: func() bundle.Patterns { return *s.patterns.Load() },
		GetRules:    func() *ignore.Rules { return s.engine.GetRules() },
	})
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
