package purge

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxPairedVersions bounds the versions of one database whose sidecar files a command looks up. Each lookup reads its whole history.
const maxPairedVersions = 256

// walkSidecars visits the listed and deleted files that may be the log or the journal of a database at the path of purge.
// They are files of their own, which keep its rows.
func (s *Service) walkSidecars(ctx context.Context, purge catalog.Purge, database namespace.FileHistory, visit func(namespace.FileHistory) error) error {
	var image claim.Content
	for head := range database.View.ScanHistory(database.Permanode, claim.KeyContent) {
		if value := head.Content(); sqlitefile.IsDatabaseSize(value.Root.Size) {
			image = value
			break
		}
	}
	if database.Path != purge.Path || image.Root.Size == 0 {
		return nil
	}
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
		err := s.walkSidecarName(ctx, purge.Project, purge.Path+suffix, func(file namespace.FileHistory) error {
			for head := range file.View.ScanHistory(file.Permanode, claim.KeyContent) {
				if bundleview.MayFormImage(s.options.Content.GetTrees(purge.Project), image, head.Content()) {
					return visit(file)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitPairs visits the versions of the database at path that isIncluded accepts, each with its sidecar files.
func (s *selection) visitPairs(ctx context.Context, path string, isIncluded func(namespace.Version) bool, visit func(database, sidecar *namespace.Entry)) error {
	names, project := s.options.Namespace, s.project.ID
	isPaired := func(mirror *namespace.Mirror, database, sidecar *namespace.Entry) bool {
		return bundleview.MayFormImage(s.options.Content.GetTrees(s.project.ID), database.Content, sidecar.Content) && bundleview.GetPairing(mirror, database, sidecar) == bundleview.PairingCurrent
	}
	versions, err := names.ListHistory(ctx, project, path)
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Invalid) {
		return nil
	}
	versions = slices.DeleteFunc(versions, func(version namespace.Version) bool {
		return !sqlitefile.IsDatabaseSize(version.Content.Root.Size) || !isIncluded(version)
	})
	if len(versions) > maxPairedVersions { // The many versions between come from a folder, which stores images.
		versions = slices.Delete(versions, maxPairedVersions/2, len(versions)-maxPairedVersions/2)
	}
	for _, version := range versions {
		database, err := names.GetVersion(ctx, project, path, version.ID)
		if errors.Is(err, errcode.NotFound) {
			continue // Another purge has arrived.
		} else if err != nil {
			return err
		}
		sidecars, listErr := names.ListSidecars(project, database, isPaired)
		replaced, err := names.FindReplacedLog(project, database, isPaired)
		if err := cmp.Or(listErr, err); err != nil {
			return err
		}
		if replaced != nil {
			sidecars = append(sidecars, *replaced)
		}
		for index := range sidecars {
			visit(&database, &sidecars[index])
		}
	}
	return err
}

// addSidecars adds the sidecar files of the purged database, which have its rows. It omits those whose headers are not on this
// device, which may be unrelated files.
func (s *selection) addSidecars(ctx context.Context) error {
	pairedClaims := map[blob.Ref]fold.ClaimSet{}
	err := s.visitPairs(ctx, s.order.Path, func(namespace.Version) bool { return true }, func(database, sidecar *namespace.Entry) {
		if bundleview.IsStoredDatabase(s.options.Content.GetTrees(s.project.ID), database.Content) && bundleview.IsStoredSidecar(s.options.Content.GetTrees(s.project.ID), sidecar.Content, database.Content) {
			if pairedClaims[sidecar.VersionOwner] == nil {
				pairedClaims[sidecar.VersionOwner] = fold.ClaimSet{}
			}
			pairedClaims[sidecar.VersionOwner][sidecar.Claim] = struct{}{}
		}
	})
	sidecars, locateErr := s.locateSidecars(ctx, slices.SortedFunc(maps.Keys(pairedClaims), blob.Ref.Compare))
	for err = cmp.Or(err, locateErr); len(sidecars) > 0 && err == nil; sidecars = sidecars[1:] {
		sidecar := sidecars[0]
		if !slices.Contains(sidecar.databasePaths, s.order.Path) {
			continue // The purge names a conflict copy, whose history has the versions of the other side too.
		}
		err = s.walkSidecarName(ctx, s.project.ID, sidecar.path, func(file namespace.FileHistory) error {
			if file.Permanode != sidecar.permanode {
				return nil
			}
			file.Side = pairedClaims[file.Permanode]
			if len(sidecar.databasePaths) == 1 { // Otherwise its other versions may belong to another database.
				maps.Copy(file.Side, s.listObsoleteSidecarClaims(file))
			}
			return s.addWholeFile(file)
		})
	}
	return err
}

// listObsoleteSidecarClaims returns the claims of the versions of file that have the header of a sidecar file and are unlisted or empty.
// Any other version is an ordinary file, or may be the log of a database that has yet to be uploaded.
func (s *selection) listObsoleteSidecarClaims(file namespace.FileHistory) fold.ClaimSet {
	claims, isListed := fold.ClaimSet{}, map[blob.Ref]bool{}
	for _, head := range file.View.ListVersions(file.Permanode) {
		isListed[head.Content().Root.Ref] = true
	}
	for _, key := range listVersionKeys() {
		for head := range file.View.ScanHistory(file.Permanode, key) {
			value := head.Content()
			if bundleview.MayBeStoredSidecar(s.options.Content.GetTrees(s.project.ID), value) && (value.Root.IsEmpty() || !isListed[value.Root.Ref]) {
				claims[head.Claim] = struct{}{}
			}
		}
	}
	return claims
}

// locatedSidecar is a file with the name of a sidecar file.
type locatedSidecar struct {
	permanode blob.Ref
	path      string
	// databasePaths has the distinct last paths of the entries that have had the name of its database.
	databasePaths []string
}

// locateSidecars reads the location history of the whole project, unless permanodes is empty.
func (s *selection) locateSidecars(ctx context.Context, permanodes []blob.Ref) (sidecars []locatedSidecar, _ error) {
	if len(permanodes) == 0 {
		return nil, nil
	}
	err := s.options.Namespace.ReadMirror(ctx, s.project.ID, func(mirror *namespace.Mirror) error {
		moves := mirror.IndexMoves()
		for _, permanode := range permanodes {
			path, _ := mirror.Locate(permanode)
			formerPath, _ := sqlitefile.CutSuffix(path)
			var databasePaths []string
			for _, occupant := range mirror.ListOccupants(formerPath, moves) {
				lastPath, _ := mirror.Locate(occupant)
				databasePaths = append(databasePaths, lastPath)
			}
			slices.Sort(databasePaths)
			sidecars = append(sidecars, locatedSidecar{permanode: permanode, path: path, databasePaths: slices.Compact(databasePaths)})
		}
		return mirror.Err()
	})
	return sidecars, err
}

// walkSidecarName visits the whole histories of the listed and deleted files at path, if there are any.
func (s *Service) walkSidecarName(ctx context.Context, project claim.ProjectID, path string, visit func(namespace.FileHistory) error) error {
	err := s.options.Namespace.WalkFileHistories(ctx, project, path, func(file namespace.FileHistory) error {
		if file.Path != path || file.Side != nil {
			return nil
		}
		return visit(file)
	})
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Invalid) { // The name may be too long.
		return nil
	}
	return err
}

// spareSidecars deselects the versions of files that belong to a version of a database that stays.
func (s *selection) spareSidecars(ctx context.Context, files []*prunedFile) error {
	entries, databasePaths := map[blob.Ref]map[blob.Ref]*historyEntry{}, map[string]bool{}
	var permanodes []blob.Ref
	for _, file := range files {
		entries[file.permanode] = file.entriesByClaim
		if _, hasSuffix := sqlitefile.CutSuffix(file.path); hasSuffix {
			permanodes = append(permanodes, file.permanode)
		}
	}
	sidecars, err := s.locateSidecars(ctx, permanodes)
	if err != nil {
		return err
	}
	for _, sidecar := range sidecars {
		for _, path := range sidecar.databasePaths {
			databasePaths[path] = true
		}
	}
	isKept := func(version namespace.Version) bool {
		entry := entries[version.Permanode][version.Claim]
		return entry == nil || !entry.isSelected || !entry.hasSafeSuccessor
	}
	for path := range databasePaths {
		err := s.visitPairs(ctx, path, isKept, func(_, sidecar *namespace.Entry) {
			if entry := entries[sidecar.VersionOwner][sidecar.Claim]; entry != nil && entry.isSelected {
				entry.isSelected = false
				s.plan.SparedCount++
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
