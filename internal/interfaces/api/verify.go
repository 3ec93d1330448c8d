package api

import (
	"cmp"
	"context"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/scrub"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

func (s *Server) verifyStore(call *call, request apitype.VerifyRequest) (report apitype.VerifyReport, err error) {
	repairTimeout, err := parseField("wait", cmp.Or(request.Wait, scrub.DefaultRepairTimeout.String()), units.ParseDuration)
	if err != nil {
		return report, err
	}
	device, projects, err := s.resolveComparison(request.Against)
	if err != nil {
		return report, err
	}
	if report, err = s.peer.Scrubber().Verify(call.ctx, repairTimeout); err == nil {
		report.Differences = s.compareProjects(call.ctx, device, projects)
	}
	return report, err
}

// resolveComparison returns a device and the projects that both it and this one keep. An empty nameOrID gives none.
func (s *Server) resolveComparison(nameOrID string) (id claim.DeviceID, projects []catalog.Project, err error) {
	if nameOrID == "" {
		return id, nil, nil
	}
	device, err := s.findOtherDevice(nameOrID)
	if err != nil {
		return id, nil, err
	}
	for _, project := range s.peer.Catalog().ListSubscribedProjects() {
		if project.Mode == catalog.ModeKeep && s.peer.Catalog().GetMode(device.ID, project.ID) == catalog.ModeKeep {
			projects = append(projects, project)
		}
	}
	if len(projects) == 0 {
		return id, nil, errcode.NotSubscribed.Errorf("device %q keeps none of the projects that this device keeps", device.Name)
	}
	return device.ID, projects, nil
}

func (s *Server) findOtherDevice(nameOrID string) (catalog.Device, error) {
	device, err := s.peer.Catalog().FindDevice(nameOrID)
	if err == nil && device.ID == s.peer.DeviceID() {
		err = errcode.Invalid.Errorf("cannot compare with device %q, which is this device", device.Name)
	}
	return device, err
}

func (s *Server) compareProjects(ctx context.Context, device claim.DeviceID, projects []catalog.Project) (differences []apitype.ContentDifference) {
	for _, project := range projects {
		difference, err := s.compareProject(ctx, device, project)
		if err != nil {
			return append(differences, apitype.ContentDifference{Project: project.Name, Error: err.Error()})
		}
		differences = append(differences, difference)
	}
	return differences
}

func (s *Server) compareProject(ctx context.Context, device claim.DeviceID, project catalog.Project) (apitype.ContentDifference, error) {
	difference, err := s.peer.Replication().CompareContent(ctx, project.ID, device)
	return apitype.ContentDifference{
		Project: project.Name, LocalOnlyCount: difference.LocalOnlyCount, RemoteOnlyCount: difference.RemoteOnlyCount, ReconcileBytes: difference.ByteCount,
	}, err
}

func (s *Server) compareContent(call *call, request apitype.CompareRequest) (difference apitype.ContentDifference, err error) {
	project, err := s.resolveProject(call.ctx, request.Project)
	if err != nil {
		return difference, err
	}
	device, err := s.findOtherDevice(request.Device)
	if err != nil {
		return difference, err
	}
	if s.peer.Catalog().GetMode(device.ID, project.ID) == catalog.ModeNone {
		return difference, errcode.NotSubscribed.Errorf("device %q does not subscribe to project %q", device.Name, project.Name)
	}
	return s.compareProject(call.ctx, device.ID, project)
}
