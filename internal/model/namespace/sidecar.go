package namespace

import (
	"cmp"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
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
		if listed.isDirectory() {
			return nil
		}
		if match, err := r.options.MatchSidecar(describeVersionAt(database.path, &database.selected), r.describeItem(listed)); match != SidecarUnrelated || err != nil {
			return err
		}
	}
	sidecar, err := r.findRestoredSidecar(database, suffix)
	switch {
	case err != nil || (sidecar == nil && listed == nil):
	case sidecar == nil:
		err = r.removeOutdatedSidecar(database, listed)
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

// removeOutdatedSidecar deletes listed, which does not belong to database, if it belongs to the version that database replaces.
func (r *restoration) removeOutdatedSidecar(database restoredDatabase, listed *item) error {
	replaced := r.findNewest(r.findFileOwners(database.path), hasValue)
	if current := r.findItem(database.path); current != nil {
		replaced = &revision{Head: current.head, owner: current.members[0]}
	}
	if replaced == nil {
		return nil
	}
	match, err := r.options.MatchSidecar(describeVersionAt(database.path, replaced), r.describeItem(listed))
	if match == SidecarCertain {
		r.summary.ChangedCount++
		r.addStep(0, func() { r.removeVersions(&listed.version) })
	}
	return err
}

// findRestoredSidecar returns the former version with suffix that belongs to database, or nil.
func (r *restoration) findRestoredSidecar(database restoredDatabase, suffix string) (_ *revision, err error) {
	entry := describeVersionAt(database.path, &database.selected)
	sidecar := r.findFormerSidecar(&entry, suffix, func(sidecar revision) bool {
		match, matchErr := r.options.MatchSidecar(entry, describeVersionAt(database.path+suffix, &sidecar))
		err = cmp.Or(err, matchErr)
		return match != SidecarUnrelated
	})
	return sidecar, err
}

// PairingTest reports whether sidecar belongs to the version database.
type PairingTest func(mirror *Mirror, database, sidecar *Entry) bool

// ListSidecars returns those files with the name of a log or a journal of database that isPaired accepts. They include
// conflict copies and, for a past version, those that were replaced or deleted. It does not wait until the project is ready.
func (n *Namespace) ListSidecars(project claim.ProjectID, database Entry, isPaired PairingTest) (sidecars []Entry, err error) {
	database.Path = slashpath.Join(slashpath.GetParent(database.Path), database.RealName)
	err = n.readSnapshot(project, func(r *resolver) error {
		mirror := &Mirror{resolver: r}
		for _, suffix := range listSidecarSuffixes() {
			sidecar := mirror.FindListedSidecar(&database, suffix, isPaired)
			if sidecar == nil && !r.view.IsListedVersion(database.VersionOwner, database.Claim, database.Content.Root) {
				sidecar = mirror.findUnlistedSidecar(&database, suffix, isPaired)
			}
			if sidecar != nil {
				sidecars = append(sidecars, *sidecar)
			}
		}
		return nil
	})
	return sidecars, err
}

// FindReplacedLog returns nil unless database is a listed version whose log was replaced for another version.
func (n *Namespace) FindReplacedLog(project claim.ProjectID, database Entry, isPaired PairingTest) (log *Entry, err error) {
	const suffix = sqlitefile.SuffixWAL
	database.Path = slashpath.Join(slashpath.GetParent(database.Path), database.RealName)
	err = n.readSnapshot(project, func(r *resolver) error {
		mirror := &Mirror{resolver: r}
		if !r.view.IsListedVersion(database.VersionOwner, database.Claim, database.Content.Root) {
			return nil
		}
		replaced := r.findReplacedLog(&database, mirror.bindPairingTest(&database, suffix, isPaired))
		if replaced != nil && r.mayLackReplacedLog(&database, replaced) && mirror.FindListedSidecar(&database, suffix, isPaired) == nil {
			log = mirror.describeSidecar(&database, suffix, replaced)
		}
		return nil
	})
	return log, err
}

// FindListedSidecar returns the first listed version of the path of database plus suffix that isPaired accepts, or nil.
func (m *Mirror) FindListedSidecar(database *Entry, suffix string, isPaired PairingTest) *Entry {
	parentPath, name := slashpath.Split(database.Path + suffix)
	for _, listed := range m.ListChildren(parentPath, []string{name}) {
		if isPaired(m, database, &listed.Entry) {
			return &listed.Entry
		}
	}
	return nil
}

func (m *Mirror) findUnlistedSidecar(database *Entry, suffix string, isPaired PairingTest) *Entry {
	if former := m.resolver.findFormerSidecar(database, suffix, m.bindPairingTest(database, suffix, isPaired)); former != nil {
		return m.describeSidecar(database, suffix, former)
	}
	return nil
}

func (m *Mirror) bindPairingTest(database *Entry, suffix string, isPaired PairingTest) func(revision) bool {
	return func(sidecar revision) bool {
		return isPaired(m, database, m.describeSidecar(database, suffix, &sidecar))
	}
}

func (m *Mirror) describeSidecar(database *Entry, suffix string, sidecar *revision) *Entry {
	entry := m.resolver.describeItem(&item{version: sidecar.toVersion(), path: database.Path + suffix, realName: database.RealName + suffix})
	return &entry
}

// describeVersionAt returns an entry that has only a path and a version.
func describeVersionAt(path string, version *revision) (entry Entry) {
	entry.setPath(path)
	entry.setVersion(&version.Head)
	entry.VersionOwner = version.owner.Permanode
	return entry
}
