package api

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

func (s *Server) getPoolStatus(call *call) (apitype.PoolStatus, error) {
	return s.describePool(call.ctx, nil, nil)
}

func (s *Server) describePool(ctx context.Context, notices []string, err error) (apitype.PoolStatus, error) {
	if err != nil {
		return apitype.PoolStatus{}, err
	}
	status := s.peer.Pool().GetStatus(ctx)
	status.Notices = append(notices, status.Notices...)
	return status, nil
}

// resolveProjectNames returns the distinct projects with the given names.
func (s *Server) resolveProjectNames(ctx context.Context, names []string) (projects []catalog.Project, err error) {
	for _, name := range names {
		id, err := s.peer.ResolveProject(ctx, strings.TrimSuffix(name, "/"))
		if err != nil {
			return nil, err
		}
		if project, _ := s.peer.Catalog().GetProject(id); !slices.Contains(projects, project) {
			projects = append(projects, project)
		}
	}
	return projects, nil
}

func (s *Server) joinPool(call *call, request apitype.PoolJoinRequest) (apitype.PoolStatus, error) {
	projects, err := s.resolveProjectNames(call.ctx, request.Projects)
	if err != nil {
		return apitype.PoolStatus{}, err
	}
	accepted := catalog.ProjectSet{IsAll: len(projects) == 0}
	for _, project := range projects {
		accepted.Names = append(accepted.Names, project.Name)
	}
	notices, err := s.peer.Pool().Join(call.ctx, request.CapacityBytes, accepted)
	return s.describePool(call.ctx, notices, err)
}

func (s *Server) leavePool(call *call, request apitype.PoolLeaveRequest) (apitype.PoolStatus, error) {
	timeout, err := parseField("timeout", request.Timeout, units.ParseDuration)
	if err != nil {
		return apitype.PoolStatus{}, err
	}
	ctx := call.ctx
	if request.Timeout != "" {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	notices, err := s.peer.Pool().Leave(ctx)
	return s.describePool(call.ctx, notices, err)
}

func (s *Server) updateProject(call *call, request apitype.ProjectSettingsRequest) (apitype.Mutation, error) {
	if request.Copies == nil {
		return apitype.Mutation{}, errcode.Invalid.Errorf("field copies is required")
	}
	id, err := s.peer.ResolveProject(call.ctx, strings.TrimSuffix(call.operand, "/"))
	if err != nil {
		return apitype.Mutation{}, err
	}
	return describeMutation(s.peer.Pool().SetCopyCount(call.ctx, id, *request.Copies))
}

func (s *Server) getHealth(call *call) (apitype.Health, error) {
	query := call.request.URL.Query()
	// Without the catalog, projects and hosts may be missing from the answer.
	if err := s.peer.Replication().WaitUntilReady(call.ctx, s.peer.Catalog().ProjectID()); err != nil {
		return apitype.Health{}, err
	}
	without, err := s.findDeviceIDs(query["without"])
	if err != nil {
		return apitype.Health{}, err
	}
	projects := slices.DeleteFunc(s.peer.Catalog().ListProjects(), func(project catalog.Project) bool { return project.Role == catalog.RoleNone })
	if query.Has("project") {
		if projects, err = s.resolveProjectNames(call.ctx, query["project"]); err != nil {
			return apitype.Health{}, err
		}
	}
	failedDisks, err := s.listFailedDisks(call.ctx)
	health := s.peer.Pool().GetHealth(call.ctx, projects, without)
	health.FailedDisks = failedDisks
	return health, errors.Join(err, call.ctx.Err())
}

// checkRemoval describes the dry run of a removal, with the projects that it puts at risk.
func (s *Server) checkRemoval(call *call, change peer.MembershipChange) apitype.MemberRemoval {
	ids := listDeviceIDs(change.Revoked)
	removal := apitype.MemberRemoval{
		Devices: s.describeDevices(change.Revoked), AtRisk: s.peer.Pool().ListProjectsAtRisk(call.ctx, ids), Warnings: s.formatSideEffects(change),
	}
	if change.MayLackProjects && len(removal.AtRisk) == 0 {
		removal.AtRisk = []apitype.ProjectHealth{{
			Project: "(unknown)", State: apitype.HealthUnknown, Causes: []apitype.HealthCause{apitype.HealthNoAnswer}, Short: []apitype.FileCopies{},
			Reasons: []string{"no other device answers, so this device may not know all projects of the member"},
		}}
	}
	return removal
}

func (s *Server) removeMember(call *call, request apitype.MemberRemovalRequest) (removal apitype.MemberRemoval, err error) {
	if request.DryRun {
		change, err := s.peer.RemoveMember(call.ctx, request.Member, true)
		if err != nil {
			return removal, err
		}
		return s.checkRemoval(call, change), call.ctx.Err()
	}
	change, err := s.peer.RemoveMemberAfterCheck(call.ctx, request.Member, func(change peer.MembershipChange) error {
		if removal = s.checkRemoval(call, change); len(removal.AtRisk) > 0 {
			return errcode.Conflict.Errorf("nothing was changed: the devices of member %q may have the only copies of files in project %q",
				request.Member, removal.AtRisk[0].Project)
		}
		return nil
	})
	if request.Force && errors.Is(err, errcode.Conflict) {
		change, err = s.peer.RemoveMember(call.ctx, request.Member, false)
	}
	if err != nil {
		return removal, err
	}
	removal.Devices, removal.Warnings = s.describeDevices(change.Revoked), s.formatSideEffects(change)
	for index := range removal.Devices {
		removal.Devices[index].Revoked = true
	}
	return removal, nil
}

// addDeviceStatuses fills the fields of described, which is parallel to devices, that come from status records and the pool.
func (s *Server) addDeviceStatuses(ctx context.Context, devices []catalog.Device, described []apitype.Device) error {
	statuses, err := s.peer.Pool().ListDeviceStatuses(ctx)
	for index, device := range devices {
		if status, isKnown := statuses[device.ID]; isKnown {
			described[index].LastSeen, described[index].Release, described[index].FreeBytes = status.LastSeen, status.Release, &status.FreeBytes
		}
		described[index].Host = !device.IsRevoked && s.peer.Catalog().GetHosting(device.ID).IsHost()
	}
	return err
}

func (r metricRegistry) addHealth(summary *apitype.HealthSummary) {
	if summary == nil {
		return
	}
	r.addGauge("pool_projects", "Projects in the pool.", nil, int64(summary.ProjectCount))
	r.addGauge("pool_short_projects", "Projects in the pool that are short of copies.", nil, int64(summary.ShortProjectCount))
	r.addGauge("pool_unknown_projects", "Projects in the pool whose copies no host has counted.", nil, int64(summary.UnknownProjectCount))
	r.addGauge("pool_short_versions", "Versions that are short of copies.", nil, summary.ShortCount)
	r.addGauge("pool_no_copy_versions", "Versions that no host has.", nil, summary.NoCopyCount)
	r.addGauge("pool_missing_bytes", "Size of the copies that the pool lacks.", nil, summary.MissingBytes)
}
