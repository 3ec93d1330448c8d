package pool

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// statusTimeout bounds the search for a first host that describes its groups, and reportRoundTimeout each later round.
	statusTimeout      = 5 * time.Second
	reportRoundTimeout = 2 * time.Second
	// reportStride is the distance, in the order of ids, between the hosts that the second round asks.
	reportStride = 12
	// maxReportCallCount bounds the concurrent calls of a round.
	maxReportCallCount = 64
)

// hostReport is what one host knows about another.
type hostReport struct {
	State                               apitype.HostState
	UsedBytes, ReservedBytes, TreeCount int64
	// Silence is the time since the last news. It is negative if there was none.
	Silence time.Duration
}

// reportHosts describes this host and those with which it shares a group.
func (h *host) reportHosts(ctx context.Context) map[string]hostReport {
	h.probeHosts(ctx, summaryProject)
	reports := map[string]hostReport{}
	for _, known := range h.takeSnapshot(nil).hosts {
		state := known.state
		report := hostReport{State: apitype.HostOnline, UsedBytes: state.usedBytes, ReservedBytes: state.reservedBytes, TreeCount: state.treeCount, Silence: -1}
		if !state.lastSeen.IsZero() {
			report.Silence = max(0, time.Since(state.lastSeen))
		}
		if known.IsAbsent {
			report.State = apitype.HostAbsent
		} else if state.isSilent() {
			report.State = apitype.HostUnreachable
		}
		reports[state.ID.String()] = report
	}
	return reports
}

// GetStatus describes the hosts, as this device or else hosts of their groups see them.
func (s *Service) GetStatus(ctx context.Context) apitype.PoolStatus {
	hosts, status := s.options.Catalog.ListHosts(), apitype.PoolStatus{Hosts: []apitype.PoolHost{}}
	reports, err := s.fetchHostReports(ctx, hosts)
	if err != nil {
		status.Notices = append(status.Notices, "no host answered, so their use and last contact are unknown: "+err.Error())
	}
	if own := s.options.Catalog.GetHosting(s.self); own.Accepted.IsEmpty() && !own.Served.IsEmpty() && s.host.Load() != nil {
		status.Notices = append(status.Notices, "this device is still leaving the pool: "+s.describeLeaving())
	}
	status.Notices = append(status.Notices, s.listReleaseNotices()...)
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

// fetchHostReports begins with one host. It then asks some of the hosts that no report covers, and then all of those.
func (s *Service) fetchHostReports(ctx context.Context, hosts []catalog.Host) (reports map[string]hostReport, err error) {
	devices := make([]claim.DeviceID, len(hosts))
	for index, listed := range hosts {
		devices[index] = listed.ID
	}
	if reports, err = s.fetchFirstReports(ctx, devices); reports == nil {
		return nil, err
	}
	for _, stride := range []int{reportStride, 1} {
		devices = slices.DeleteFunc(devices, func(device claim.DeviceID) bool { return reports[device.String()].State != "" })
		s.addHostReports(ctx, reports, devices, stride)
	}
	for _, device := range devices {
		if reports[device.String()].State == "" {
			reports[device.String()] = hostReport{State: apitype.HostUnreachable, Silence: -1}
		}
	}
	return reports, nil
}

func (s *Service) fetchFirstReports(ctx context.Context, devices []claim.DeviceID) (reports map[string]hostReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if slices.Contains(devices, s.self) {
		// The host starts a moment after the claim of a join.
		_ = timing.PollUntil(ctx, minLeavePollInterval, minLeavePollInterval, func() bool { return s.host.Load() != nil })
	}
	if h := s.host.Load(); h != nil {
		return h.reportHosts(ctx), nil
	}
	if len(devices) == 0 {
		return nil, nil
	}
	response, err := s.askAny(ctx, s.orderByLink(slices.Clone(devices)), []byte{requestHosts})
	if err != nil {
		return nil, err
	}
	return reports, json.Unmarshal(response, &reports)
}

// addHostReports asks every stride-th of devices, and adds what they say about the hosts that reports lacks.
func (s *Service) addHostReports(ctx context.Context, reports map[string]hostReport, devices []claim.DeviceID, stride int) {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxReportCallCount)
	for index := min(stride, len(devices)) / 2; index < len(devices); index += stride {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, reportRoundTimeout)
			defer cancel()
			var received map[string]hostReport
			response, _ := s.options.Transport.Call(ctx, devices[index], serviceName, []byte{requestHosts})
			_ = json.Unmarshal(response, &received) // The next round or the caller covers a host that does not answer.
			mutex.Lock()
			defer mutex.Unlock()
			for id, report := range received {
				if reports[id].State == "" {
					reports[id] = report
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
}
