package api

import (
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/purge"
)

func (s *Server) purgePath(call *call, request apitype.PurgeRequest) (apitype.PurgePlan, error) {
	target, err := s.resolvePath(call.ctx, request.Path)
	if err != nil {
		return apitype.PurgePlan{}, err
	}
	plan, err := s.peer.Purges().PurgePath(call.ctx, target.project, target.path, request.Confirm)
	return plan, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}

func (s *Server) prunePath(call *call, request apitype.PruneRequest) (apitype.PurgePlan, error) {
	policy, err := purge.ParsePolicy(request)
	if err != nil {
		return apitype.PurgePlan{}, err
	}
	target, err := s.resolvePath(call.ctx, request.Path)
	if err != nil {
		return apitype.PurgePlan{}, err
	}
	plan, err := s.peer.Purges().PrunePath(call.ctx, target.project, target.path, policy, request.Confirm)
	return plan, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}

func (s *Server) listPurges(call *call) (apitype.PurgeList, error) {
	return s.peer.Purges().QueryPurges(call.ctx)
}

func (s *Server) cancelPurge(call *call, request apitype.PurgeCancelRequest) (apitype.Purge, error) {
	return s.peer.Purges().CancelPurge(call.ctx, request.ID)
}

func (s *Server) getDiskUsage(call *call) (apitype.DiskUsage, error) {
	if strings.Trim(call.operand, "/") == "" {
		return s.peer.Purges().MeasureProjects(call.ctx)
	}
	target, err := s.resolvePath(call.ctx, call.operand)
	if err != nil {
		return apitype.DiskUsage{}, err
	}
	usage, err := s.peer.Purges().MeasurePath(call.ctx, target.project, target.path)
	return usage, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}
