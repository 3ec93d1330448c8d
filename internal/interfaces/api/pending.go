package api

import (
	"context"
	"errors"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const maxAwaitedDevices = 5

func (s *Server) getState(project catalog.Project) apitype.State {
	state := s.peer.Replication().GetState(project.ID)
	if state == apitype.StateSynced && s.peer.IsRevoked() { // Its neighbors are revoked too, or have not heard of it.
		return apitype.StateOffline
	}
	if state != apitype.StateCatchingUp && s.describeAccessProblem(project) != "" {
		return apitype.StateOffline
	}
	if state == apitype.StateSynced && len(s.listOutdatedSubscribers(project)) > 0 {
		return apitype.StateSyncing
	}
	return state
}

func (s *Server) listPending(call *call) (apitype.PendingList, error) {
	list := apitype.PendingList{Pending: []apitype.PendingProject{}}
	transfers := s.peer.Replication().ListTransfers()
	for _, project := range s.peer.Catalog().ListSubscribedProjects() {
		pending, err := s.describePending(call.ctx, project, transfers)
		if err != nil {
			return list, err
		}
		if pending.State != apitype.StateSynced {
			list.Pending = append(list.Pending, pending)
		} else if len(pending.Files) > 0 {
			list.Fetching = append(list.Fetching, pending)
		}
	}
	return list, nil
}

func (s *Server) describePending(ctx context.Context, project catalog.Project, transfers []fetch.Transfer) (pending apitype.PendingProject, err error) {
	pending = apitype.PendingProject{Project: project.Name, State: s.getState(project)}
	err = s.addPendingFiles(ctx, project, transfers, &pending)
	missingVersions := english.Plural(int(pending.MissingCount), "file version", "")
	storeErr, outdated := s.peer.Replication().GetStoreError(project.ID), s.listOutdatedSubscribers(project)
	switch accessProblem := s.describeAccessProblem(project); {
	case pending.State == apitype.StateUpgradeRequired:
		pending.Reason, pending.Files = "not syncing until this device is upgraded", nil
	case s.peer.IsRevoked():
		pending.Reason = "not syncing, because this device is revoked"
	case accessProblem != "":
		pending.Reason, pending.Files = "not syncing: "+accessProblem, nil
	case s.peer.Store().IsReadOnly() && pending.State == apitype.StateSyncing:
		pending.Reason = "not receiving changes, because this device is read-only"
	case errors.Is(storeErr, errcode.DiskFull):
		pending.Reason = "disk full, waiting for space for received changes"
	case storeErr != nil:
		pending.Reason = "cannot store received changes: " + storeErr.Error()
	case len(outdated) > 0 && len(pending.Files) == 0:
		pending.Reason, pending.Devices = "waiting for the upgrade of devices that run an earlier release", s.describeAwaitedDevices(outdated)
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

// describeAwaitedDevices omits revoked devices, from which nothing can arrive.
func (s *Server) describeAwaitedDevices(ids []claim.DeviceID) []apitype.AwaitedDevice {
	ids = slices.DeleteFunc(ids, func(id claim.DeviceID) bool {
		device, _ := s.peer.Catalog().GetDevice(id)
		return device.IsRevoked
	})
	links := s.peer.Transport().ListLinks()
	slices.SortFunc(ids, claim.DeviceID.Compare)
	devices := make([]apitype.AwaitedDevice, min(len(ids), maxAwaitedDevices))
	for index, id := range ids[:len(devices)] {
		isConnected := slices.ContainsFunc(links, func(link *transport.Link) bool { return link.Remote() == id })
		devices[index] = apitype.AwaitedDevice{ID: id.String(), Name: s.getDeviceName(id), Connected: isConnected}
	}
	return devices
}
