package simulation

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	maxDeviceCount = 3
	maxStepCount   = 2000
	// convergenceTimeout is simulated time. It exceeds the longest wait, that of an orphan.
	convergenceTimeout = 2 * time.Minute
	// confirmInterval lets a blocked folder do all that it can before its user answers.
	confirmInterval = 8 * time.Second
	maxFailureCount = 3
)

// runner holds what histories share.
type runner struct {
	t              *testing.T
	stateDirectory string
	indexes        [maxDeviceCount]index
}

func (r *runner) closeIndexes() {
	for number := range r.indexes {
		r.indexes[number].close(r.t)
	}
}

// world is the state of one history.
type world struct {
	t *testing.T
	// seed and resetCount, the number of emptied stores, determine all random bytes.
	seed, resetCount uint64
	clock            time.Time
	devices          []*device
	contents         map[tree.Root]*content
	// isMoved has the files that a claim has moved since the folders last converged.
	isMoved map[blob.Ref]bool
	// convergedClaims are those that every store had then.
	convergedClaims []*claim.Claim
	maxQueuedCount  int
	hasStaleEditors bool
	// staleSaves has the small one of the two possible contents of each save as its key.
	staleSaves map[string]staleSave
	log        []string
	violation  error
}

func (w *world) logEvent(format string, arguments ...any) {
	w.log = append(w.log, w.clock.Format("04:05.000 ")+fmt.Sprintf(format, arguments...))
}

func (w *world) reportViolation(format string, arguments ...any) {
	w.violation = cmp.Or(w.violation, fmt.Errorf(format, arguments...))
}

func (r *runner) runHistory(played history) *world {
	w := &world{t: r.t, seed: played.seed, clock: time.Unix(1_800_000_000, 1), contents: map[tree.Root]*content{}, isMoved: map[blob.Ref]bool{}}
	w.maxQueuedCount = cmp.Or(played.maxQueuedCount, math.MaxInt)
	w.hasStaleEditors, w.staleSaves = played.hasStaleEditors, map[string]staleSave{}
	for number, rules := range played.fileSystems {
		d := &device{world: w, folderID: "FOLDER", name: fmt.Sprintf("%c(%s)", 'A'+number, rules.name), disk: newDisk(rules, &w.clock), causes: newCauses()}
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(number)}, ed25519.SeedSize))
		d.replica, d.statePath = &replica{device: d, index: &r.indexes[number], key: key, id: claim.GetDeviceID(key)}, filepath.Join(r.stateDirectory, d.name[:1])
		d.replica.reset()
		d.addFolder()
		w.devices = append(w.devices, d)
		defer d.dropEngine()
	}
	if played.script != nil {
		played.script(w)
	}
	for _, next := range append(slices.Clip(played.actions), action{kind: actionConverge}) {
		if w.runAction(next); w.violation != nil {
			break
		}
	}
	return w
}

// converge connects all devices until they are synced, and confirms whatever a folder holds back.
func (w *world) converge() {
	w.logEvent("all devices run connected")
	for _, d := range w.devices {
		if d.disk.root.children[ignore.FileName] != nil {
			d.toggleRules()
		}
		if d.causes.hasLostEvents && d.engine != nil {
			d.engine.RequestScan()
			d.nextTime = time.Time{}
		}
	}
	deadline, confirmTime := w.clock.Add(convergenceTimeout), w.clock.Add(confirmInterval)
	for stepCount := 0; w.violation == nil; stepCount++ {
		isSynced, hasRun, nextTime := true, false, deadline
		for _, d := range w.devices {
			for _, source := range w.devices {
				d.receiveAll(source)
			}
			if d.hasInput() {
				d.runStep()
				hasRun = true
			}
			if isSynced = isSynced && d.isSynced(); d.nextTime.Before(nextTime) {
				nextTime = d.nextTime
			}
		}
		switch {
		case isSynced && !hasRun:
			w.checkConvergence()
			return
		case !w.clock.Before(deadline) || stepCount == maxStepCount:
			w.reportViolation("the folders do not converge")
		case !hasRun && w.clock.After(confirmTime):
			confirmTime = w.clock.Add(confirmInterval)
			w.confirmHeldChanges()
		case !hasRun:
			w.clock = nextTime
		}
	}
}

// confirmHeldChanges answers the first folder that waits for its user.
func (w *world) confirmHeldChanges() {
	for _, d := range w.devices {
		if status := d.engine.GetProgress(); status.AwaitsDecision() {
			if !status.IsRollbackHeld {
				d.checkDirectoryNames()
			}
			w.logEvent("%s confirms %v", d.name, d.engine.GetStatus().Problems)
			d.engine.Decide(engine.DecisionPublish)
			d.nextTime = time.Time{}
			return
		}
	}
}

// shrinkHistory removes actions for as long as the history still fails.
func (r *runner) shrinkHistory(failing history) history {
	for length := len(failing.actions) / 2; length > 0; {
		previousCount := len(failing.actions)
		for end := len(failing.actions); end >= length; end -= length {
			candidate := failing
			candidate.actions = slices.Delete(slices.Clone(failing.actions), end-length, end)
			if r.runHistory(candidate).violation != nil {
				failing = candidate
			}
		}
		if length > 1 || len(failing.actions) == previousCount {
			length /= 2
		}
	}
	return failing
}

func (w *world) describe() string {
	lines := append(slices.Clone(w.log), "violation: "+w.violation.Error())
	for _, d := range w.devices {
		lines = append(lines, d.name+" has"+d.describeFiles(), d.status)
	}
	return strings.Join(lines, "\n")
}

func (d *device) describeFiles() (description string) {
	for _, present := range listEntries(d.disk.root, "") {
		if description += " " + present.path; present.isDirectory() {
			description += "/"
		} else {
			description += fmt.Sprintf("=%q", present.node.data)
		}
	}
	return description
}

func TestHistoriesKeepThePromises(t *testing.T) { runSeeds(t, "1-2000", generateHistory) }

func TestHistoriesWithARemoteBacklogKeepThePromises(t *testing.T) {
	runSeeds(t, "1-500", generateHistoryWithBacklog)
}

// generateHistoryWithBacklog has so short a queue that listings are deferred, and new files go through batches of jobs.
func generateHistoryWithBacklog(seed uint64) history {
	generated := generateHistory(seed)
	generated.maxQueuedCount = 1 + int(seed%2)
	return generated
}

func runSeeds(t *testing.T, defaultSeeds string, generate func(seed uint64) history) {
	var first, last uint64
	_, err := fmt.Sscanf(cmp.Or(os.Getenv("PMESH_SIMULATION_SEEDS"), defaultSeeds), "%d-%d", &first, &last)
	testutil.RequireNoError(t, err)
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	for seed, failureCount := first, 0; seed <= last && failureCount < maxFailureCount; seed++ {
		if generated := generate(seed); r.runHistory(generated).violation != nil {
			failureCount++
			t.Errorf("seed %d:\n%s", seed, r.runHistory(r.shrinkHistory(generated)).describe())
		}
	}
}
