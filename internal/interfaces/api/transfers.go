package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	maxPendingFiles = 20
	// maxCountedVersions bounds the time of a request while a large project arrives.
	maxCountedVersions = 100_000
)

// pendingVersion is a missing version and its download, which is zero if none is running.
type pendingVersion struct {
	completeness.MissingTree
	transfer fetch.Transfer
}

// addPendingFiles sets the totals and the first files of pending. transfers are those of all projects.
func (s *Server) addPendingFiles(ctx context.Context, project catalog.Project, transfers []fetch.Transfer, pending *apitype.PendingProject) error {
	transfersByRoot := map[tree.Root]fetch.Transfer{}
	for _, transfer := range transfers {
		if transfer.Project == project.ID {
			transfersByRoot[transfer.Root] = transfer
		}
	}
	var versions []pendingVersion
	addVersion := func(missing completeness.MissingTree) bool {
		transfer, isRunning := transfersByRoot[missing.Root]
		if delete(transfersByRoot, missing.Root); isRunning || len(versions) < maxPendingFiles {
			versions = append(versions, pendingVersion{missing, transfer})
		}
		pending.MissingCount, pending.MissingBytes = pending.MissingCount+1, pending.MissingBytes+missing.Root.Size
		return pending.MissingCount < maxCountedVersions
	}
	var err error
	if s.peer.Content().CountMissing(project.ID) > 0 { // The count saves stepping over tombstones.
		err = s.peer.Retention().ScanAwaited(project.ID, addVersion)
	}
	if pending.MissingCount > 0 && err == nil {
		pending.ArrivedBytes, err = s.peer.Content().CountArrivedBytes(project.ID)
	}
	for root := range transfersByRoot { // These are for reads, or beyond maxCountedVersions.
		missing, isMissing, findErr := s.peer.Content().FindIncompleteVersion(project.ID, root)
		if err = errors.Join(err, findErr); isMissing {
			addVersion(missing)
		}
	}
	slices.SortFunc(versions, func(a, b pendingVersion) int {
		// A download that waits for its turn has sources too, but has received only tree nodes.
		return cmp.Or(
			cmp.Compare(min(len(b.transfer.Sources), 1), min(len(a.transfer.Sources), 1)),
			cmp.Compare(b.transfer.ReceivedBytes, a.transfer.ReceivedBytes), a.Root.Ref.Compare(b.Root.Ref),
		)
	})
	for _, version := range versions[:min(len(versions), maxPendingFiles)] {
		file, fileErr := s.describePendingFile(ctx, project, version)
		pending.Files, err = append(pending.Files, file), errors.Join(err, fileErr)
	}
	return err
}

func (s *Server) describePendingFile(ctx context.Context, project catalog.Project, version pendingVersion) (apitype.PendingFile, error) {
	path, _, pathErr := s.peer.Fold().GetPath(project.ID, version.Permanode)
	isCurrent, currentErr := s.peer.Fold().IsCurrent(project.ID, version.Permanode, version.Root)
	storedBytes, storedErr := s.peer.Content().GetTrees(project.ID).CountStoredBytes(ctx, version.Root)
	availability, availabilityErr := s.peer.Retention().GetAvailability(project.ID, version.Claim, version.Root)
	sources := version.transfer.Sources
	if len(sources) == 0 {
		sources = []claim.DeviceID{version.Author}
	}
	return apitype.PendingFile{
		Path: slashpath.Join(project.Name, path), Ref: version.Root.Ref.String(), Current: isCurrent, Size: version.Root.Size, ReceivedBytes: storedBytes,
		Active: len(version.transfer.Sources) > 0, Availability: availability, Devices: s.describeAwaitedDevices(sources),
	}, errors.Join(pathErr, currentErr, storedErr, availabilityErr)
}
