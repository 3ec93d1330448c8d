package api

import (
	"errors"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/catalog"
	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/completeness"
	"github.com/permanode-mesh/pmesh/internal/fetch"
	"github.com/permanode-mesh/pmesh/internal/slashpath"
	"github.com/permanode-mesh/pmesh/internal/transport"
)

const (
	maxPendingFiles   = 20
	maxAwaitedDevices = 5
)

func (s *Server) getState(project catalog.Project) apitype.State {
	return s.peer.Replication().GetState(project.ID)
}

func (s *Server) listPending(*call) (apitype.PendingList, error) {
	list := apitype.PendingList{Pending: []apitype.PendingProject{}}
	for _, project := range s.peer.Catalog().ListSubscribedProjects() {
		pending, err := s.describePending(project)
		if err != nil {
			return list, err
		}
		if pending.State != apitype.StateSynced {
			list.Pending = append(list.Pending, pending)
		}
	}
	return list, nil
}

func (s *Server) describePending(project catalog.Project) (pending apitype.PendingProject, err error) {
	pending = apitype.PendingProject{Project: project.Name, State: s.getState(project)}
	missingCount := s.peer.Content().CountMissing(project.ID)
	if missingCount > 0 {
		pending.Files, err = s.listPendingFiles(project)
	}
	missingVersions := english.Plural(int(missingCount), "file version", "")
	switch {
	case pending.State == apitype.StateUpgradeRequired:
		pending.Reason, pending.Files = "not syncing until this device is upgraded", nil
	case s.peer.IsRevoked():
		pending.Reason = "not syncing, because this device is revoked"
	case s.peer.Store().IsReadOnly() && pending.State == apitype.StateSyncing:
		pending.Reason = "not receiving changes, because this device is read-only"
	case pending.State == apitype.StateCatchingUp:
		pending.Reason, pending.Devices = "catching up, waiting for claims", s.listOtherSubscribers(project)
	case pending.State == apitype.StateOffline:
		pending.Reason, pending.Devices = "offline, waiting for a connection", s.listOtherSubscribers(project)
	case len(pending.Files) == 0:
		pending.Reason = "reconciling claims"
	case s.isDiskFull():
		pending.Reason = "disk full, waiting for space for " + missingVersions
	default:
		pending.Reason = "waiting for the content of " + missingVersions
	}
	return pending, err
}

// listOtherSubscribers falls back to the catalog's, which a sole subscriber must catch up with.
func (s *Server) listOtherSubscribers(project catalog.Project) []apitype.AwaitedDevice {
	var ids []claim.DeviceID
	for _, projectID := range []claim.ProjectID{project.ID, s.peer.Catalog().ProjectID()} {
		for _, subscriber := range s.peer.Catalog().ListSubscribers(projectID) {
			if subscriber.Device != s.peer.DeviceID() {
				ids = append(ids, subscriber.Device)
			}
		}
		if len(ids) > 0 {
			break
		}
	}
	return s.describeAwaitedDevices(ids)
}

func (s *Server) describeAwaitedDevices(ids []claim.DeviceID) []apitype.AwaitedDevice {
	links := s.peer.Transport().ListLinks()
	slices.SortFunc(ids, claim.DeviceID.Compare)
	devices := make([]apitype.AwaitedDevice, min(len(ids), maxAwaitedDevices))
	for index, id := range ids[:len(devices)] {
		isConnected := slices.ContainsFunc(links, func(link *transport.Link) bool { return link.Remote() == id })
		devices[index] = apitype.AwaitedDevice{ID: id.String(), Name: s.getDeviceName(id), Connected: isConnected}
	}
	return devices
}

func (s *Server) listPendingFiles(project catalog.Project) ([]apitype.PendingFile, error) {
	var missingTrees []completeness.MissingTree
	err := s.peer.Retention().ScanAwaited(project.ID, func(missing completeness.MissingTree) bool {
		missingTrees = append(missingTrees, missing)
		return len(missingTrees) < maxPendingFiles
	})
	transfers := s.peer.Replication().ListTransfers()
	files := make([]apitype.PendingFile, len(missingTrees))
	for index, missing := range missingTrees {
		path, _, pathErr := s.peer.Fold().GetPath(project.ID, missing.Permanode)
		isCurrent, currentErr := s.peer.Fold().IsCurrent(project.ID, missing.Permanode, missing.Root)
		err = errors.Join(err, pathErr, currentErr)
		transfer := findTransfer(transfers, project.ID, missing)
		files[index] = apitype.PendingFile{
			Path: slashpath.Join(project.Name, path), Ref: missing.Root.Ref.String(), Current: isCurrent,
			Size: missing.Root.Size, ReceivedBytes: min(transfer.ReceivedBytes, missing.Root.Size), Devices: s.describeAwaitedDevices(transfer.Sources),
		}
	}
	return files, err
}

// findTransfer returns the download of missing. If no device is sending it, its source is the author.
func findTransfer(transfers []fetch.Transfer, project claim.ProjectID, missing completeness.MissingTree) (found fetch.Transfer) {
	for _, transfer := range transfers {
		if transfer.Project == project && transfer.Root == missing.Root {
			found = transfer
		}
	}
	if len(found.Sources) == 0 {
		found.Sources = []claim.DeviceID{missing.Author}
	}
	return found
}
