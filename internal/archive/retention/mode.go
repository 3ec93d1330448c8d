package retention

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// RecordSubscriptions brings the records in line with the subscription modes. Call it at the start and after each
// change of the catalog, from one goroutine. Until it has run, a project whose mode has changed has reasonModeChange.
func (s *Service) RecordSubscriptions(ctx context.Context) (err error) {
	for _, project := range s.options.Catalog.ListSubscribedProjects() {
		switch isCaching := s.getSettings(project.ID).isCaching; {
		case s.store.IsReadOnly():
		case project.Mode == catalog.ModeKeep && isCaching:
			err = errors.Join(err, s.writeRecord(ctx, record{action: actionStopCaching, project: project.ID}))
		case project.Mode == catalog.ModeFollow && !isCaching:
			err = errors.Join(err, s.startCaching(ctx, project.ID))
		}
		s.updatePinWatch(project.ID)
	}
	s.cache.watchSpace()
	return err
}

// startCaching records what is stored as required, and only then that other versions are cached. The device
// may have confirmed any of it as a keeper, so those copies end only through min_copies confirmations.
func (s *Service) startCaching(ctx context.Context, project claim.ProjectID) error {
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	subscriptionVersion := s.options.Catalog.CredentialsVersion()
	err := s.requireStoredVersions(ctx, project, func(version completeness.Version, result holding) (bool, error) {
		if result.isEvicted || result.getClass() == ClassRequired {
			return false, nil
		}
		return s.tracker.IsComplete(project, version.Root) // A partial download is no copy, and a follower need not finish it.
	})
	// The device may have been a keeper again during the scan. That change of the catalog causes another call.
	if err != nil || s.options.Catalog.CredentialsVersion() != subscriptionVersion || s.getMode(project) != catalog.ModeFollow {
		return err
	}
	return s.writeRecord(ctx, record{action: actionStartCaching, project: project})
}

// requireStoredVersions applies actionRequire to the stored versions that isSelected accepts.
func (f *FetchPlanner) requireStoredVersions(ctx context.Context, project claim.ProjectID, isSelected func(completeness.Version, holding) (bool, error)) error {
	c, err := f.newClassifier(project)
	if err != nil {
		return err
	}
	required := f.newRecordWriter(project, actionRequire)
	err = f.scanStoredVersions(ctx, project, func(item fileVersion) error {
		result, err := c.classifyVersion(item.Version, item.isMove)
		if err != nil {
			return err
		}
		if isRequired, err := isSelected(item.Version, result); !isRequired || err != nil {
			return err
		}
		return required.addVersion(ctx, item.Version)
	})
	if err != nil {
		return err
	}
	return required.flushVersions(ctx)
}

// scanStoredVersions visits the versions whose root blob is stored, which are the complete and the partly downloaded ones.
func (f *FetchPlanner) scanStoredVersions(ctx context.Context, project claim.ProjectID, visit func(fileVersion) error) error {
	var page []fileVersion
	visitPage := func() error {
		refs := make([]blob.Ref, len(page))
		for index, item := range page {
			refs[index] = item.Root.Ref
		}
		located, err := f.options.Store.ForProject(project).LocateBlobs(refs)
		for index := 0; index < len(located) && err == nil; index++ {
			if located[index].IsPresent() {
				err = visit(page[index])
			}
		}
		page = page[:0]
		return err
	}
	err := f.scanVersions(ctx, project, func(item fileVersion) error {
		if !item.isMove && !item.Root.IsEmpty() {
			page = append(page, item)
		}
		if len(page) < versionPageSize {
			return nil
		}
		return visitPage()
	})
	if err != nil {
		return err
	}
	return visitPage()
}
