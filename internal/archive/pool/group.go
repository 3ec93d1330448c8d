package pool

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The group of a project is the hosts whose claims say that they serve it. Each host decides that alone, so no two have to
// agree. It joins if placement.ChooseGroup chooses it or another device asks it. It departs once it has no copy, and the
// hosts that precede it are enough.

const (
	// groupingInterval spaces the checks of what the groups need.
	groupingInterval = 500 * time.Millisecond
	// A group is completed only while one of its trees has waited for a copy within activityLifetime.
	activityLifetime = 10 * time.Second
	// minStayDuration is how long a host serves a project at least.
	minStayDuration = 5 * time.Second
	// askerCount is the number of hosts of a group that ask others to join.
	askerCount = 2
	// urgentHostCount hosts are asked at once while the waiting trees may not fit.
	urgentHostCount = 4
)

func classifyLink(profile transport.Profile) placement.LinkClass {
	isSlow := func(rate int64) bool { return rate > 0 && rate < replication.MinFastRate }
	switch {
	case isSlow(profile.UploadRate) || isSlow(profile.DownloadRate):
		return placement.LinkSlow
	case profile.UploadRate > 0 || profile.DownloadRate > 0:
		return placement.LinkFast
	}
	return placement.LinkUnknown
}

// applicant is a host that accepts a project.
type applicant struct {
	*catalog.Host
	isChosen bool
}

// listApplicants returns the hosts of pool that accept a project: the chosen ones and then the others, each in the host order.
func (o *Options) listApplicants(project catalog.Project, pool []catalog.Host) (applicants []applicant) {
	for index := range pool {
		if isAccepting(o.Catalog, pool[index].ID, pool[index].Hosting, project) {
			applicants = append(applicants, applicant{Host: &pool[index]})
		}
	}
	overlay.SortHosts(project.ID, applicants, func(item applicant) claim.DeviceID { return item.ID })
	described := make([]placement.Applicant, len(applicants))
	for index, item := range applicants {
		described[index] = placement.Applicant{Member: item.MemberName, Link: classifyLink(o.Transport.GetProfile(item.ID))}
	}
	copyCount, _ := o.Catalog.GetCopyCount(project.ID)
	for index, isChosen := range placement.ChooseGroup(described, copyCount) {
		applicants[index].isChosen = isChosen
	}
	slices.SortStableFunc(applicants, func(a, b applicant) int { return compareBools(b.isChosen, a.isChosen) })
	return applicants
}

// groupNeeds is what the waiting trees of a project need from its group.
type groupNeeds struct {
	// activityTime is when a tree was last seen to lack a copy.
	activityTime time.Time
	// unplacedSize is the least size of a tree for whose missing copies the group has no host, or 0.
	// sharedMemberSize is the same for a tree whose copies would share a member.
	unplacedSize, sharedMemberSize int64
	// isDeparting is final, so that no copy is taken while the service ends the subscription.
	isDeparting bool
}

func (n *groupNeeds) addTree(item examined, now time.Time) {
	if len(item.Takers) > 0 || item.UnplacedCount > 0 {
		n.activityTime = now
	}
	if item.UnplacedCount > 0 {
		n.unplacedSize = min(cmp.Or(n.unplacedSize, item.Size), item.Size)
	} else if item.View.LacksMembers(item.Assessment) {
		n.sharedMemberSize = min(cmp.Or(n.sharedMemberSize, item.Size), item.Size)
	}
}

// adjustGroups asks further hosts to join the groups that need them, and departs from those that do not need this one.
func (p *planner) adjustGroups(context.Context) error {
	if time.Since(p.groupingTime) < groupingInterval || p.scan.isDemandStale {
		return nil
	}
	p.groupingTime = time.Now()
	departing := catalog.ProjectSet{}
	for _, plan := range p.plans {
		if plan.canPlan() && !plan.isDeparting {
			p.completeGroup(plan)
			if err := p.checkSurplus(plan); err != nil {
				return err
			}
		}
		if plan.isDeparting && p.getOwnLog(computeProjectKey(plan.id)).flags.has(flagPaused) {
			departing.Names = append(departing.Names, plan.name)
		}
	}
	p.departing.Store(new(departing.Union(catalog.ProjectSet{})))
	return nil
}

func (p *planner) completeGroup(plan *projectPlan) {
	isOutside := func(item applicant) bool { return !item.Served.Contains(plan.name) }
	if (plan.unplacedSize+plan.sharedMemberSize == 0 && time.Since(plan.activityTime) > activityLifetime) || !slices.ContainsFunc(plan.applicants, isOutside) {
		return
	}
	if plan.isFormer || !p.isAsker(plan) || p.hasUnknownLog(plan.id) {
		return // A host that has just joined may be all that the group needs.
	}
	view := p.hosts.getView(plan.id)
	request := joinRequest{project: plan.id, shortage: view.ComputeShortage(placement.AcceptAll)}
	if !p.scan.demand.Fits(plan.id, view, placement.AcceptAll) {
		if p.scan.hasAddedDemand {
			p.scan.isRequested = true // Only a scan subtracts the copies that have been made.
			return
		}
		request.size = 1
	}
	if request.size = max(request.size, plan.unplacedSize); request.size > 0 {
		request.shortage.HostCount = max(request.shortage.HostCount, urgentHostCount)
	} else if plan.sharedMemberSize > 0 {
		request.size, request.shortage.HostCount = plan.sharedMemberSize, 0
	}
	if request.shortage.HostCount+request.shortage.MemberCount > 0 {
		p.recruiter.askHosts(request, slices.DeleteFunc(slices.Clone(plan.applicants), func(item applicant) bool { return !isOutside(item) }))
	}
}

// isAsker reports whether this host is among the first of a group that are working.
func (p *planner) isAsker(plan *projectPlan) bool {
	view, precedingCount := p.hosts.getView(plan.id), 0
	for _, item := range plan.applicants {
		if item.ID == p.self {
			break
		}
		if role, isServing := view.FindRole(computeHostKey(item.ID)); isServing && !role.IsUnreachable && !role.IsPaused {
			precedingCount++
		}
	}
	return precedingCount < askerCount
}

// checkSurplus counts only the hosts that precede this one, so that two never rely on each other.
func (p *planner) checkSurplus(plan *projectPlan) error {
	if plan.isFormer {
		return p.checkDeparture(plan)
	}
	index := slices.IndexFunc(plan.applicants, func(item applicant) bool { return item.ID == p.self })
	if plan.flags &^= flagSurplus; index < 0 || plan.applicants[index].isChosen {
		return nil
	}
	precedes := map[placement.HostKey]bool{}
	for _, item := range plan.applicants[:index] {
		precedes[computeHostKey(item.ID)] = true
	}
	view, accept := p.hosts.getView(plan.id), func(key placement.HostKey) bool { return precedes[key] }
	if shortage := view.ComputeShortage(accept); shortage.Needs(plan.applicants[index].MemberName) || !p.scan.demand.Fits(plan.id, view, accept) {
		return nil
	}
	plan.flags |= flagSurplus
	if p.scan.isRequested || plan.unplacedSize > 0 || time.Since(plan.startTime) < minStayDuration {
		return nil
	}
	return p.checkDeparture(plan)
}

// checkDeparture departs from a group once this host neither has nor is taking a copy.
func (p *planner) checkDeparture(plan *projectPlan) error {
	if p.taking.hasProject(plan.id) {
		return nil
	}
	hasCopies, err := p.options.hasPooledTrees(plan.id)
	if plan.isDeparting = !hasCopies && err == nil; plan.isDeparting {
		p.ledger.changed.Notify()
	}
	return err
}

func (o *Options) hasPooledTrees(id claim.ProjectID) (bool, error) {
	err := o.Retention.ScanPooled(id, func(tree.Root) error { return fs.SkipAll })
	return errors.Is(err, fs.SkipAll), ignoreSkip(err)
}
