package copies

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/catalog"
	"github.com/permanode-mesh/pmesh/internal/claim"
)

// A survey queries minRoundSize keepers at once, and then four times as many in each round.
const (
	minRoundSize = 8
	maxRoundSize = 128
)

// holder is what one device has answered during a survey.
type holder struct {
	id                      claim.DeviceID
	hasAnswered             bool
	versionCount, byteCount int64
	// reason says why the device last failed to confirm a version.
	reason string
	// hasFailed is set once a query to the device has failed. It gets no further ones.
	hasFailed bool
}

// survey queries a project's other keepers for one command. A device id occurs in it once and never
// is this device's, so clones of a device add no copies.
type survey struct {
	service *Service
	// keepers starts with those that have an open link.
	keepers []*holder
	// hasMissingVerdict is set by each verdictMissing.
	hasMissingVerdict bool
	// recordCopy gets each confirmation, with the index of its version.
	recordCopy func(device *holder, index int)
}

func (s *Service) newSurvey(project claim.ProjectID, preferred ...claim.DeviceID) *survey {
	linkCounts := map[claim.DeviceID]int{}
	for _, link := range s.options.Transport.ListLinks() {
		linkCounts[link.Remote()]++
	}
	for _, device := range preferred {
		linkCounts[device] = math.MaxInt
	}
	v := &survey{service: s, recordCopy: func(*holder, int) {}}
	for _, subscriber := range s.options.Catalog.ListSubscribers(project) {
		if subscriber.Mode == catalog.ModeKeep && subscriber.Device != s.options.Self {
			v.keepers = append(v.keepers, &holder{id: subscriber.Device})
		}
	}
	slices.SortFunc(v.keepers, func(a, b *holder) int {
		return cmp.Or(cmp.Compare(linkCounts[b.id], linkCounts[a.id]), a.id.Compare(b.id))
	})
	return v
}

func (v *survey) listUsableKeepers() []*holder {
	return slices.DeleteFunc(slices.Clone(v.keepers), func(keeper *holder) bool { return keeper.hasFailed })
}

// addCopies adds the other keepers' confirmations to counts, which has an element for each verdict of
// q. It stops once every count has reached target.
func (v *survey) addCopies(ctx context.Context, q query, counts []int, target int) error {
	keepers := v.listUsableKeepers()
	for roundSize := minRoundSize; len(keepers) > 0 && slices.Min(counts) < target && ctx.Err() == nil; roundSize = min(4*roundSize, maxRoundSize) {
		keeperCount := min(roundSize, len(keepers))
		if q.kind == queryVerified {
			// No more devices read their disks than can be of use.
			keeperCount = min(keeperCount, target-slices.Min(counts))
		}
		v.runRound(ctx, keepers[:keeperCount], q, counts, target)
		keepers = keepers[keeperCount:]
	}
	return ctx.Err()
}

// runRound queries keepers in parallel about the versions whose count is below target.
func (v *survey) runRound(ctx context.Context, keepers []*holder, q query, counts []int, target int) {
	var pendingIndexes []int
	pending := q
	pending.versions = nil
	for index := range counts {
		if counts[index] >= target {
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
	for _, keeper := range keepers {
		calls.Go(func() {
			verdicts, err := v.service.sendQuery(ctx, keeper.id, pending)
			if err != nil {
				if ctx.Err() == nil {
					keeper.hasFailed, keeper.reason = true, describeFailure(err)
				}
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			v.hasMissingVerdict = v.hasMissingVerdict || slices.Contains(verdicts, verdictMissing)
			keeper.recordVerdicts(pending, verdicts, func(index int) {
				counts[pendingIndexes[index]]++
				v.recordCopy(keeper, pendingIndexes[index])
			})
			if slices.Min(counts) >= target {
				cancel()
			}
		})
	}
	calls.Wait()
}

func (h *holder) recordVerdicts(q query, verdicts []verdict, addCopy func(index int)) {
	h.hasAnswered = true
	for index, value := range verdicts {
		if value != verdictHeld {
			h.reason = value.String()
			continue
		}
		addCopy(index)
		if q.kind != queryProject {
			h.versionCount++
			h.byteCount += q.versions[index].root.Size
		}
	}
}

// countCopies returns the counts of q's verdicts on this device, which self records, and on the other keepers.
func (v *survey) countCopies(ctx context.Context, self *holder, q query, target int) ([]int, error) {
	counts := make([]int, q.countVerdicts())
	verdicts, err := v.service.answerQuery(ctx, q)
	if err != nil {
		return counts, err
	}
	self.recordVerdicts(q, verdicts, func(index int) {
		counts[index]++
		v.recordCopy(self, index)
	})
	return counts, v.addCopies(ctx, q, counts, target)
}
