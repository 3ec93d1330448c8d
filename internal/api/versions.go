package api

import (
	"cmp"
	"fmt"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/namespace"
)

func (s *Server) restoreEntry(call *call, request apitype.RestoreRequest) (apitype.ChangeSummary, error) {
	version, versionErr := parseField("version", request.Version, blob.ParseRef)
	at, atErr := parseField("at", request.At, s.parseTime)
	if err := cmp.Or(versionErr, atErr); err != nil {
		return apitype.ChangeSummary{}, err
	}
	if request.Version != "" && request.At != "" {
		return apitype.ChangeSummary{}, errcode.Invalid.Errorf("fields version and at exclude each other")
	}
	target, err := s.resolvePath(call.ctx, request.Path)
	if err != nil {
		return apitype.ChangeSummary{}, err
	}
	summary, err := s.peer.Namespace().Restore(call.ctx, target.project.ID, target.path,
		namespace.RestoreOptions{Version: version, At: at, DeleteNewer: request.DeleteNewer})
	return apitype.ChangeSummary{Claim: formatRef(summary.Claim), ChangedCount: summary.ChangedCount}, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}

func (s *Server) revertDevice(call *call, request apitype.RevertRequest) (total apitype.ChangeSummary, err error) {
	since, err := s.parseTime(request.Since)
	if err != nil {
		return total, fmt.Errorf("field since: %w", err)
	}
	device, err := s.peer.Catalog().FindDevice(request.Device)
	if err != nil {
		return total, err
	}
	projects, err := s.resolveProjects(call.ctx, request.Projects)
	if err != nil {
		return total, err
	}
	for _, project := range projects {
		summary, err := s.peer.Namespace().RevertDevice(call.ctx, project.ID, device.ID, since)
		if err != nil {
			return total, fmt.Errorf("revert in project %q, after %d changes in other projects: %w", project.Name, total.ChangedCount, err)
		}
		total.Claim = cmp.Or(formatRef(summary.Claim), total.Claim)
		total.ChangedCount += summary.ChangedCount
	}
	return total, nil
}

func (s *Server) listHistory(call *call) (apitype.History, error) {
	target, err := s.resolvePath(call.ctx, call.operand)
	if err != nil {
		return apitype.History{}, err
	}
	versions, err := s.peer.Namespace().ListHistory(call.ctx, target.project.ID, target.path)
	history := apitype.History{Versions: make([]apitype.Version, len(versions))}
	for index, version := range versions {
		history.Versions[index] = apitype.Version{
			Claim:      version.Claim.String(),
			Ref:        formatRef(version.Content.Root.Ref),
			Author:     version.Author.String(),
			AuthorName: s.getDeviceName(version.Author),
			Timestamp:  convertTime(version.WriteTime),
			Size:       version.Content.GetSize(),
			Bundle:     version.Content.IsBundle(),
			Deleted:    version.IsDeleted,
		}
	}
	return history, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}
