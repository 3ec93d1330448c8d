package retention

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// findListedGroup returns the listed entries at path, by real names. If a bundle contains path, it returns the entries
// at the path of that bundle instead.
func findListedGroup(view *fold.View, path string) (group []fold.Child, groupPath string) {
	if group = []fold.Child{fold.GetRoot()}; path == "" {
		return group, ""
	}
	for name := range strings.SplitSeq(path, "/") {
		if slices.ContainsFunc(group, isBundle) {
			break
		}
		directories, _ := partitionPermanodes(group)
		group, groupPath = view.LookUpChildren(directories, fold.Listed, name), slashpath.Join(groupPath, name)
	}
	return group, groupPath
}

func isBundle(child fold.Child) bool { return child.Primary.Content().IsBundle() }

func partitionPermanodes(group []fold.Child) (directories, files []blob.Ref) {
	for _, child := range group {
		if child.IsFile() {
			files = append(files, child.Permanode)
		} else {
			directories = append(directories, child.Permanode)
		}
	}
	return directories, files
}

// resolveEntry returns the path that the pin holds now, and its substitute. While its own entry is deleted, a pin of the user holds
// its listed substitute, or else the bundle that its last entry was converted into, or else what is at the path that was pinned.
func (p pin) resolveEntry(view *fold.View) (path string, substitute blob.Ref) {
	lastPath, isListed := view.GetPath(p.permanode)
	switch {
	case p.permanode.IsZero(), !isListed && p.owner != "":
		return p.path, blob.Ref{}
	case isListed:
		return lastPath, blob.Ref{}
	case !p.substitute.IsZero():
		if lastPath, isListed = view.GetPath(p.substitute); isListed {
			return lastPath, p.substitute
		}
	}
	group, path := findListedGroup(view, lastPath)
	if !slices.ContainsFunc(group, isBundle) {
		group, path = findListedGroup(view, p.path)
	}
	if len(group) == 0 {
		return p.path, p.substitute
	}
	return path, group[max(0, slices.IndexFunc(group, isBundle))].Permanode
}

// rebindPins records the substitute of each pin whose own entry is deleted, so that the pin follows its renames.
func (f *FetchPlanner) rebindPins(ctx context.Context, project claim.ProjectID) error {
	replacements := map[pin]pin{}
	err := f.options.Fold.Read(project, func(view *fold.View) error {
		for _, pinned := range f.getSettings(project).pins {
			resolved := pinned
			if _, resolved.substitute = pinned.resolveEntry(view); resolved != pinned {
				replacements[pinned] = resolved
			}
		}
		return nil
	})
	if len(replacements) == 0 || err != nil {
		return err
	}
	f.decisionMutex.Lock()
	defer f.decisionMutex.Unlock()
	for previous, replacement := range replacements {
		if slices.Contains(f.getSettings(project).pins, previous) {
			err = errors.Join(err, f.writeRecord(ctx, record{action: actionAddPin, project: project, pin: replacement}))
		}
	}
	return err
}

// replacePinLocked does nothing if both pins have the same entry.
func (p *Policy) replacePinLocked(ctx context.Context, project claim.ProjectID, previous, replacement pin) error {
	if previous.permanode == replacement.permanode || replacement.permanode.IsZero() {
		return nil
	}
	if err := p.writeRecord(ctx, record{action: actionAddPin, project: project, pin: replacement}); err != nil {
		return err
	}
	return p.writeRecord(ctx, record{action: actionRemovePin, project: project, pin: previous})
}
