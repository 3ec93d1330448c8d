package namespace

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// SidecarMatch tells whether a file is the log or the journal of a version of a database.
type SidecarMatch uint8

const (
	// SidecarUnrelated means that it is not.
	SidecarUnrelated SidecarMatch = iota
	// SidecarPossible means that it is unless content that has not arrived shows ordinary files.
	SidecarPossible
	// SidecarCertain means that it is.
	SidecarCertain
)

// restoredDatabase is a restored version that has the size of a database.
type restoredDatabase struct {
	path     string
	selected revision
	// check gets the version of a sidecar file that comes back.
	check *contentCheck
}

func listSidecarSuffixes() []string { return []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} }

// noteRestored records that the file at path gets the version selected.
func (r *restoration) noteRestored(path string, selected revision, check *contentCheck) {
	if r.noteSidecarPath(path, true); r.options.MatchSidecar != nil && sqlitefile.IsDatabaseSize(selected.Content().Root.Size) {
		r.databases = append(r.databases, restoredDatabase{path: path, selected: selected, check: check})
	}
}

// noteSidecarPath records that the restore has set the state of path, or else has counted it as omitted.
func (r *restoration) noteSidecarPath(path string, isSet bool) {
	if _, hasSuffix := sqlitefile.CutSuffix(path); hasSuffix {
		r.isSidecarSet[path] = isSet
	}
}

// restoreSidecars gives each restored database the stored log or journal of that version. Without it, the version lacks
// commits or has half a transaction.
func (r *restoration) restoreSidecars() error {
	for _, database := range r.databases {
		for _, suffix := range listSidecarSuffixes() {
			if r.isSidecarSet[database.path+suffix] {
				continue
			}
			if err := r.restoreSidecar(database, suffix); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *restoration) restoreSidecar(database restoredDatabase, suffix string) error {
	path := database.path + suffix
	listed := r.findItem(path)
	if listed != nil {
		if isOutdated, err := r.isSidecarOutdated(database, listed); !isOutdated {
			return err
		}
	}
	sidecar, err := r.findRestoredSidecar(database, suffix)
	switch {
	case err != nil || (sidecar == nil && listed == nil):
	case sidecar == nil:
		r.summary.ChangedCount++
		r.addStep(0, func() { r.removeVersions(&listed.version) })
	case listed != nil:
		r.overwriteFile(listed, sidecar)
	case slices.Contains(listPermanodes(r.findAllChildren(path)), sidecar.owner.Permanode):
		database.check.addVersion(path, &sidecar.Head)
		r.undeleteVersions([]revision{*sidecar})
		if _, isOmitted := r.isSidecarSet[path]; isOmitted {
			r.summary.OmittedCount--
		}
	default:
		// The database has since moved.
		database.check.addVersion(path, &sidecar.Head)
		r.summary.ChangedCount++
		r.addStep(0, func() { r.createFile(path, sidecar.Value, Entry{}, noPrimary) })
	}
	return err
}

// isSidecarOutdated reports whether listed belongs only to the version that database replaces.
func (r *restoration) isSidecarOutdated(database restoredDatabase, listed *item) (bool, error) {
	replaced := r.findNewest(r.findFileOwners(database.path), hasValue)
	if current := r.findItem(database.path); current != nil {
		replaced = &revision{Head: current.head, owner: current.members[0]}
	}
	if replaced == nil || listed.isDirectory() {
		return false, nil
	}
	sidecar := r.describeItem(listed)
	if match, err := r.options.MatchSidecar(describeVersionAt(database.path, &database.selected), sidecar); match != SidecarUnrelated || err != nil {
		return false, err
	}
	match, err := r.options.MatchSidecar(describeVersionAt(database.path, replaced), sidecar)
	return match == SidecarCertain, err
}

// findRestoredSidecar returns the former version with suffix that belongs to database, or nil.
func (r *restoration) findRestoredSidecar(database restoredDatabase, suffix string) (*revision, error) {
	entry := describeVersionAt(database.path, &database.selected)
	for _, sidecar := range r.listFormerSidecars(&entry, suffix) {
		if match, err := r.options.MatchSidecar(entry, describeVersionAt(database.path+suffix, &sidecar)); match != SidecarUnrelated || err != nil {
			return &sidecar, err
		}
	}
	return nil, nil
}

// listFormerSidecars returns the versions that had the name of database plus suffix, at its present or a former location,
// when its bytes were replaced or deleted, last first. They are followed by the one that its claim stored.
func (r *resolver) listFormerSidecars(database *Entry, suffix string) (sidecars []revision) {
	children := r.findAllChildren(database.Path + suffix)
	for _, location := range r.listLocations(database.VersionOwner) {
		children = append(children, r.view.LookUpChildren([]blob.Ref{location.Parent}, fold.Listed|fold.Deleted, location.Name+suffix)...)
	}
	_, files := partitionChildren(children)
	if len(files) == 0 {
		return nil
	}
	operations := r.view.ListOperations(database.VersionOwner, claim.KeyContent)
	slices.SortFunc(operations, func(a, b fold.Operation) int { return compareTimes(&b.Head, &a.Head) })
	for _, operation := range operations {
		// An earlier restore may have repeated the version and its sidecar file.
		if slices.ContainsFunc(operation.Supersedes, func(claimRef blob.Ref) bool {
			replaced, _ := r.view.GetVersion(database.VersionOwner, claimRef)
			return replaced.Content() == database.Content
		}) {
			sidecars = append(sidecars, r.listRevisionsAt(files, operation.WriteTime-1)...)
		}
	}
	if stored := r.findRevision(files, database.Claim); stored != nil {
		sidecars = append(sidecars, *stored)
	}
	return slices.DeleteFunc(sidecars, r.isPurged)
}

// ListSidecars returns those files with the name of a log or a journal of database that isPaired accepts. They include
// conflict copies and, for a past version, those that were deleted after it. It does not wait until the project is ready.
func (n *Namespace) ListSidecars(project claim.ProjectID, database Entry, isPaired func(mirror *Mirror, database, sidecar *Entry) bool) (sidecars []Entry, err error) {
	database.Path = slashpath.Join(slashpath.GetParent(database.Path), database.RealName)
	err = n.readSnapshot(project, func(r *resolver) error {
		mirror := &Mirror{resolver: r}
		for _, suffix := range listSidecarSuffixes() {
			var candidates []Entry
			sidecarPath := database.Path + suffix
			parentPath, name := slashpath.Split(sidecarPath)
			for _, listed := range mirror.ListChildren(parentPath, []string{name}) {
				candidates = append(candidates, listed.Entry)
			}
			if !r.view.IsListedVersion(database.VersionOwner, database.Claim, database.Content.Root) {
				for _, former := range r.listFormerSidecars(&database, suffix) {
					candidates = append(candidates, r.describeItem(&item{version: former.toVersion(), path: sidecarPath, realName: name}))
				}
			}
			if index := slices.IndexFunc(candidates, func(sidecar Entry) bool { return isPaired(mirror, &database, &sidecar) }); index >= 0 {
				sidecars = append(sidecars, candidates[index])
			}
		}
		return nil
	})
	return sidecars, err
}

// describeVersionAt returns an entry that has only a path and a version.
func describeVersionAt(path string, version *revision) (entry Entry) {
	entry.setPath(path)
	entry.setVersion(&version.Head)
	entry.VersionOwner = version.owner.Permanode
	return entry
}
