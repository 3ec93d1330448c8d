package api

import (
	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

func (s *Server) evictPath(call *call, request apitype.PathRequest) (apitype.Eviction, error) {
	target, err := s.resolvePath(call.ctx, request.Path)
	if err != nil {
		return apitype.Eviction{}, err
	}
	result, err := s.peer.Retention().EvictPath(call.ctx, target.project.ID, target.path)
	return result, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}

func (s *Server) fetchPath(call *call, request apitype.PathRequest) (apitype.FetchResult, error) {
	query, fetchPath := call.parseQuery(), s.peer.Retention().FetchPath
	if parseOption(query, "background", units.ParseBool) {
		fetchPath = s.peer.Retention().StartFetch
	}
	if query.err != nil {
		return apitype.FetchResult{}, query.err
	}
	target, err := s.resolvePath(call.ctx, request.Path)
	if err != nil {
		return apitype.FetchResult{}, err
	}
	result, err := fetchPath(call.ctx, target.project.ID, target.path)
	return result, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}

// dropProject accepts a project without a subscription, whose drop may have been interrupted.
func (s *Server) dropProject(call *call) (apitype.Eviction, error) {
	query := call.parseQuery()
	discards := parseOption(query, "discard", units.ParseBool)
	if query.err != nil {
		return apitype.Eviction{}, query.err
	}
	project, err := s.peer.ResolveProject(call.ctx, call.operand)
	if err == nil && s.peer.Catalog().CheckWriteAccess(project) == nil {
		err = s.waitBrieflyForDrive(call.ctx, project, "")
	}
	switch {
	case err != nil:
		return apitype.Eviction{}, err
	case discards:
		return s.peer.Retention().DiscardProject(call.ctx, project)
	}
	return s.peer.Retention().DropProject(call.ctx, project)
}

func (s *Server) reclaimSpace(call *call) (apitype.Eviction, error) {
	query := call.parseQuery()
	freesCache := parseOption(query, "cache", units.ParseBool)
	if query.err != nil {
		return apitype.Eviction{}, query.err
	}
	return s.peer.Retention().ReclaimSpace(call.ctx, freesCache)
}

func (s *Server) pinPath(call *call, request apitype.PathRequest) (apitype.PinResult, error) {
	target, err := s.resolvePath(call.ctx, request.Path)
	if err != nil {
		return apitype.PinResult{}, err
	}
	result, err := s.peer.Retention().PinPath(call.ctx, target.project.ID, target.path)
	return result, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}

func (s *Server) unpinPath(call *call, request apitype.PathRequest) (apitype.PinList, error) {
	target, err := s.resolvePath(call.ctx, request.Path)
	if err != nil {
		return apitype.PinList{}, err
	}
	hasChanged, err := s.peer.Retention().UnpinPath(call.ctx, target.project.ID, target.path)
	if err != nil {
		return apitype.PinList{}, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
	}
	list, err := s.listPins(call)
	list.Unchanged = !hasChanged
	return list, err
}

func (s *Server) listPins(*call) (apitype.PinList, error) { return s.peer.Retention().ListPins() }

// newLocalDescriber returns describeEntry with the fields that say what this device holds of a project. An index error
// leaves them empty, because the lookups of the listing itself report it.
func (s *Server) newLocalDescriber(project claim.ProjectID) func(namespace.Entry) apitype.Entry {
	pinned, _ := s.peer.Retention().GetPinnedFiles(project)
	return func(entry namespace.Entry) apitype.Entry {
		described := s.describeEntry(entry)
		if described.Pinned = !entry.IsDeleted && pinned.Contains(entry.Path); !entry.IsComplete && !entry.Claim.IsZero() {
			described.Availability, _ = s.peer.Retention().GetAvailability(project, entry.Claim, entry.Content.Root)
		}
		return described
	}
}
