package pool

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// A host is asked to join a group again after a delay that doubles within these bounds, or once its claim has changed.
	minAskDelay = 5 * time.Second
	maxAskDelay = 30 * time.Minute
	// joinDelay lets the claims and the records of the hosts that have agreed arrive, before more are asked.
	joinDelay = 1500 * time.Millisecond
	// A subscriber checks at groupCheckInterval whether it reaches a host of each project. It asks other hosts once it has
	// not for minIsolationTime and has new claims, and otherwise after repair_after.
	groupCheckInterval = 10 * time.Second
	minIsolationTime   = 20 * time.Second
)

// joinRequest describes the hosts that a group needs.
type joinRequest struct {
	project  claim.ProjectID
	shortage placement.Shortage
	// size is the room that a host needs. If it is 0, the host has to be open.
	size int64
}

// recruiter asks hosts to join groups. It is safe for concurrent use.
type recruiter struct {
	options *Options
	tasks   *workqueue.Group

	mutex    sync.Mutex
	isAsking map[claim.ProjectID]bool
	attempts map[attemptKey]askAttempt
}

type attemptKey struct {
	project claim.ProjectID
	device  claim.DeviceID
	// isOpenNeeded separates the requests for an open host, whose refusal says little about the others.
	isOpenNeeded bool
}

type askAttempt struct {
	capacityBytes int64
	delay         time.Duration
	nextTime      time.Time
}

// askHosts asks applicants in order, in the background, until the shortage is met. It does nothing during an earlier
// call for the same project.
func (r *recruiter) askHosts(request joinRequest, applicants []applicant) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isAsking[request.project] {
		return
	}
	r.isAsking[request.project] = r.tasks.Go(func() {
		ctx, hasAgreed := r.tasks.Context(), false
		for len(applicants) > 0 && ctx.Err() == nil {
			var round []applicant
			round, applicants = r.selectRound(request, applicants)
			for _, agreed := range r.askRound(ctx, request, round) {
				hasAgreed = true
				request.shortage.AddHost(agreed.MemberName)
			}
		}
		if hasAgreed {
			_ = timing.Sleep(ctx, joinDelay)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.isAsking, request.project)
	})
}

// selectRound returns the next applicants that are due and would lower the shortage, and those after them.
func (r *recruiter) selectRound(request joinRequest, applicants []applicant) (round, rest []applicant) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, item := range applicants {
		if len(round) >= max(1, request.shortage.HostCount, request.shortage.MemberCount) {
			return round, applicants[index:]
		}
		key := attemptKey{request.project, item.ID, request.size == 0}
		attempt := r.attempts[key]
		if attempt.capacityBytes != item.CapacityBytes {
			attempt = askAttempt{capacityBytes: item.CapacityBytes}
		}
		if item.CapacityBytes < request.size || !request.shortage.Needs(item.MemberName) || time.Now().Before(attempt.nextTime) {
			continue
		}
		attempt.delay = min(max(2*attempt.delay, minAskDelay), maxAskDelay)
		attempt.nextTime = time.Now().Add(attempt.delay)
		r.attempts[key], round = attempt, append(round, item)
	}
	return round, nil
}

func (r *recruiter) askRound(ctx context.Context, request joinRequest, round []applicant) (agreed []applicant) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	data := binary.AppendUvarint(append([]byte{requestJoin}, request.project[:]...), uint64(request.size))
	errs := make([]error, len(round))
	var calls sync.WaitGroup
	for index, item := range round {
		calls.Go(func() { _, errs[index] = r.options.Transport.Call(ctx, item.ID, serviceName, data) })
	}
	calls.Wait()
	for index, item := range round {
		if errs[index] == nil {
			agreed = append(agreed, item)
		}
	}
	return agreed
}

// answerJoin agrees to join the group of a project if this host accepts it and has the room.
func (s *Service) answerJoin(ctx context.Context, h *host, remote claim.DeviceID, decoder *codec.Decoder) error {
	id, size := claim.ProjectID(decoder.ReadRef()), decoder.ReadBounded(catalog.MaxCapacityBytes)
	if err := s.finishRequest(ctx, decoder, remote, id); err != nil {
		return err
	}
	known := s.options.Catalog
	project, isKnown := known.GetProject(id)
	if !isKnown || !isAccepting(known, s.self, known.GetHosting(s.self), project) || known.GetPooledCopyCount(id) == 0 {
		return errcode.NotSubscribed.Errorf("this host does not accept the project")
	}
	own := h.takeSnapshot(nil).hosts[h.ledger.self]
	if own == nil || own.RoomBytes < size || (size == 0 && !own.HasOpenRoom()) {
		return errcode.DiskFull.Errorf("this host has too little room")
	}
	s.groups.addAsked(project.Name)
	s.changed.Notify()
	return nil
}

// isolation is a period in which a subscriber reaches no host of a project.
type isolation struct {
	startTime  time.Time
	claimCount int64
}

// watchGroups lets a subscriber ask for a host when a whole group is off, since no host of it can then.
func (s *Service) watchGroups(ctx context.Context) {
	isolations := map[claim.ProjectID]isolation{}
	for timing.Sleep(ctx, min(groupCheckInterval, max(time.Second, s.options.RepairAfter/4))) == nil {
		pool, previous := s.options.Catalog.ListHosts(), isolations
		if isolations = map[claim.ProjectID]isolation{}; len(pool) <= placement.MaxUngroupedCount {
			continue
		}
		unreachable := s.options.Engine.ListUnreachable()
		for _, project := range s.options.Catalog.ListSubscribedProjects() {
			mayAnswer := func(listed catalog.Host) bool {
				return listed.Served.Contains(project.Name) && hasRole(s.options.Catalog, listed.ID, project.ID) && !slices.Contains(unreachable, listed.ID)
			}
			claims, err := s.options.Sets.GetClaimSet(project.ID).Summarize()
			if err != nil || project.Role == catalog.RoleNone || slices.ContainsFunc(pool, mayAnswer) || s.options.Catalog.GetPooledCopyCount(project.ID) == 0 {
				continue
			}
			current, wasIsolated := previous[project.ID]
			if !wasIsolated {
				current = isolation{time.Now(), claims.Count}
			}
			isolations[project.ID] = current
			if age := time.Since(current.startTime); age >= s.options.RepairAfter || (age >= minIsolationTime && claims.Count > current.claimCount) {
				s.askForOneHost(project, pool)
			}
		}
	}
}

func (s *Service) askForOneHost(project catalog.Project, pool []catalog.Host) {
	applicants := slices.DeleteFunc(s.options.listApplicants(project, pool), func(item applicant) bool { return item.Served.Contains(project.Name) })
	s.recruiter.askHosts(joinRequest{project: project.ID, shortage: placement.Shortage{HostCount: 1}, size: 1}, applicants)
}
