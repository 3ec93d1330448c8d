package purge

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxListVersions bounds one list, and so the time for which applying it delays the indexing of other claims.
	maxListVersions = 1024
	// maxPurgeVersions keeps the refs of all lists in one catalog claim, and bounds the memory of a command.
	maxPurgeVersions = 4 << 20
	// syncTimeout bounds the exchange that precedes a selection.
	syncTimeout = 5 * time.Second
)

// selection collects the versions of a new purge.
type selection struct {
	*Service
	project catalog.Project
	order   catalog.PurgeOrder
	files   []claim.PurgedFile
	// countedFile is the last argument of countFile.
	countedFile blob.Ref
	// versions omits the moves.
	versions []completeness.Version
	// bundles has the distinct bundles among the versions of a purge that is no prune.
	bundles map[claim.BundleInfo]bool
	plan    apitype.PurgePlan
}

// startSelection refuses a purge that could not be written, and fetches the claims that the neighbors have.
func (s *Service) startSelection(ctx context.Context, project catalog.Project, path string, isPrune, isConfirmed bool) (*selection, error) {
	path, err := namespace.NormalizePath(path)
	if err != nil {
		return nil, err
	}
	order := catalog.PurgeOrder{Project: project.ID, IsPrune: isPrune, Path: path}
	if _, err := s.catalog.BuildPurge(order, s.options.Now()); err != nil && isConfirmed {
		return nil, err
	}
	if err := s.catalog.CheckWriteAccess(project.ID); err != nil && isConfirmed {
		return nil, err
	}
	s.syncProjects(ctx, s.catalog.ProjectID(), project.ID)
	return &selection{Service: s, project: project, order: order, bundles: map[claim.BundleInfo]bool{}, plan: apitype.PurgePlan{
		Versions: []apitype.PurgedVersion{}, SameBytes: []apitype.PurgedVersion{}, DelaySeconds: s.options.Delay.Seconds(),
	}}, s.listing.updateProject(ctx, project.ID)
}

// syncProjects ignores failures, because the commands also work offline.
func (s *Service) syncProjects(ctx context.Context, projects ...claim.ProjectID) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	for _, project := range projects {
		_ = s.options.Engine.SyncProject(ctx, project)
	}
}

// PurgePath selects all versions of the listed and deleted files at or below path, and purges them if isConfirmed.
func (s *Service) PurgePath(ctx context.Context, project catalog.Project, path string, isConfirmed bool) (apitype.PurgePlan, error) {
	selected, err := s.startSelection(ctx, project, path, false, isConfirmed)
	if err == nil {
		err = s.options.Namespace.WalkPurgedHistories(ctx, project.ID, path, selected.addFileWithSidecars)
	}
	if err != nil {
		return apitype.PurgePlan{}, err
	}
	return selected.finishPlan(ctx, isConfirmed)
}

// addWholeFile includes the versions of other purges and prunes, whose cancel would otherwise bring them back. The plan
// does not count those that a purge has erased here.
func (s *selection) addWholeFile(file namespace.FileHistory) error {
	if isSparedIgnoreFile(s.order.Path, file.Path) {
		return nil
	}
	for _, key := range listVersionKeys() {
		heads := slices.Collect(file.View.ScanHistory(file.Permanode, key))
		slices.SortFunc(heads, func(a, b fold.Head) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
		for _, head := range heads {
			if !file.IncludesVersion(&head) {
				continue
			}
			isErased, err := s.options.Retention.IsErased(s.project.ID, newVersion(file.Permanode, &head), key == claim.KeyMovedContent)
			switch {
			case err != nil:
			case isErased && file.View.IsHidden(file.Permanode, key, &head):
				s.addClaim(file.Permanode, head.Claim)
			case key == claim.KeyMovedContent:
				s.countFile(file.Permanode)
				s.addClaim(file.Permanode, head.Claim)
			default:
				err = s.addVersion(file.Path, file.Permanode, &head, file.View.IsListedVersion(file.Permanode, head.Claim, head.Content().Root))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// isSparedIgnoreFile reports whether path is the ignore rules below a purged directory. Without them, folders would publish what they ignore.
func isSparedIgnoreFile(purgedPath, path string) bool {
	_, name := slashpath.Split(path)
	return name == apitype.IgnoreFileName && path != purgedPath
}

// countFile expects the calls for one file together.
func (s *selection) countFile(permanode blob.Ref) {
	if s.countedFile != permanode {
		s.countedFile = permanode
		s.plan.FileCount++
	}
}

// addClaim expects the claims of one file together.
func (s *selection) addClaim(permanode, claimRef blob.Ref) {
	if len(s.files) == 0 || s.files[len(s.files)-1].Permanode != permanode {
		s.files = append(s.files, claim.PurgedFile{Permanode: permanode})
	}
	last := &s.files[len(s.files)-1]
	last.Claims = append(last.Claims, claimRef)
}

func (s *selection) addVersion(path string, permanode blob.Ref, head *fold.Head, isCurrent bool) error {
	if len(s.versions) == maxPurgeVersions {
		return errcode.TooLarge.Errorf("more than %d versions are selected; repeat the command for each subdirectory", maxPurgeVersions)
	}
	s.countFile(permanode)
	s.addClaim(permanode, head.Claim)
	s.versions = append(s.versions, newVersion(permanode, head))
	if value := head.Content(); value.IsBundle() && !s.order.IsPrune {
		s.bundles[value.Bundle] = true
	}
	size := head.Content().GetSize()
	s.plan.ByteCount += min(size, math.MaxInt64-s.plan.ByteCount) // A claim can state any size for a bundle.
	if len(s.plan.Versions) < apitype.MaxListedPurgeItems {
		s.plan.Versions = append(s.plan.Versions, apitype.PurgedVersion{
			Path: slashpath.Join(s.project.Name, path), Claim: head.Claim.String(), Timestamp: time.Unix(0, head.WriteTime).UTC(), Size: size, Current: isCurrent,
		})
	}
	return nil
}

func (s *selection) finishPlan(ctx context.Context, isConfirmed bool) (_ apitype.PurgePlan, err error) {
	if s.plan.VersionCount = int64(len(s.versions)); s.plan.FileCount == 0 {
		return s.plan, nil
	}
	if s.plan.FreedBytes, err = s.options.Content.MeasureExclusive(ctx, s.project.ID, s.versions); err == nil {
		err = s.findSameBytes(ctx)
	}
	if err == nil && isConfirmed {
		err = s.commitPurge(ctx)
	}
	return s.plan, err
}

// listMemberRoots returns the trees of the files in a bundle that are not empty, or none if its manifest is not stored.
func (s *selection) listMemberRoots(info claim.BundleInfo) (roots []tree.Root) {
	manifest, _ := bundle.ReadManifest(s.options.Content.GetTrees(s.project.ID).OpenPartialTree, info)
	for _, member := range manifest {
		if !member.IsDirectory && !member.Content.Root.IsEmpty() {
			roots = append(roots, member.Content.Root)
		}
	}
	return roots
}

// findSameBytes reads all claims of the subscribed projects and, except for a prune, the manifests of their bundles.
func (s *selection) findSameBytes(ctx context.Context) error {
	// The value is the zero ref if several files have the tree.
	permanodesByRoot, isSelected := map[tree.Root]blob.Ref{}, make(map[completeness.Version]bool, len(s.versions))
	for _, version := range s.versions {
		if previous, isKnown := permanodesByRoot[version.Root]; isKnown && previous != version.Permanode {
			permanodesByRoot[version.Root] = blob.Ref{}
		} else if !version.Root.IsEmpty() {
			permanodesByRoot[version.Root] = version.Permanode
		}
		isSelected[version] = true
	}
	for info := range s.bundles {
		for _, root := range s.listMemberRoots(info) {
			permanodesByRoot[root] = blob.Ref{}
		}
	}
	isSelectedRoot := func(root tree.Root) bool {
		_, isKnown := permanodesByRoot[root]
		return isKnown
	}
	for _, project := range s.catalog.ListSubscribedProjects() {
		err := s.fold.Read(project.ID, func(view *fold.View) error {
			_, err := s.options.Content.ScanClaims(ctx, project.ID, func(source *claim.Claim) error {
				hasEqualMember := map[blob.Ref]bool{}
				for _, operation := range source.Operations {
					if operation.Key != claim.KeyContent || s.order.IsPrune {
						continue
					}
					if value, _ := claim.DecodeContent(operation.Value); value.IsBundle() { // A delete is no bundle.
						hasEqualMember[operation.Permanode] = slices.ContainsFunc(s.listMemberRoots(value.Bundle), isSelectedRoot)
					}
				}
				for _, reference := range source.ListReferences() {
					isEqual := hasEqualMember[reference.Permanode] || (isSelectedRoot(reference.Root) && permanodesByRoot[reference.Root] != reference.Permanode)
					if isEqual && !reference.IsMove && !isSelected[completeness.NewVersion(source, reference)] &&
						!view.IsVersionPurged(reference.Permanode, source.Ref) {
						s.addSameBytes(project.Name, view, source, reference)
					}
				}
				return nil
			})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *selection) addSameBytes(projectName string, view *fold.View, source *claim.Claim, reference claim.Reference) {
	if s.plan.SameBytesCount++; len(s.plan.SameBytes) < apitype.MaxListedPurgeItems {
		path, _ := view.GetPath(reference.Permanode)
		s.plan.SameBytes = append(s.plan.SameBytes, apitype.PurgedVersion{
			Path: slashpath.Join(projectName, path), Claim: source.Ref.String(), Timestamp: time.Unix(0, source.WriteTime()).UTC(),
			Size: reference.Root.Size, Current: view.IsListedVersion(reference.Permanode, source.Ref, reference.Root),
		})
	}
}

// commitPurge writes the catalog claim last, so an interrupted command has no effect.
func (s *selection) commitPurge(ctx context.Context) error {
	path := strings.ToValidUTF8(s.order.Path[:min(len(s.order.Path), catalog.MaxPurgePathSize)], "")
	for _, operations := range packLists(s.files) {
		list, err := s.commitToProject(ctx, s.project.ID, append(operations, claim.Operation{Key: claim.KeyPurgePath, Value: []byte(path)}))
		if err != nil {
			return err
		}
		s.order.Lists = append(s.order.Lists, list.Ref)
	}
	s.order.VersionCount, s.order.ByteCount = s.plan.VersionCount, s.plan.ByteCount
	body, err := s.catalog.BuildPurge(s.order, s.options.Now())
	if err != nil {
		return err
	}
	id, err := s.options.CommitToCatalog(ctx, body)
	if err != nil {
		return err
	}
	s.plan.ID = id.String()
	s.options.Logger.Info("ordered a purge", "purge", id, "is_prune", s.order.IsPrune, "project", s.project.Name, "path", s.order.Path, "version_count", s.order.VersionCount)
	return s.listing.updateProject(ctx, s.project.ID)
}

// packLists returns the operations of lists with at most maxListVersions versions each.
func packLists(files []claim.PurgedFile) (lists [][]claim.Operation) {
	freeCount := 0
	for _, file := range files {
		for remaining := file.Claims; len(remaining) > 0; {
			if freeCount == 0 {
				lists, freeCount = append(lists, nil), maxListVersions
			}
			count := min(freeCount, len(remaining))
			lists[len(lists)-1] = append(lists[len(lists)-1], claim.PurgedFile{Permanode: file.Permanode, Claims: remaining[:count]}.Encode())
			remaining, freeCount = remaining[count:], freeCount-count
		}
	}
	return lists
}
