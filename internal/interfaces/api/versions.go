package api

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

func (s *Server) restoreEntry(call *call, request apitype.RestoreRequest) (apitype.ChangeSummary, error) {
	version, versionErr := parseField("version", request.Version, parseID)
	at, atErr := parseField("at", request.At, s.parseTime)
	wait, waitErr := parseField("wait", request.Wait, parseWait)
	if err := cmp.Or(versionErr, atErr, waitErr); err != nil {
		return apitype.ChangeSummary{}, err
	}
	if request.Version != "" && request.At != "" {
		return apitype.ChangeSummary{}, errcode.Invalid.Errorf("fields version and at exclude each other")
	}
	target, expected, err := s.resolveExpected(call.ctx, request.Path, request.Precondition)
	if err != nil {
		return apitype.ChangeSummary{}, err
	}
	realTarget := s.findRealLocation(call.ctx, target)
	summary, err := s.peer.Namespace().Restore(call.ctx, target.project.ID, target.path, namespace.RestoreOptions{
		Version: version, At: at, DeleteNewer: request.DeleteNewer, IsDeleted: request.Deleted, Expected: expected, Wait: wait,
	})
	outcome, err := s.describeOutcome(call.ctx, realTarget, summary.Claim, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err))
	return apitype.ChangeSummary{Claim: outcome.Claim, ChangedCount: summary.ChangedCount, PurgedCount: summary.PurgedCount, OmittedCount: summary.OmittedCount, Entry: outcome.Entry}, err
}

// parseWait never returns zero, which would select the default.
func parseWait(text string) (time.Duration, error) {
	wait, err := units.ParseDuration(text)
	return max(wait, time.Nanosecond), err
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
	// The cancels come first, so that the revert sees the versions. They need no subscription.
	var namedProjects []catalog.Project
	if len(request.Projects) > 0 {
		namedProjects = projects
	}
	if total.CanceledPurgeCount, err = s.peer.Purges().CancelDevicePurges(call.ctx, device.ID, since, namedProjects); err != nil {
		return total, fmt.Errorf("cancel the device's purges: %w", err)
	}
	var failures []error
	for _, project := range projects {
		summary, err := s.peer.Namespace().RevertDevice(call.ctx, project.ID, device.ID, since)
		s.logger.Info("reverted a device", "device", device.Name, "device_id", device.ID, "since", since, "project", project.Name,
			"changed_count", summary.ChangedCount, "error", err)
		if err != nil {
			failures = append(failures, fmt.Errorf("project %q: %w", project.Name, err))
		}
		total.Claim = cmp.Or(formatRef(summary.Claim), total.Claim)
		total.ChangedCount += summary.ChangedCount
		total.PurgedCount += summary.PurgedCount
		for _, path := range summary.DerivedPaths {
			total.DerivedPaths = append(total.DerivedPaths, formatRemotePath(project, path))
		}
	}
	if len(request.Projects) == 0 {
		failures = append(failures, s.checkAllSubscribed(device.ID))
	}
	if err := errors.Join(failures...); err != nil {
		return total, fmt.Errorf("the revert is incomplete after %d changes: %w", total.ChangedCount, err)
	}
	return total, nil
}

// checkAllSubscribed names the projects that this device cannot revert, among those in which device can have claims.
func (s *Server) checkAllSubscribed(device claim.DeviceID) (err error) {
	var unsubscribed, forbidden []string
	for _, project := range s.peer.Catalog().ListProjects() {
		switch {
		case project.Mode != catalog.ModeNone || !s.peer.Catalog().IsValidAuthor(device, project.ID):
		case project.Role == catalog.RoleWrite:
			unsubscribed = append(unsubscribed, project.Name)
		default:
			forbidden = append(forbidden, project.Name)
		}
	}
	if len(unsubscribed) > 0 {
		err = errcode.NotSubscribed.Errorf(`this device does not subscribe to the projects %q; run "pmesh project follow" for them, then revert again`, unsubscribed)
	}
	if len(forbidden) > 0 {
		err = errors.Join(err, errcode.Forbidden.Errorf("this device has no write access to the projects %q; revert again on a device that has it", forbidden))
	}
	return err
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
			Claim:      version.ID.String(),
			Ref:        formatRef(version.Content.Root.Ref),
			Author:     version.Author.String(),
			AuthorName: s.getDeviceName(version.Author),
			Timestamp:  convertTime(version.WriteTime),
			Size:       version.Content.GetSize(),
			Bundle:     version.Content.IsBundle(),
			Deleted:    version.IsDeleted,
			Merged:     version.IsMerged,
		}
		for _, input := range version.MergeInputs {
			history.Versions[index].Inputs = append(history.Versions[index].Inputs, input.String())
		}
	}
	if err == nil {
		var values []namespace.AttributeValue
		values, err = s.peer.Namespace().ListAttributeHistory(call.ctx, target.project.ID, target.path)
		history.Attributes = describeAttributeValues(values, s.getDeviceName)
	}
	return history, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}
