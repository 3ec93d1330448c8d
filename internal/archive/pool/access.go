package pool

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Only a device with a role in a project hosts it. A host whose access has ended is a former host until it has no copy.
// The group treats it as a leaving one, and reads its log to find sources, but sends it no record. It plans as if it were
// alone, so it releases each copy as soon as other devices confirm that.

func hasRole(known *catalog.Catalog, device claim.DeviceID, id claim.ProjectID) bool {
	return known.GetRole(device, id) != catalog.RoleNone
}

// isFormer reports whether the access of device to a project has ended.
func isFormer(known *catalog.Catalog, device claim.DeviceID, id claim.ProjectID) bool {
	return !hasRole(known, device, id) && known.HasEverHadRole(device, id, catalog.RoleRead)
}

func isAccepting(known *catalog.Catalog, device claim.DeviceID, hosting catalog.Hosting, project catalog.Project) bool {
	return hosting.Accepted.Contains(project.Name) && hasRole(known, device, project.ID)
}

// excludeEndedProjects removes from accepted the projects to which this device's access has ended.
func (s *Service) excludeEndedProjects(accepted catalog.ProjectSet, projects []catalog.Project) catalog.ProjectSet {
	hasEnded := func(project catalog.Project) bool {
		return project.Role == catalog.RoleNone && accepted.Contains(project.Name) && isFormer(s.options.Catalog, s.self, project.ID)
	}
	if !slices.ContainsFunc(projects, hasEnded) {
		return accepted
	}
	var remaining catalog.ProjectSet
	for _, project := range projects {
		if accepted.Contains(project.Name) && project.Role != catalog.RoleNone {
			remaining.Names = append(remaining.Names, project.Name)
		}
	}
	return remaining
}

// checkLogAccess returns nil if device may get the records and the position of a log.
func (h *host) checkLogAccess(device claim.DeviceID, key logKey, ids map[projectKey]claim.ProjectID) error {
	id, isServed := ids[key.project]
	switch {
	case key.project == summaryProject:
		return nil
	case !isServed:
		return errNoHost
	case key.host == computeHostKey(device):
		return nil // It has signed them.
	}
	return h.options.Catalog.CheckAccess(device, id)
}

// removeRefusedLogs removes the logs that device may not get. It returns those that it may get once the two devices have
// the same access settings.
func (h *host) removeRefusedLogs(device claim.DeviceID, ends positions) (postponed []logKey) {
	ids := h.ledger.listProjectIDs()
	maps.DeleteFunc(ends, func(key logKey, _ position) bool {
		err := h.checkLogAccess(device, key, ids)
		if errors.Is(err, errcode.CatchingUp) {
			postponed = append(postponed, key)
		}
		return err != nil
	})
	return postponed
}

// waitForAgreement lets the access settings of remote arrive, which its request for the logs in starts may have overtaken.
// A response without those logs would look complete.
func (h *host) waitForAgreement(ctx context.Context, remote claim.DeviceID, starts positions) error {
	postponed, ids := h.removeRefusedLogs(remote, maps.Clone(starts)), h.ledger.listProjectIDs()
	for _, key := range postponed {
		if err := h.options.Catalog.WaitForAccess(ctx, remote, ids[key.project]); errors.Is(err, errcode.CatchingUp) {
			return err
		}
	}
	return nil
}

// describeExcludedHosts returns "" unless a private project has too few hosts, and others lack only the access.
func (s *Service) describeExcludedHosts(project catalog.Project, health apitype.ProjectHealth) string {
	known := s.options.Catalog
	copyCount, _ := known.GetCopyCount(project.ID)
	isLimited := slices.Contains(health.Causes, apitype.HealthTooFewHosts) || slices.Contains(health.Causes, apitype.HealthPoolFull)
	if !project.IsPrivate || copyCount == 0 {
		return ""
	}
	excludedCount, permittedCount, members := 0, 0, map[string]bool{}
	for _, listed := range known.ListHosts() {
		if isAccepting(known, listed.ID, listed.Hosting, project) {
			permittedCount, members[listed.MemberName] = permittedCount+1, true
		} else if listed.Accepted.Contains(project.Name) {
			excludedCount++
		}
	}
	if excludedCount == 0 || (len(members) >= copyCount && !isLimited) {
		return ""
	}
	return fmt.Sprintf(`the project is private, so only %s of %s may hold its %s; "pmesh project grant" can add any of the %s`,
		english.Plural(permittedCount, "host", ""), english.Plural(len(members), "member", ""), english.Plural(copyCount, "copy", "copies"),
		english.Plural(excludedCount, "other host", ""))
}

// listReleaseNotices names the projects of which this device is a former host.
func (s *Service) listReleaseNotices() (notices []string) {
	h := s.host.Load()
	for _, project := range s.options.Catalog.ListProjects() {
		if h == nil || !project.IsHosted || project.Role != catalog.RoleNone {
			continue
		}
		notice := fmt.Sprintf("the access of this device to project %q has ended, so it frees its copies once other devices confirm them", project.Name)
		if reason := h.releaseReason.Load(); reason != nil {
			notice += "; " + *reason
		}
		notices = append(notices, notice)
	}
	return notices
}
