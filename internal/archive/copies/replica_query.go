package copies

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
)

// A query queries minRoundSize devices at once, and then four times as many in each round.
const (
	minRoundSize = 8
	maxRoundSize = 128
)

// holder is what one device has answered during a query.
type holder struct {
	id                                      claim.DeviceID
	isKeeper, isHost, isLinked, isPreferred bool
	hasAnswered                             bool
	versionCount, byteCount                 int64
	// incarnation is that of the first answer.
	incarnation catchup.Incarnation
	// disks is that of the last answer.
	disks disk.Identity
	// shortfall says why the device last failed to confirm a version.
	shortfall
	// hasFailed is set once a query to the device has failed. It gets no further ones.
	hasFailed bool
	// isReleasing is set once the device has answered StatusReleasing.
	isReleasing bool
}

// isRelevant reports whether a report names the device. Most followers hold nothing.
func (h *holder) isRelevant() bool {
	return h.isKeeper || h.versionCount > 0 || h.isReleasing || (h.isHost && h.hasFailed)
}

// replicaQueryOptions selects the devices and the copies of a query.
type replicaQueryOptions struct {
	// asksAllFollowers includes those without an open link, each of which may take seconds to time out.
	asksAllFollowers bool
	// needsRequired counts only the copies that can confirm an eviction.
	needsRequired bool
	preferred     []claim.DeviceID
	// asksPreferredAlone gives the preferred devices a first round of their own.
	asksPreferredAlone bool
	// excluded devices are not asked.
	excluded []claim.DeviceID
}

// replicaQuery asks a project's other subscribers for one command. A device id occurs in it once and never
// is this device's, so clones of a device add no copies.
type replicaQuery struct {
	replicaQueryOptions
	service *Service
	// devices has the preferred ones, then the keepers and hosts, then the followers, each starting with those that have an open link.
	devices []*holder
	// hostCount counts the hosts that are not keepers.
	keeperCount, hostCount int
	// hasSeen records the statuses of all answers.
	hasSeen [maxStatus + 1]bool
	// recordCopy gets each confirmation, also one that adds no disk, with the index of its version.
	recordCopy func(device *holder, index int)
	// recordReleasing, if not nil, gets the index of the version of each StatusReleasing.
	recordReleasing func(index int)
	// acceptsErased lets StatusErased confirm.
	acceptsErased bool
	// acceptCopy, if not nil, decides whether a confirmation counts.
	acceptCopy func(device *holder, index int, status Status) bool
}

func (s *Service) newReplicaQuery(project claim.ProjectID, options replicaQueryOptions) *replicaQuery {
	const linked, keeper, preferred = 1, 2, 4
	priorities := map[claim.DeviceID]int{}
	for _, link := range s.options.Transport.ListLinks() {
		priorities[link.Remote()] |= linked
	}
	for _, device := range options.preferred {
		priorities[device] |= preferred
	}
	v := &replicaQuery{replicaQueryOptions: options, service: s, recordCopy: func(*holder, int) {}}
	for _, subscriber := range s.options.Catalog.ListSubscribers(project) {
		if subscriber.Device == s.options.Self || slices.Contains(options.excluded, subscriber.Device) {
			continue
		}
		device := &holder{id: subscriber.Device, isKeeper: subscriber.Mode == catalog.ModeKeep, isHost: subscriber.IsHost}
		device.isLinked, device.isPreferred = priorities[device.id]&linked != 0, priorities[device.id]&preferred != 0
		if device.isKeeper {
			priorities[device.id] |= keeper
			v.keeperCount++
		} else if device.isHost {
			priorities[device.id] |= keeper
			v.hostCount++
		}
		if priorities[device.id] != 0 || options.asksAllFollowers {
			v.devices = append(v.devices, device)
		}
	}
	slices.SortFunc(v.devices, func(a, b *holder) int {
		return cmp.Or(cmp.Compare(priorities[b.id], priorities[a.id]), a.id.Compare(b.id))
	})
	return v
}

// listUsableDevices returns the devices that can still answer q.
func (v *replicaQuery) listUsableDevices(q query) []*holder {
	return slices.DeleteFunc(slices.Clone(v.devices), func(device *holder) bool { return device.hasFailed || (q.kind == queryProject && !device.isKeeper) })
}

// addCopies adds the other devices' confirmations to counted, which is a tally of
// q. It stops once every count has reached target.
func (v *replicaQuery) addCopies(ctx context.Context, q query, counted *tally, target int) error {
	if counted.getLeastCount() >= target {
		return ctx.Err()
	}
	devices := v.selectHosts(ctx, q, v.listUsableDevices(q))
	if preferredCount := min(countPreferred(devices), maxRoundSize); v.asksPreferredAlone {
		v.runRound(ctx, devices[:preferredCount], q, counted, target)
		devices = devices[preferredCount:]
	}
	if len(devices) > minRoundSize && target-counted.getLeastCount() >= len(devices) {
		devices = v.connectDevices(ctx, devices)
	}
	for roundSize := minRoundSize; len(devices) > 0 && counted.getLeastCount() < target && ctx.Err() == nil; roundSize = min(4*roundSize, maxRoundSize) {
		deviceCount := min(roundSize, len(devices))
		if q.kind == queryVerified {
			// No more devices read their disks than can be of use.
			deviceCount = min(deviceCount, target-counted.getLeastCount())
		}
		v.runRound(ctx, devices[:deviceCount], q, counted, target)
		devices = devices[deviceCount:]
	}
	return ctx.Err()
}

// runRound queries devices in parallel about the versions whose count is below target.
func (v *replicaQuery) runRound(ctx context.Context, devices []*holder, q query, counted *tally, target int) {
	var pendingIndexes []int
	pending := q
	pending.versions = nil
	for index, count := range counted.counts {
		if count >= target {
			continue
		}
		if pendingIndexes = append(pendingIndexes, index); q.kind != queryProject {
			pending.versions = append(pending.versions, q.versions[index])
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, device := range devices {
		calls.Go(func() {
			response, err := v.service.sendQuery(ctx, device.id, pending)
			if err != nil {
				if ctx.Err() != context.Canceled {
					device.hasFailed, device.shortfall = true, describeFailure(err)
				}
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			v.recordStatuses(device, pending, response, counted, func(position int) int { return pendingIndexes[position] })
			if counted.getLeastCount() >= target {
				cancel()
			}
		})
	}
	calls.Wait()
}

// recordStatuses adds the answer of device to counted. getIndex maps a position in response to one in counted.
func (v *replicaQuery) recordStatuses(device *holder, q query, response answer, counted *tally, getIndex func(position int) int) {
	device.hasAnswered, device.incarnation = true, cmp.Or(device.incarnation, response.incarnation)
	device.disks = response.disks
	for position, status := range response.statuses {
		if status == StatusReleasing && v.recordReleasing != nil {
			device.isReleasing = true
			v.recordReleasing(getIndex(position))
		}
		if status == StatusErased && v.acceptsErased {
			status = StatusRequired
		}
		v.hasSeen[status] = true
		switch sharer := counted.findSharer(device, getIndex(position)); {
		case sharer != nil && status == StatusMissing: // Waiting for the version would add no copy.
			device.shortfall = v.describeSharing(sharer)
			continue
		case !status.isCopy() || (v.needsRequired && !status.canConfirm()):
			device.shortfall = status.describeShortfall()
			continue
		case sharer != nil: // The device has the version, but adds no copy.
			device.shortfall = v.describeSharing(sharer)
		case v.acceptCopy != nil && !v.acceptCopy(device, getIndex(position), status):
			continue
		default:
			counted.addCopy(device, getIndex(position))
		}
		v.recordCopy(device, getIndex(position))
		if q.kind != queryProject {
			device.versionCount++
			device.byteCount += q.versions[position].Root.Size
		}
	}
}

func (v *replicaQuery) describeSharing(sharer *holder) shortfall {
	return shortfall{apitype.CauseSameDisk, fmt.Sprintf("is on the same disk as %q", v.service.getDeviceName(sharer.id))}
}

// countCopies returns the number of copies for each status of q, on this device, which self records, and on the others.
func (v *replicaQuery) countCopies(ctx context.Context, self *holder, q query, target int) ([]int, error) {
	response, err := v.service.answerQuery(ctx, q)
	if err != nil {
		return nil, err
	}
	counted := newTally(q)
	if !slices.Contains(v.excluded, v.service.options.Self) {
		v.recordStatuses(self, q, response, counted, func(position int) int { return position })
	}
	return counted.counts, v.addCopies(ctx, q, counted, target)
}
