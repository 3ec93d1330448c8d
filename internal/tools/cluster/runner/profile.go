package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/pprof/profile"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// saveCPUProfile profiles the peers for the schedule's duration. A peer that is killed meanwhile is left out.
func (r *runner) saveCPUProfile(ctx context.Context, start time.Time) {
	if r.options.ProfileDirectory == "" || timing.SleepUntil(ctx, start) != nil {
		return
	}
	duration := max(time.Second, time.Duration(r.schedule.DurationMS)*time.Millisecond)
	r.saveProfile(ctx, "cpu.pprof", fmt.Sprintf("profile?seconds=%d", duration/time.Second), duration)
}

// saveProfile merges the responses of all running peers to one pprof route, which takes duration to
// answer. A failure is only logged, so that the run still yields its history.
func (r *runner) saveProfile(ctx context.Context, fileName, route string, duration time.Duration) {
	if r.options.ProfileDirectory == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, duration+DefaultTimeout)
	defer cancel()
	profiles := make([]*profile.Profile, len(r.localDrivers))
	errs := make([]error, len(r.localDrivers))
	var downloads sync.WaitGroup
	for index, driver := range r.localDrivers {
		if driver.getActiveSession() != nil {
			downloads.Go(func() { profiles[index], errs[index] = driver.downloadProfile(ctx, route) })
		}
	}
	downloads.Wait()
	profiles = slices.DeleteFunc(profiles, func(p *profile.Profile) bool { return p == nil })
	if err := writeMergedProfile(filepath.Join(r.options.ProfileDirectory, fileName), profiles); err != nil {
		r.logger.Warn("no profile", "file", fileName, "error", errors.Join(err, errs[0]))
		return
	}
	r.logger.Info("saved profile", "file", fileName, "peer_count", len(profiles))
}

func (d *peerDriver) downloadProfile(ctx context.Context, route string) (*profile.Profile, error) {
	data, err := d.GetRoute(ctx, "/debug/pprof/"+route)
	if err != nil {
		return nil, err
	}
	return profile.ParseData(data)
}

func writeMergedProfile(path string, profiles []*profile.Profile) error {
	merged, err := profile.Merge(profiles)
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	if err := merged.Write(&encoded); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o644)
}
