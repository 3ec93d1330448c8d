package purge

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// serviceName ends in the version of the messages, which are a queryRequest and its []deviceAnswer in JSON.
	serviceName = "purges/1"
	// maxRequestPurges bounds the ids of one request. The statements of the devices stand in for older purges.
	maxRequestPurges = 1024
	maxCallCount     = 256
	callTimeout      = 8 * time.Second
	// A device that is asked about a new cancel waits up to cancelTimeout for it.
	cancelTimeout      = 3 * time.Second
	cancelPollInterval = 20 * time.Millisecond
)

type queryRequest struct {
	Purges []blob.Ref `json:"purges"`
	// IsCancel asks about one canceled purge, and for the number of its versions that the device has.
	IsCancel bool `json:"cancel"`
}

type deviceAnswer struct {
	apitype.PurgeProgress
	HeldCount int64 `json:"held_count"`
	// Path is nil if the device lacks the purge's lists.
	Path *string `json:"path,omitempty"`
}

func (s *Service) handleCall(ctx context.Context, remote claim.DeviceID, data []byte) ([]byte, error) {
	var request queryRequest
	if err := json.Unmarshal(data, &request); err != nil || len(request.Purges) > maxRequestPurges || (request.IsCancel && len(request.Purges) != 1) {
		return nil, errcode.Invalid.Errorf("the request of %d bytes is malformed or names too many purges", len(data))
	}
	return json.Marshal(s.answerQuery(ctx, remote, request))
}

func (s *Service) answerQuery(ctx context.Context, asker claim.DeviceID, request queryRequest) []deviceAnswer {
	if request.IsCancel {
		ctx, cancel := context.WithTimeout(ctx, cancelTimeout)
		defer cancel()
		// After a timeout the answer shows that the cancel is missing.
		_ = timing.PollUntil(ctx, cancelPollInterval, cancelPollInterval, func() bool {
			purge, _ := s.catalog.GetPurge(request.Purges[0])
			return purge.IsCanceled
		})
	}
	answers, progress := make([]deviceAnswer, len(request.Purges)), progressReader{Service: s}
	refusals := map[claim.ProjectID]error{}
	for index, id := range request.Purges {
		answer := &answers[index]
		purge, isKnown := s.catalog.GetPurge(id)
		if !isKnown {
			answer.PurgeProgress = apitype.PurgeProgress{State: apitype.PurgeUnconfirmed, Reason: "it has not received the purge"}
			continue
		}
		if _, isChecked := refusals[purge.Project]; !isChecked {
			refusals[purge.Project] = s.catalog.WaitForAccess(ctx, asker, purge.Project)
		}
		if err := refusals[purge.Project]; err != nil {
			answer.PurgeProgress = apitype.PurgeProgress{State: apitype.PurgeUnconfirmed, Reason: err.Error()}
			continue
		}
		if path, isKnown := s.FindPath(purge); isKnown {
			answer.Path = &path
		}
		if answer.PurgeProgress = progress.getProgress(purge); request.IsCancel {
			answer.HeldCount = s.countHeld(purge)
		}
		if answer.State == apitype.PurgeDeleted {
			answer.Reason = joinReasons(answer.Reason, s.describeIgnoredCopies(purge))
		}
	}
	return answers
}

// countHeld returns a lower bound if a list or the index cannot be read.
func (s *Service) countHeld(purge catalog.Purge) (count int64) {
	_ = s.scanCovered(purge, func(page coveredVersions) error {
		var roots []tree.Root
		for _, version := range slices.Concat(page.listed, page.unlisted) {
			if !version.IsMove {
				roots = append(roots, version.Root)
			}
		}
		areComplete, err := s.options.Content.AreComplete(purge.Project, roots)
		count += int64(len(slices.DeleteFunc(areComplete, func(isComplete bool) bool { return !isComplete })))
		return err
	})
	return min(count, purge.VersionCount)
}

// deviceQueryResult is the request to one device, and the entries that its answers fill.
type deviceQueryResult struct {
	request queryRequest
	entries []*apitype.PurgeDevice
}

// addDevices fills the Devices of described, which is parallel to purges. It dials no device that has stated its deletions,
// but asks a linked one, which may since have been restored from a backup.
func (s *Service) addDevices(ctx context.Context, purges []catalog.Purge, described []apitype.Purge, isCancel bool) error {
	isLinked, deviceQueries := map[claim.DeviceID]bool{s.options.Self: true}, map[claim.DeviceID]*deviceQueryResult{}
	for _, link := range s.options.Transport.ListLinks() {
		isLinked[link.Remote()] = true
	}
	for index, purge := range purges {
		if (purge.IsCanceled && !isCancel) || s.catalog.GetRole(s.options.Self, purge.Project) == catalog.RoleNone {
			continue
		}
		var hasDeleted map[claim.DeviceID]bool
		if err := s.fold.Read(purge.Project, func(view *fold.View) error {
			hasDeleted = view.ListPurgeDeleters(purge.ID)
			return nil
		}); err != nil {
			return err
		}
		subscribers := s.catalog.ListSubscribers(purge.Project)
		permittedCount := len(subscribers)
		subscribers = append(subscribers, s.catalog.ListFormerSubscribers(purge.Project)...)
		described[index].Devices = make([]apitype.PurgeDevice, len(subscribers))
		for position, subscriber := range subscribers {
			device, _ := s.catalog.GetDevice(subscriber.Device)
			entry := &described[index].Devices[position]
			*entry = apitype.PurgeDevice{DeviceID: device.ID.String(), Name: device.Name, Member: device.MemberName}
			if entry.State = apitype.PurgeDeleted; !hasDeleted[device.ID] {
				entry.State, entry.Reason = apitype.PurgeUnconfirmed, "it did not answer"
			}
			if position >= permittedCount {
				if !hasDeleted[device.ID] {
					entry.Reason = "its access has ended, so it keeps what it has"
				}
				continue
			}
			if deviceQueries[device.ID] == nil {
				deviceQueries[device.ID] = &deviceQueryResult{request: queryRequest{IsCancel: isCancel}}
			}
			if deviceQuery := deviceQueries[device.ID]; (isLinked[device.ID] || !hasDeleted[device.ID]) && len(deviceQuery.entries) < maxRequestPurges {
				deviceQuery.request.Purges, deviceQuery.entries = append(deviceQuery.request.Purges, purge.ID), append(deviceQuery.entries, entry)
			}
		}
	}
	var calls errgroup.Group
	var answeredPaths sync.Map
	calls.SetLimit(maxCallCount)
	for device, deviceQuery := range deviceQueries {
		calls.Go(func() error {
			for index, answer := range s.askDevice(ctx, device, deviceQuery.request) {
				deviceQuery.entries[index].PurgeProgress, deviceQuery.entries[index].HeldCount = answer.PurgeProgress, answer.HeldCount
				if answer.Path != nil {
					answeredPaths.Store(deviceQuery.request.Purges[index], *answer.Path)
				}
			}
			return ctx.Err()
		})
	}
	err := calls.Wait()
	for index := range described {
		purge := &described[index]
		if path, isAnswered := answeredPaths.Load(purges[index].ID); isAnswered && purge.PathUnknown {
			purge.Path, purge.PathUnknown = slashpath.Join(purge.Path, path.(string)), false
		}
		slices.SortFunc(purge.Devices, func(a, b apitype.PurgeDevice) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.DeviceID, b.DeviceID))
		})
	}
	return err
}

// askDevice returns an answer for each purge of request, or none.
func (s *Service) askDevice(ctx context.Context, device claim.DeviceID, request queryRequest) []deviceAnswer {
	if len(request.Purges) == 0 {
		return nil
	}
	if device == s.options.Self {
		return s.answerQuery(ctx, device, request)
	}
	return callDevice[deviceAnswer](ctx, s.options.Transport, device, serviceName, request, len(request.Purges), callTimeout)
}

// callDevice returns the answerCount answers of device to request, or nil after any failure.
func callDevice[Answer any, Request queryRequest | ageRequest | searchRequest](ctx context.Context, links *transport.Transport, device claim.DeviceID, service string, request Request, answerCount int, timeout time.Duration) (answers []Answer) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	data, err := json.Marshal(request)
	if err == nil {
		data, err = links.Call(ctx, device, service, data)
	}
	if err != nil || json.Unmarshal(data, &answers) != nil || len(answers) != answerCount {
		return nil
	}
	return answers
}
