package retention

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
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
	subscriptionVersion, required := s.options.Catalog.CredentialsVersion(), s.newRecordWriter(project, actionRequire)
	c, err := s.newClassifier(project)
	if err != nil {
		return err
	}
	err = s.scanStoredVersions(ctx, project, func(item fileVersion) error {
		if result, err := c.classifyVersion(item.Version, item.isMove); result.isEvicted || result.getClass() == ClassRequired || err != nil {
			return err
		}
		return required.addVersion(ctx, item.Version)
	})
	if err == nil {
		err = required.flushVersions(ctx)
	}
	// The device may have been a keeper again during the scan. That change of the catalog causes another call.
	if err != nil || s.options.Catalog.CredentialsVersion() != subscriptionVersion || s.getMode(project) != catalog.ModeFollow {
		return err
	}
	return s.writeRecord(ctx, record{action: actionStartCaching, project: project})
}

// scanStoredVersions visits the versions whose root blob is stored, which are the complete and the partly downloaded ones.
func (s *Service) scanStoredVersions(ctx context.Context, project claim.ProjectID, visit func(fileVersion) error) error {
	var page []fileVersion
	visitPage := func() error {
		refs := make([]blob.Ref, len(page))
		for index, item := range page {
			refs[index] = item.Root.Ref
		}
		located, err := s.store.LocateBlobs(refs)
		for index := 0; index < len(located) && err == nil; index++ {
			if located[index].IsPresent() {
				err = visit(page[index])
			}
		}
		page = page[:0]
		return err
	}
	err := s.scanVersions(ctx, project, func(item fileVersion) error {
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
