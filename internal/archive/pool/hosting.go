package pool

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// statusTimeout bounds the search for a host that describes the pool.
	statusTimeout = 5 * time.Second
	// The end of leaving is polled at an interval that doubles within these bounds.
	minLeavePollInterval = 20 * time.Millisecond
	maxLeavePollInterval = 500 * time.Millisecond
)

// Join makes this device a host of projects, or changes its capacity and its projects. It ends any leaving.
func (s *Service) Join(ctx context.Context, capacityBytes int64, projects catalog.ProjectSet) (notices []string, err error) {
	if capacityBytes <= 0 || capacityBytes > catalog.MaxCapacityBytes {
		return nil, errcode.Invalid.Errorf("the capacity is %d bytes, but must be from 1 byte to %s", capacityBytes, humanize.IBytes(catalog.MaxCapacityBytes))
	}
	if !s.options.Catalog.IsMember(s.self) {
		return nil, errcode.Conflict.Errorf("this device is revoked, so it cannot be a host")
	}
	s.hostingMutex.Lock()
	defer s.hostingMutex.Unlock()
	accepted := projects.Union(catalog.ProjectSet{})
	served := s.options.Catalog.GetHosting(s.self).Served.Union(accepted)
	packs := s.options.Store
	if usableBytes := max(0, packs.FreeBytes()-packs.ReserveBytes()) + packs.Stats().StoredBytes; usableBytes < capacityBytes {
		notices = append(notices, fmt.Sprintf("the disk has room for only %s of the capacity, and the host takes no more than fits above the reserve", humanize.IBytes(uint64(usableBytes))))
	}
	return notices, s.commitHosting(ctx, catalog.Hosting{CapacityBytes: capacityBytes, Accepted: accepted, Served: served})
}

func (s *Service) commitHosting(ctx context.Context, hosting catalog.Hosting) error {
	_, err := s.options.CommitClaim(ctx, func(now time.Time) (claim.Body, error) { return s.options.Catalog.BuildHosting(hosting, now), nil })
	return err
}

// Leave stops taking copies, and returns once other devices have taken over all of them and their space is free. If ctx
// ends first, the error is errcode.Incomplete, and the device goes on leaving. It does nothing on a device that is no host.
func (s *Service) Leave(ctx context.Context) (notices []string, err error) {
	if s.options.Catalog.GetHosting(s.self).Served.IsEmpty() {
		return []string{"this device is not a host"}, nil
	}
	if err := s.beginLeaving(ctx); err != nil {
		return nil, err
	}
	var hosting catalog.Hosting
	err = timing.PollUntil(ctx, minLeavePollInterval, maxLeavePollInterval, func() bool {
		if !s.hostingMutex.TryLock() {
			return false
		}
		defer s.hostingMutex.Unlock()
		hosting, notices = s.options.Catalog.GetHosting(s.self), s.dropNotices
		return hosting.Served.IsEmpty() || !hosting.Accepted.IsEmpty()
	})
	if err != nil {
		return nil, errcode.Incomplete.Errorf("this device is still leaving the pool, and goes on in the background: %s", s.describeLeaving())
	}
	if !hosting.Accepted.IsEmpty() {
		return nil, errcode.Conflict.Errorf("this device has joined the pool again")
	}
	return notices, nil
}

func (s *Service) beginLeaving(ctx context.Context) error {
	if !s.options.Catalog.IsMember(s.self) {
		return errcode.Conflict.Errorf("this device is revoked, so its copies no longer count, and it cannot hand them over")
	}
	if s.options.Catalog.GetHosting(s.self).Accepted.IsEmpty() {
		return nil
	}
	s.hostingMutex.Lock()
	defer s.hostingMutex.Unlock()
	hosting := s.options.Catalog.GetHosting(s.self)
	hosting.Accepted, s.dropNotices = catalog.ProjectSet{}, nil
	return s.commitHosting(context.WithoutCancel(ctx), hosting)
}

func (s *Service) describeLeaving() string {
	h := s.host.Load()
	if h == nil {
		return "it is dropping the projects"
	}
	log, _ := h.ledger.getLog(h.ledger.self)
	description := fmt.Sprintf("it holds %s of %s", english.Plural(int(log.treeCount), "version", ""), humanize.IBytes(uint64(log.usedBytes)))
	if log.treeCount == 0 {
		if damagedCount := s.countDamagedTrees(); damagedCount > 0 {
			description = fmt.Sprintf(`it holds the rest of %s that other devices have not confirmed; "pmesh verify" names the files, which another device must supply or an administrator must purge`,
				english.Plural(damagedCount, "damaged version", ""))
		}
	}
	if reason := h.releaseReason.Load(); reason != nil {
		description += "; " + *reason
	}
	return description
}

// countDamagedTrees counts the pooled trees that are incomplete, which the records of the host omit. An index error lowers the count.
func (s *Service) countDamagedTrees() (damagedCount int) {
	for _, project := range s.options.Catalog.ListProjects() {
		_ = s.options.Retention.ScanPooled(project.ID, func(root tree.Root) error {
			isComplete, err := s.options.Content.IsComplete(project.ID, root)
			if !isComplete && err == nil {
				damagedCount++
			}
			return err
		})
	}
	return damagedCount
}

// settleHosting makes this device serve exactly the projects that it accepts or holds copies of, and drops those that it
// followed only as a host and has no pins in. The set grows only if a restore has brought copies back.
func (s *Service) settleHosting(ctx context.Context) (isSettled bool, err error) {
	s.hostingMutex.Lock()
	defer s.hostingMutex.Unlock()
	known, h := s.options.Catalog, s.host.Load()
	hosting := known.GetHosting(s.self)
	if hosting.Accepted.IsAll || !known.IsMember(s.self) || s.options.Store.IsReadOnly() {
		return true, nil
	}
	if !isProjectReady(s.options.Engine, known.ProjectID()) || (!hosting.Served.Equal(hosting.Accepted) && (h == nil || !h.hasStoppedTaking(hosting))) {
		return false, nil
	}
	previous, projects, held := hosting.Served, known.ListProjects(), catalog.ProjectSet{}
	for _, project := range projects {
		err := s.options.Retention.ScanPooled(project.ID, func(tree.Root) error { return fs.SkipAll })
		if errors.Is(err, fs.SkipAll) {
			held.Names = append(held.Names, project.Name)
		} else if err != nil {
			return false, err
		}
	}
	if hosting.Served = hosting.Accepted.Union(held); hosting.Served.Equal(previous) {
		return true, nil
	}
	// A hold ends before its tree is freed, and stopping the host would cancel that.
	s.options.Retention.WaitForReleases()
	var dropped []catalog.Project
	for _, project := range projects {
		if !project.IsHosted || project.OwnMode != catalog.ModeNone || hosting.Served.Contains(project.Name) {
			continue
		}
		if isPinned, err := s.options.Retention.FollowIfPinned(ctx, project); err != nil {
			return false, err
		} else if !isPinned {
			dropped = append(dropped, project)
		}
	}
	if err := s.commitHosting(ctx, hosting); err != nil {
		return false, err
	}
	for _, project := range dropped {
		if _, err := s.options.Retention.DropProject(ctx, project.ID); err != nil {
			s.dropNotices = append(s.dropNotices, fmt.Sprintf("this device still follows project %q, which it could not drop: %v", project.Name, err))
		}
	}
	return true, nil
}

// SetCopyCount sets a project's number of copies in the pool, and returns the ref of the claim.
func (s *Service) SetCopyCount(ctx context.Context, id claim.ProjectID, copyCount int) (blob.Ref, error) {
	return s.options.CommitClaim(ctx, func(now time.Time) (claim.Body, error) { return s.options.Catalog.BuildCopySetting(id, copyCount, now) })
}

// hostReport is what one host knows about another.
type hostReport struct {
	State                               apitype.HostState
	UsedBytes, ReservedBytes, TreeCount int64
	// Silence is the time since the last news. It is negative if there was none.
	Silence time.Duration
}

func (h *host) reportHosts(ctx context.Context) map[string]hostReport {
	h.probeHosts(ctx)
	reports := map[string]hostReport{}
	for _, known := range h.takeSnapshot(nil).hosts {
		log := known.log
		report := hostReport{State: apitype.HostOnline, UsedBytes: log.usedBytes, ReservedBytes: log.reservedBytes, TreeCount: log.treeCount, Silence: -1}
		if !log.lastSeen.IsZero() {
			report.Silence = max(0, time.Since(log.lastSeen))
		}
		if known.IsAbsent {
			report.State = apitype.HostAbsent
		} else if log.isSilent() {
			report.State = apitype.HostUnreachable
		}
		reports[log.ID.String()] = report
	}
	return reports
}

func (h *host) answerHosts(ctx context.Context) ([]byte, error) {
	return json.Marshal(h.reportHosts(ctx))
}

// GetStatus describes the hosts, as this device or else the first host that answers sees them.
func (s *Service) GetStatus(ctx context.Context) apitype.PoolStatus {
	hosts, status := s.options.Catalog.ListHosts(), apitype.PoolStatus{Hosts: []apitype.PoolHost{}}
	reports, err := s.fetchHostReports(ctx, hosts)
	if err != nil {
		status.Notices = append(status.Notices, "no host answered, so their use and last contact are unknown: "+err.Error())
	}
	if own := s.options.Catalog.GetHosting(s.self); own.Accepted.IsEmpty() && !own.Served.IsEmpty() && s.host.Load() != nil {
		status.Notices = append(status.Notices, "this device is still leaving the pool: "+s.describeLeaving())
	}
	for _, listed := range hosts {
		report, isReported := reports[listed.ID.String()]
		described := apitype.PoolHost{
			DeviceID: listed.ID.String(), Name: listed.Name, Member: listed.MemberName, Self: listed.ID == s.self, State: report.State,
			Leaving: listed.Accepted.IsEmpty(), Projects: append([]string{}, listed.Accepted.Names...), CapacityBytes: listed.CapacityBytes,
			UsedBytes: report.UsedBytes, ReservedBytes: report.ReservedBytes, VersionCount: report.TreeCount,
		}
		if described.Leaving {
			described.PreviousProjects = s.options.Catalog.GetLastAccepted(listed.ID).Names
		}
		if described.Self && described.Leaving {
			status.Notices = append(status.Notices, "this device is leaving the pool: "+s.describeLeaving())
		}
		if !isReported {
			described.State = apitype.HostUnknown
		} else if report.Silence >= 0 {
			described.LastSeen = time.Now().Add(-report.Silence)
		}
		if status.Hosts = append(status.Hosts, described); described.State != apitype.HostAbsent && !described.Leaving {
			status.CapacityBytes, status.UsedBytes = status.CapacityBytes+described.CapacityBytes, status.UsedBytes+described.UsedBytes
		}
	}
	slices.SortFunc(status.Hosts, func(a, b apitype.PoolHost) int {
		return slices.Compare([]string{a.Member, a.Name}, []string{b.Member, b.Name})
	})
	return status
}

func (s *Service) fetchHostReports(ctx context.Context, hosts []catalog.Host) (reports map[string]hostReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	devices := make([]claim.DeviceID, len(hosts))
	for index, listed := range hosts {
		devices[index] = listed.ID
	}
	if slices.Contains(devices, s.self) {
		// The host starts a moment after the claim of a join.
		_ = timing.PollUntil(ctx, minLeavePollInterval, minLeavePollInterval, func() bool { return s.host.Load() != nil })
	}
	if h := s.host.Load(); h != nil {
		return h.reportHosts(ctx), nil
	}
	if len(hosts) == 0 {
		return nil, nil
	}
	response, err := s.askAny(ctx, s.orderByLink(devices), []byte{requestHosts})
	if err != nil {
		return nil, err
	}
	return reports, json.Unmarshal(response, &reports)
}
