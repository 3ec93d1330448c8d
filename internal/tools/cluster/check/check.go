// Package check judges the history of a cluster run against the promises in docs/promises.md.
//
// It uses only requests, responses, events and the applied faults. It decodes no claim and shares no
// logic with the product. A history does not tell exactly which claims a peer had when it answered, so
// each answer gets two bounds: the writes that the peer must have had and those that it may have had
// (view.go). A rule reports an answer only if no claim set between the bounds explains it.
package check

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// Promise names what a violation breaks.
type Promise string

// The promises that a history can break. Package report judges the time limit of Convergence.
const (
	Durability   Promise = "P1"
	Integrity    Promise = "P2"
	Determinism  Promise = "P3"
	Monotonicity Promise = "P4"
	Convergence  Promise = "P5"
	Recovery     Promise = "P7"
	// ConcurrentChange is broken by a change that loses to a concurrent one and is not reported.
	ConcurrentChange Promise = "P8"
	// Availability is broken by a request that failed although no fault or race explains it.
	Availability Promise = "refusal"
	// Copies, Revocation and Folders are the promises of the features.
	Copies     Promise = "copies"
	Revocation Promise = "revocation"
	Folders    Promise = "folders"
	// Theft is broken by a change or a membership that the documented recovery from a theft does not restore.
	Theft Promise = "theft"
)

// Violation is one answer that breaks a promise.
type Violation struct {
	Promise Promise
	Time    history.Time
	Message string
}

// checker holds what all projects of a history share.
type checker struct {
	history               *history.History
	faults                *faultIndex
	contents              *contentIndex
	projects              map[string]*project
	loadStart, auditStart history.Time

	mutex      sync.Mutex
	violations []Violation
}

func newChecker(recorded *history.History) *checker {
	return &checker{
		history: recorded, faults: newFaultIndex(recorded),
		loadStart: recorded.GetPhaseStart(history.PhaseLoad), auditStart: recorded.GetPhaseStart(history.PhaseAudit),
	}
}

// FindViolations returns the violations of a complete history in time order.
func FindViolations(recorded *history.History) []Violation {
	c := newChecker(recorded)
	c.checkActions()
	c.indexContents()
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	c.projects = c.buildProjects()
	for _, p := range c.projects {
		p.collectEvidence()
		p.indexPaths()
	}
	for _, p := range c.projects {
		for _, runCheck := range p.listChecks() {
			workers.Go(func() error {
				runCheck()
				return nil
			})
		}
	}
	_ = workers.Wait() // No check returns an error.
	slices.SortFunc(c.violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Message, b.Message))
	})
	return c.violations
}

// listChecks returns functions that only read the project, and so can run concurrently.
func (p *project) listChecks() []func() {
	checks := []func(){p.checkContents, p.checkClaimStates, p.checkEqualValues, p.checkFailures}
	for path := range p.paths.requests {
		checks = append(checks, func() {
			if scope := p.findScope(path); scope != nil {
				scope.checkFile()
				scope.checkTags()
				scope.checkMoves()
			}
		})
	}
	return checks
}

func (c *checker) addViolation(promise Promise, time history.Time, message string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.violations = append(c.violations, Violation{promise, time, message})
}

// rejectRequest adds a violation. The request is the subject of the predicate problem.
func (c *checker) rejectRequest(promise Promise, request *history.Request, problem string) {
	c.addViolation(promise, request.Start, c.describeRequest(request)+" "+problem)
}

func (c *checker) describeRequest(request *history.Request) string {
	position := fmt.Sprintf("step %d", request.StepIndex)
	if request.Phase == history.PhaseAudit {
		position = "audit"
	}
	return fmt.Sprintf("the %s of %q on peer %d (%s, %.3f s)",
		request.Operation, request.Project+"/"+request.Path, request.Peer, position, request.Start.Sub(c.loadStart).Seconds())
}
