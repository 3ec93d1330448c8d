package pool

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	healthConcurrency = 16
	// A project is unknown if counting its records, or asking its devices, takes longer than these.
	recordsTimeout = 15 * time.Second
	queryTimeout   = 2 * time.Minute
	// askerSyncTimeout bounds the wait for the claims of the device that asks.
	askerSyncTimeout = 5 * time.Second
)

// healthQuery asks for the health of one project.
type healthQuery struct {
	project claim.ProjectID
	// minimum, if positive, asks the devices for that many copies of each listed file. Otherwise a host counts by the records.
	minimum int
	// claimCount is the number of claims that the asker has. A device with fewer does not answer.
	claimCount int64
	// isSummary permits a recent count, and probes no host.
	isSummary bool
	without   []claim.DeviceID
}

func (q healthQuery) encode() []byte {
	data := binary.AppendUvarint(append([]byte{requestHealth}, q.project[:]...), uint64(q.minimum))
	data = codec.AppendBool(binary.AppendUvarint(data, uint64(q.claimCount)), q.isSummary)
	for _, device := range q.without {
		data = append(data, device[:]...)
	}
	return data
}

func (s *Service) answerHealth(ctx context.Context, remote claim.DeviceID, decoder *codec.Decoder) ([]byte, error) {
	q := healthQuery{
		project: claim.ProjectID(decoder.ReadRef()), minimum: int(decoder.ReadBounded(math.MaxInt32)),
		claimCount: decoder.ReadBounded(math.MaxInt64), isSummary: decoder.ReadBool(),
	}
	for decoder.Len() >= blob.RefSize {
		q.without = append(q.without, claim.DeviceID(decoder.ReadRef()))
	}
	if err := s.finishRequest(ctx, decoder, remote, q.project); err != nil {
		return nil, err
	}
	if q.claimCount > 0 && !q.isSummary {
		// The asker may have fewer claims than this device, and yet unsent ones. One that is catching up never counts as synced.
		syncCtx, cancel := context.WithTimeout(ctx, askerSyncTimeout)
		_, _ = s.fetchDeviceClaims(syncCtx, q.project, remote)
		cancel()
	}
	health, err := s.countLocally(ctx, q)
	if err != nil {
		return nil, err
	}
	return json.Marshal(health)
}

func (s *Service) countLocally(ctx context.Context, q healthQuery) (health apitype.ProjectHealth, err error) {
	if err := s.checkClaims(ctx, q); err != nil {
		return health, err
	}
	project, _ := s.options.Catalog.GetProject(q.project)
	switch h := s.host.Load(); {
	case q.minimum > 0:
		health, err = s.queryProject(ctx, q)
	case h == nil || !project.IsHosted:
		err = errNoHost
	case s.options.Catalog.GetPooledCopyCount(q.project) == 0:
		err = errcode.CatchingUp.Errorf("the catalog of this host does not have the project in the pool")
	default:
		health, err = h.reportProject(ctx, project, q)
	}
	self, _ := s.options.Catalog.GetDevice(s.self)
	health.AnsweredBy = self.Name
	return health, err
}

// queryProject asks the devices about the listed files.
func (s *Service) queryProject(ctx context.Context, q healthQuery) (apitype.ProjectHealth, error) {
	if claims, err := s.options.Sets.GetClaimSet(q.project).Summarize(); claims.Count < q.claimCount || err != nil {
		return apitype.ProjectHealth{}, cmp.Or(err, errUninformed)
	}
	counted, err := s.options.Copies.CountCopies(ctx, q.project, "", copies.CountOptions{Minimum: q.minimum, ExcludedDevices: q.without})
	health := apitype.ProjectHealth{
		State: apitype.HealthHealthy, Copies: q.minimum, LeastCopyCount: min(counted.CopyCount, q.minimum), VersionCount: counted.FileCount, ByteCount: counted.ByteCount,
		ShortCount: counted.BelowMinimumCount, NoCopyCount: counted.NoCopyCount, Short: counted.BelowMinimum,
	}
	slices.SortStableFunc(health.Short, func(a, b apitype.FileCopies) int { return cmp.Compare(a.CopyCount, b.CopyCount) })
	if counted.FileCount == 0 {
		health.LeastCopyCount = q.minimum
	}
	if health.NoCopyCount > 0 {
		health.Causes = append(health.Causes, apitype.HealthUnavailable)
		health.Reasons = append(health.Reasons, "no reachable device has "+english.Plural(int(health.NoCopyCount), "file", ""))
	}
	if health.ShortCount > health.NoCopyCount {
		health.Causes = append(health.Causes, apitype.HealthTooFewKeepers)
		health.Reasons = append(health.Reasons, fmt.Sprintf("%s fewer than %d copies on reachable devices: add a keeper or hosts",
			english.Plural(int(health.ShortCount-health.NoCopyCount), "file has", "files have"), q.minimum))
	}
	if health.ShortCount > 0 {
		health.State = apitype.HealthShort
		var silentNames []string
		for _, device := range counted.Devices {
			if device.Cause == apitype.CauseUnreachable {
				silentNames = append(silentNames, device.Name)
			}
		}
		if len(silentNames) > 0 {
			health.Reasons = append(health.Reasons, copies.DescribeSilentDevices(silentNames))
		}
	}
	return health, err
}

// getProjectHealth counts here if this device can, and otherwise asks one that can.
func (s *Service) getProjectHealth(ctx context.Context, project catalog.Project, q healthQuery) apitype.ProjectHealth {
	if err := s.options.Catalog.CheckOwnRole(project.ID, catalog.RoleRead); err != nil {
		return apitype.ProjectHealth{
			Project: project.Name, State: apitype.HealthUnknown, Causes: []apitype.HealthCause{apitype.HealthNoAnswer}, Reasons: []string{err.Error()},
			Short: []apitype.FileCopies{},
		}
	}
	q.project = project.ID
	copyCount, timeout := s.options.Catalog.GetPooledCopyCount(project.ID), recordsTimeout
	if q.minimum == 0 && copyCount == 0 {
		q.minimum = s.options.MinCopies
	}
	if q.minimum > 0 {
		timeout = queryTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var devices []claim.DeviceID
	keeperCount := 0
	for _, subscriber := range s.options.Catalog.ListSubscribers(project.ID) {
		if subscriber.IsHost || q.minimum > 0 {
			devices = append(devices, subscriber.Device)
		}
		if subscriber.IsKeeper() && !slices.Contains(q.without, subscriber.Device) {
			keeperCount++
		}
	}
	if claims, err := s.options.Sets.GetClaimSet(project.ID).Summarize(); err == nil && project.Mode != catalog.ModeNone {
		q.claimCount = claims.Count
	}
	health, err := apitype.ProjectHealth{}, errNoHost
	if slices.Contains(devices, s.self) {
		health, err = s.countLocally(ctx, q)
	}
	if others := s.orderByLink(slices.Clone(devices)); err != nil && (len(others) > 0 || len(devices) == 0) {
		var response []byte
		localErr := err
		if response, err = s.askAny(ctx, others, q.encode()); err == nil {
			health = apitype.ProjectHealth{}
			err = json.Unmarshal(response, &health)
		} else if slices.Contains(devices, s.self) {
			err = fmt.Errorf("%w; %w", localErr, err)
		}
	}
	if err != nil {
		health = apitype.ProjectHealth{
			State: apitype.HealthUnknown, Pooled: q.minimum == 0, Copies: cmp.Or(q.minimum, copyCount), Causes: []apitype.HealthCause{apitype.HealthNoAnswer},
			Reasons: []string{"no device could count the copies: " + err.Error()},
		}
	}
	if reason := s.describeExcludedHosts(project, health); reason != "" {
		health.Reasons = append(health.Reasons, reason)
	}
	health.Project, health.KeeperCount = project.Name, keeperCount
	health.Causes, health.Reasons, health.Short = append([]apitype.HealthCause{}, health.Causes...), append([]string{}, health.Reasons...), append([]apitype.FileCopies{}, health.Short...)
	return health
}

func (s *Service) collectHealth(ctx context.Context, projects []catalog.Project, q healthQuery) apitype.Health {
	health := apitype.Health{Projects: make([]apitype.ProjectHealth, len(projects))}
	var counts errgroup.Group
	counts.SetLimit(healthConcurrency)
	for index, project := range projects {
		counts.Go(func() error {
			health.Projects[index] = s.getProjectHealth(ctx, project, q)
			return nil
		})
	}
	_ = counts.Wait() // No count returns an error.
	health.ProjectCount = len(projects)
	for _, project := range health.Projects {
		health.ShortCount, health.MissingBytes = health.ShortCount+project.ShortCount, health.MissingBytes+project.MissingBytes
		if health.NoCopyCount += project.NoCopyCount; project.State == apitype.HealthShort {
			health.ShortProjectCount++
		} else if project.State != apitype.HealthHealthy {
			health.UnknownProjectCount++
		}
	}
	health.State = selectState(health.HealthSummary)
	slices.SortStableFunc(health.Projects, func(a, b apitype.ProjectHealth) int {
		return cmp.Or(compareBools(a.State == apitype.HealthHealthy, b.State == apitype.HealthHealthy), cmp.Compare(a.LeastCopyCount, b.LeastCopyCount),
			cmp.Compare(b.ShortCount, a.ShortCount))
	})
	return health
}

// GetHealth counts the copies of projects, apart from those on the devices in without.
func (s *Service) GetHealth(ctx context.Context, projects []catalog.Project, without []claim.DeviceID) apitype.Health {
	return s.collectHealth(ctx, projects, healthQuery{without: without})
}

// ListProjectsAtRisk returns the projects that subscribers among devices may hold the only copy of a listed file of. It asks the
// other devices now, and includes the projects for which that fails.
func (s *Service) ListProjectsAtRisk(ctx context.Context, devices []claim.DeviceID) []apitype.ProjectHealth {
	projects := slices.DeleteFunc(s.options.Catalog.ListProjects(), func(project catalog.Project) bool {
		return !slices.ContainsFunc(devices, func(device claim.DeviceID) bool {
			return s.options.Catalog.GetMode(device, project.ID) != catalog.ModeNone
		})
	})
	return s.CheckProjectsWithout(ctx, projects, devices)
}

// CheckProjectsWithout returns those of projects that have a listed file which no device but devices confirms, or that
// cannot be checked.
func (s *Service) CheckProjectsWithout(ctx context.Context, projects []catalog.Project, devices []claim.DeviceID) []apitype.ProjectHealth {
	return slices.DeleteFunc(s.collectHealth(ctx, projects, healthQuery{minimum: 1, without: devices}).Projects, func(project apitype.ProjectHealth) bool {
		return project.State == apitype.HealthHealthy
	})
}
