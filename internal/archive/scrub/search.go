package scrub

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	maxListedFiles = 1000
	maxListedBlobs = 16
)

// fileVersion identifies a tree of one file. Several claims can repeat it.
type fileVersion struct {
	project claim.ProjectID
	claim.Reference
}

// search collects affected files by walking the held trees of the subscribed projects. It reads
// only claims and tree nodes, and finds a damaged blob's files also after they have been repaired.
type search struct {
	options     *Options
	files       map[fileVersion]*apitype.AffectedFile
	isTruncated bool
}

func (s *Scrubber) newSearch() *search {
	return &search{options: &s.options, files: map[fileVersion]*apitype.AffectedFile{}}
}

func (s *search) addDamagedFiles(ctx context.Context, damaged damageSet) (err error) {
	for _, project := range s.options.Catalog.ListSubscribedProjects() {
		if len(damaged) > 0 && err == nil {
			err = s.addFiles(ctx, project, apitype.DefectDamaged, func(ref blob.Ref) (bool, error) {
				_, isDamaged := damaged[ref]
				return isDamaged, nil
			})
		}
	}
	return err
}

// addMissingFiles covers the losses that leave no ref behind, such as a deleted pack.
func (s *search) addMissingFiles(ctx context.Context) error {
	err := s.options.Content.ReindexProjects(ctx)
	for _, project := range s.options.Catalog.ListProjects() {
		if s.options.Retention.MayLackHeldContent(project.ID) && err == nil {
			err = s.addFiles(ctx, project, apitype.DefectMissing, func(ref blob.Ref) (bool, error) {
				_, isPresent, err := s.options.Store.ForProject(project.ID).Stat(ref)
				return !isPresent, err
			})
		}
	}
	return err
}

func (s *search) addFiles(ctx context.Context, project catalog.Project, defect apitype.Defect, isAffected func(blob.Ref) (bool, error)) error {
	// A cached version is reported if it was damaged, but it is not missing.
	return s.options.Retention.ScanVersions(ctx, project.ID, defect == apitype.DefectMissing, func(source *claim.Claim, reference claim.Reference) error {
		key := fileVersion{project.ID, reference}
		if s.files[key] != nil || s.isTruncated {
			return nil
		}
		refs, err := s.options.Content.GetTrees(project.ID).FindBlobs(ctx, reference.Root, maxListedBlobs, isAffected)
		if s.isTruncated = len(refs) > 0 && len(s.files) == maxListedFiles; len(refs) == 0 || s.isTruncated || err != nil {
			return err
		}
		file := &apitype.AffectedFile{Claim: source.Ref.String(), Defect: defect}
		for _, ref := range refs {
			file.Blobs = append(file.Blobs, ref.String())
		}
		s.files[key] = file
		return s.locateFile(file, project, reference)
	})
}

func (s *search) locateFile(file *apitype.AffectedFile, project catalog.Project, reference claim.Reference) error {
	path, _, err := s.options.Fold.GetPath(project.ID, reference.Permanode)
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return err
	}
	file.Path = project.Name + "/" + cmp.Or(path, reference.Permanode.String())
	file.Current, err = s.options.Fold.IsCurrent(project.ID, reference.Permanode, reference.Root)
	return err
}

// repairFiles fetches the absent blobs of the collected files, waits until they are complete or ctx
// ends, and returns the files ordered by path.
func (s *search) repairFiles(ctx context.Context) []apitype.AffectedFile {
	var repairs sync.WaitGroup
	for key, file := range s.files {
		repairs.Go(func() {
			s.repairTree(ctx, key.project, key.Root)
			isComplete, err := s.options.Content.IsComplete(key.project, key.Root)
			file.Repaired = isComplete && err == nil
		})
	}
	repairs.Wait()
	files := make([]apitype.AffectedFile, 0, len(s.files))
	for _, file := range s.files {
		files = append(files, *file)
	}
	slices.SortFunc(files, func(a, b apitype.AffectedFile) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Claim, b.Claim))
	})
	return files
}
