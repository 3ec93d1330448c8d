package folder

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// staleSaveLifetime is how long the status reports a stale save, unless the replaced version is restored.
	staleSaveLifetime = 24 * time.Hour
	maxStaleSaveCount = 100
)

// StaleSave is a save that may have removed changes by accident: this device's of other devices' changes, or the reverse.
type StaleSave struct {
	claim.StaleSave
	// Path is relative to the project's root.
	Path      string
	Time      time.Time
	permanode blob.Ref
}

// publishChanges marks the stale saves among changes, publishes all, and remembers those for the status.
func (f *Folder) publishChanges(ctx context.Context, changes []namespace.Change, options namespace.PublishOptions) ([]namespace.ChangeResult, error) {
	err := f.peer.Fold().Read(f.Project, func(view *fold.View) error {
		for index := range changes {
			if change := &changes[index]; change.Kind == namespace.ChangePut && !change.Base.IsNone {
				change.StaleSave = cmp.Or(f.peer.Merger().DetectStaleSave(f.Project, view, change.Base, change.Content), change.StaleSave)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	results, err := f.peer.Namespace().PublishChanges(ctx, f.Project, changes, options)
	for index := range changes {
		if save := changes[index].StaleSave; save != nil && err == nil && results[index].Err == nil {
			f.addStaleSave(changes[index].Base.Permanode, *save)
		}
	}
	return results, err
}

func (f *Folder) addStaleSave(permanode blob.Ref, save claim.StaleSave) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.staleSaves = append(f.staleSaves[max(0, len(f.staleSaves)+1-maxStaleSaveCount):], StaleSave{StaleSave: save, Time: time.Now(), permanode: permanode})
}

// ListStaleSaves returns the recent stale saves of listed files whose replaced version has not been restored, oldest first.
func (f *Folder) ListStaleSaves() (saves []StaleSave) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.staleSaves) == 0 {
		return nil
	}
	err := f.peer.Fold().Read(f.Project, func(view *fold.View) error {
		for _, save := range f.staleSaves {
			var isListed bool
			if save.Path, isListed = view.GetPath(save.permanode); isListed && time.Since(save.Time) < staleSaveLifetime && !isRestored(view, save) {
				saves = append(saves, save)
			}
		}
		return nil
	})
	if err == nil {
		f.staleSaves = slices.Clone(saves)
	}
	return saves
}

// isRestored reports whether a version after the replaced one has its bytes.
func isRestored(view *fold.View, save StaleSave) bool {
	replaced, _ := view.GetVersion(save.permanode, save.Replaced)
	for version := range view.ScanHistory(save.permanode, claim.KeyContent) {
		if version.Timestamp > replaced.Timestamp && version.Content().Root == replaced.Content().Root {
			return true
		}
	}
	return false
}
