package retention

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// RetainSaved implements namespace.Retention: the versions of entries count as written here. The caller's open
// writer keeps their blobs, so a concurrent free from the cache removes none.
func (f *FetchPlanner) RetainSaved(ctx context.Context, project claim.ProjectID, entries []namespace.Entry) error {
	if !f.mayHaveCache(project) {
		return nil
	}
	c, err := f.newClassifier(project)
	if err != nil {
		return err
	}
	effect := actionRequire
	if f.isKept(project) {
		effect = actionRetain
	}
	retained, entriesByClaim := f.newRecordWriter(project, effect), map[blob.Ref][]namespace.Entry{}
	for _, entry := range entries {
		entriesByClaim[entry.Claim] = append(entriesByClaim[entry.Claim], entry)
	}
	for claimRef, saved := range entriesByClaim {
		versions, err := f.findEntryVersions(claimRef, saved)
		for ; len(versions) > 0 && err == nil; versions = versions[1:] {
			var result holding
			if result, err = c.classifyVersion(versions[0].Version, versions[0].isMove); err == nil && result.getClass() != ClassRequired {
				err = retained.addVersion(ctx, versions[0].Version)
			}
		}
		if err != nil {
			return err
		}
	}
	return retained.flushVersions(ctx)
}

// findEntryVersions returns the versions that one claim gives to entries. An entry of merged files may name
// another permanode than the claim does, and then selects all versions with its tree.
func (p *Policy) findEntryVersions(claimRef blob.Ref, entries []namespace.Entry) (versions []fileVersion, err error) {
	source, err := p.readClaim(claimRef)
	if errors.Is(err, errcode.NotFound) {
		return nil, nil // A damaged claim makes the project catch up, and no copy counts until then.
	}
	if err != nil {
		return nil, err
	}
	versionsByRoot := map[tree.Root][]fileVersion{}
	versionsByFile := map[claim.Reference]fileVersion{}
	err = visitReferences(source, func(item fileVersion) error {
		versionsByRoot[item.Root] = append(versionsByRoot[item.Root], item)
		versionsByFile[claim.Reference{Permanode: item.Permanode, Root: item.Root}] = item
		return nil
	})
	for _, entry := range entries {
		if item, isFound := versionsByFile[claim.Reference{Permanode: entry.Permanode, Root: entry.Content.Root}]; isFound {
			versions = append(versions, item)
		} else {
			versions = append(versions, versionsByRoot[entry.Content.Root]...)
			delete(versionsByRoot, entry.Content.Root)
		}
	}
	return versions, err
}

func (p *Policy) readClaim(ref blob.Ref) (*claim.Claim, error) {
	data, err := p.options.Store.InAllScopes().Read(ref)
	if err != nil {
		return nil, err
	}
	return claim.DecodeWithRef(data, ref)
}

// RequireWrittenVersions records the stored versions that this device wrote as required, so that they stay so under a new
// device key. Call it on a stopped peer.
func (f *FetchPlanner) RequireWrittenVersions(ctx context.Context) error {
	projects, err := f.tracker.ListProjects()
	for ; len(projects) > 0 && err == nil; projects = projects[1:] {
		err = f.requireStoredVersions(ctx, projects[0], func(_ completeness.Version, result holding) (bool, error) {
			return result.reasons&reasonWritten != 0, nil
		})
	}
	return err
}
