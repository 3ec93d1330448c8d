package pool

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// catchUpTimeout is how long a report waits for the claims and records that this host lacks.
	// A summary also waits for the next batch of claims, since it does not fetch those of its asker.
	catchUpTimeout        = time.Second
	summaryCatchUpTimeout = catchUpTimeout + replication.HostBatchInterval
	// maxListedHosts bounds the unreachable hosts that a report names.
	maxListedHosts = 8
	// reportIdleRatio times the duration of a count is how long summaries reuse it.
	reportIdleRatio = 20
)

var errUninformed = errcode.CatchingUp.Errorf("this host is catching up with the claims or the records of the others")

type cachedReport struct {
	health   apitype.ProjectHealth
	revision uint64
	expiry   time.Time
}

// shortTree is a tree to name in a report.
type shortTree struct {
	key       treeKey
	root      tree.Root
	copyCount int
}

// projectCounter adds up the placement of one project's trees.
type projectCounter struct {
	*host
	hosts  *snapshot
	view   *placement.View
	health apitype.ProjectHealth
	short  []shortTree
	// isHypothetical is set if some hosts are left out on request.
	isHypothetical bool
	hasPurges      bool
	// causeCounts counts the trees of each cause.
	causeCounts map[apitype.HealthCause]int
	// unhostedCount counts the trees that no host has or has room for.
	unhostedCount int
}

// reportProject counts the copies of a pooled project by the records.
func (h *host) reportProject(ctx context.Context, project catalog.Project, query healthQuery) (apitype.ProjectHealth, error) {
	if err := h.waitUntilCurrent(ctx, project.ID, query); err != nil {
		return apitype.ProjectHealth{}, err
	}
	if !query.isSummary {
		h.probeHosts(ctx, computeProjectKey(project.ID))
	}
	startTime, hosts := time.Now(), h.takeSnapshot(query.without)
	for _, known := range hosts.hosts {
		known.IsAbsent = known.IsAbsent || known.state.isOverdue(h.options.RepairAfter)
	}
	h.reportMutex.Lock()
	cached, isCached := h.reports[project.ID]
	h.reportMutex.Unlock()
	if isCached && query.isSummary && (cached.revision == hosts.revision || startTime.Before(cached.expiry)) {
		return cached.health, nil
	}
	c := projectCounter{host: h, hosts: hosts, view: hosts.getView(project.ID), causeCounts: map[apitype.HealthCause]int{}, isHypothetical: len(query.without) > 0}
	c.health = apitype.ProjectHealth{Pooled: true, Copies: c.view.CopyCount, LeastCopyCount: c.view.CopyCount}
	c.countHosts(project, query.without)
	err := h.options.Fold.Read(project.ID, func(view *fold.View) error {
		c.hasPurges = len(view.ListAppliedPurges()) > 0
		return nil
	})
	if err == nil {
		err = c.addTrees(ctx, project.ID)
	}
	if err == nil {
		err = c.finishReport(project)
	}
	if err == nil && query.isSummary {
		h.reportMutex.Lock()
		defer h.reportMutex.Unlock()
		h.reports[project.ID] = cachedReport{c.health, hosts.revision, time.Now().Add(reportIdleRatio * time.Since(startTime))}
	}
	return c.health, err
}

// waitUntilCurrent fails unless this host soon has the other hosts' records, and rows for as many claims as the asker has.
func (h *host) waitUntilCurrent(ctx context.Context, id claim.ProjectID, query healthQuery) error {
	timeout := catchUpTimeout
	if query.isSummary {
		timeout = summaryCatchUpTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := timing.PollUntil(ctx, ingestDelay, busyInterval, func() bool {
		claims, err := h.options.Sets.GetClaimSet(id).Summarize()
		return err == nil && claims.Count >= query.claimCount && h.isInformed(id) && h.isReady(id)
	})
	if err != nil || timing.PollUntil(ctx, time.Millisecond, ingestDelay, h.options.Queue.newIngestTest(id)) != nil {
		return errUninformed
	}
	return nil
}

// countHosts counts the staying hosts of the group, and those that would join it.
func (c *projectCounter) countHosts(project catalog.Project, without []claim.DeviceID) {
	members := map[string]bool{}
	for _, listed := range c.options.Catalog.ListHosts() {
		role, isServing := c.view.FindRole(computeHostKey(listed.ID))
		isAvailable := !isServing && isAccepting(c.options.Catalog, listed.ID, listed.Hosting, project) && !slices.Contains(without, listed.ID)
		if isAvailable || (isServing && role.IsStaying()) {
			c.health.HostCount, members[listed.MemberName] = c.health.HostCount+1, true
		}
	}
	c.health.MemberCount = len(members)
}

// addTrees reads only the open rows, unless a covered one may be short in this view or have no holder that answers.
func (c *projectCounter) addTrees(ctx context.Context, id claim.ProjectID) error {
	c.ledger.writeMutex.Lock()
	state, _ := c.ledger.getProject(id)
	rows := c.ledger.index.NewSnapshot()
	c.ledger.writeMutex.Unlock()
	defer rows.Close()
	visit := func(key treeKey, row treeRow) error { return cmp.Or(ctx.Err(), c.addTree(key, row)) }
	current, silentCount := c.hosts.buildClassifier(id), 0
	for key := range current.Holders {
		if c.hosts.hosts[key].state.isSilent() {
			silentCount++
		}
	}
	if stored := state.classifier; stored == nil || stored.pendingScope == scopeAllRows || !stored.implies(&current) || silentCount >= current.CopyCount {
		return scanRows(rows, treeKey{project: id}, visit)
	}
	if c.health.VersionCount, c.health.ByteCount = state.counts.coveredCount, state.counts.coveredBytes; current.MemberCount < current.CopyCount {
		c.health.SharedMemberCount = state.counts.coveredCount
	}
	return state.counts.scanOpenRows(rows, treeKey{project: id}, visit)
}

func (c *projectCounter) addTree(key treeKey, row treeRow) error {
	health, described := &c.health, c.hosts.describeTree(key, row)
	described.ListRelatedHosts = nil // It changes who takes a copy, but not whether one does.
	a := c.view.Assess(described)
	if c.hasPurges && a.HeldCount < health.Copies {
		if isPurged, err := c.isPurged(key, row.root); isPurged || err != nil {
			return err
		}
	}
	if a.IsUnavailable() {
		if isOld, _, err := c.isOld(key, row.root); isOld || err != nil {
			health.UnavailableOldCount++
			return err
		}
	}
	health.VersionCount, health.ByteCount = health.VersionCount+1, health.ByteCount+row.root.Size
	if a.SourceCount > 0 && !slices.ContainsFunc(described.Holdings, c.isAnsweringHolder) {
		c.causeCounts[apitype.HealthNoAnswer]++
	}
	// A copy that is being handed over stays until its replacement is confirmed.
	copyCount := a.HeldCount + a.HandingDiskCount
	if copyCount >= health.Copies {
		if a.HeldMemberCount+a.HandingCount < health.Copies {
			health.SharedMemberCount++
		}
		return nil
	}
	health.ShortCount, health.LeastCopyCount = health.ShortCount+1, min(health.LeastCopyCount, copyCount)
	if health.MissingBytes += int64(health.Copies-copyCount) * row.root.Size; a.SourceCount == 0 {
		health.NoCopyCount++
	}
	c.addCauses(described, a)
	if c.short = append(c.short, shortTree{key, row.root, copyCount}); len(c.short) == 8*apitype.MaxListedCopies {
		c.truncateShort()
	}
	return nil
}

func (c *projectCounter) isAnsweringHolder(holding placement.Holding) bool {
	known := c.hosts.hosts[holding.Host]
	return holding.State.HasBytes() && !known.IsAbsent && !known.state.isSilent()
}

func (c *projectCounter) addCauses(described placement.Tree, a placement.Assessment) {
	if a.IsUnavailable() {
		c.causeCounts[apitype.HealthUnavailable]++
		return
	}
	if !a.IsSettled() {
		c.causeCounts[apitype.HealthRepairing]++
	}
	if a.UnplacedCount == 0 {
		return
	}
	fullCount := 0
	for _, role := range c.view.Roles {
		if state := described.GetState(role.Key); role.IsStaying() && !role.IsUnreachable && !role.IsPaused && role.RoomBytes < described.Size && state != placement.Held && state != placement.Reserved {
			fullCount++
		}
	}
	if fullCount > 0 {
		if c.causeCounts[apitype.HealthPoolFull]++; a.SourceCount == 0 && a.IsSettled() {
			c.unhostedCount++
		}
	}
	if fullCount < a.UnplacedCount {
		c.causeCounts[apitype.HealthTooFewHosts]++
	}
}

func (c *projectCounter) truncateShort() {
	slices.SortStableFunc(c.short, func(a, b shortTree) int { return cmp.Compare(a.copyCount, b.copyCount) })
	c.short = c.short[:min(len(c.short), apitype.MaxListedCopies)]
}

func (c *projectCounter) finishReport(project catalog.Project) error {
	health := &c.health
	c.causeCounts[apitype.HealthTooFewMembers] = int(health.SharedMemberCount)
	if health.State = apitype.HealthHealthy; health.ShortCount > 0 {
		health.State = apitype.HealthShort
	} else if c.causeCounts[apitype.HealthNoAnswer] > 0 {
		health.State = apitype.HealthUnknown
	}
	repairing := "hosts are copying %s"
	if c.isHypothetical {
		repairing = "the other hosts have room for copies of %s"
	}
	hosts := english.Plural(health.HostCount, "host", "") + " of " + english.Plural(health.MemberCount, "member", "")
	for _, item := range []struct {
		cause  apitype.HealthCause
		format string
	}{
		{apitype.HealthUnavailable, "no reachable device has %s"},
		{apitype.HealthNoAnswer, "none of the hosts that hold %s answers"},
		{apitype.HealthPoolFull, "the pool is too full for the missing copies of %s: add a host or raise a capacity"},
		{apitype.HealthTooFewHosts, "too few hosts can take copies of %s; the project has " + hosts},
		{apitype.HealthTooFewMembers, "the copies of %s are on hosts of too few members; the project has " + hosts},
		{apitype.HealthRepairing, repairing},
	} {
		if count := c.causeCounts[item.cause]; count > 0 {
			health.Causes, health.Reasons = append(health.Causes, item.cause), append(health.Reasons, fmt.Sprintf(item.format, english.Plural(count, "version", "")))
		}
	}
	if health.ShortCount > 0 && c.view.DiskCount < c.view.HostCount {
		health.Reasons = append(health.Reasons, fmt.Sprintf("%d hosts are on only %s, and the copies on one disk count once",
			c.view.HostCount, english.Plural(c.view.DiskCount, "physical disk", "")))
	}
	if c.unhostedCount > 0 {
		health.Reasons = append(health.Reasons, fmt.Sprintf("no host has room for even one copy of %s: do not delete the originals",
			english.Plural(c.unhostedCount, "version", "")))
	}
	if health.ShortCount > 0 && !slices.ContainsFunc(c.view.Roles, func(role placement.Role) bool { return !role.IsLeaving }) {
		health.Reasons = append(health.Reasons, fmt.Sprintf(`all hosts are leaving the project: add hosts or keepers, or run "pmesh project set %s --copies 0"`, project.Name))
	}
	c.addSilentHosts()
	c.truncateShort()
	for _, item := range c.short {
		isOld, version, err := c.isOld(item.key, item.root)
		path, _, pathErr := c.options.Fold.GetPath(project.ID, version.Permanode)
		if err := cmp.Or(err, pathErr); err != nil {
			return err
		}
		health.Short = append(health.Short, apitype.FileCopies{Path: project.Name + "/" + path, CopyCount: item.copyCount, Old: isOld})
	}
	slices.SortFunc(health.Short, func(a, b apitype.FileCopies) int {
		return cmp.Or(cmp.Compare(a.CopyCount, b.CopyCount), cmp.Compare(a.Path, b.Path))
	})
	return nil
}

func (c *projectCounter) addSilentHosts() {
	var reasons []string
	for _, role := range c.view.Roles {
		switch state := c.hosts.hosts[role.Key].state; {
		case state.isAbsent(c.options.RepairAfter), state.isOverdue(c.options.RepairAfter):
			reasons = append(reasons, fmt.Sprintf("host %q is absent, so its copies do not count", state.Name))
		case state.isSilent() && !role.IsAbsent:
			reasons = append(reasons, fmt.Sprintf("host %q does not answer; its copies count until repair_after", state.Name))
		}
	}
	if slices.Sort(reasons); len(reasons) > maxListedHosts {
		reasons = append(reasons[:maxListedHosts], fmt.Sprintf(`%d more hosts do not answer; see "pmesh pool status"`, len(reasons)-maxListedHosts))
	}
	c.health.Reasons = append(c.health.Reasons, reasons...)
}
