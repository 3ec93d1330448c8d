package copies

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
)

const (
	// summaryTimeout bounds each of the two steps of one project's summary.
	summaryTimeout     = 1500 * time.Millisecond
	summaryConcurrency = 64
)

var errNoClaims = errors.New("the project has no claims")

// projectOutcome says under which heading a summary lists a project.
type projectOutcome uint8

const (
	outcomeSufficient projectOutcome = iota
	outcomeBelowMinimum
	outcomeUnchecked
)

// SummarizeProjects lists the projects that no device keeps, and the subscribed ones that have a listed file
// of which fewer than MinCopies devices, this one included, confirm a copy now. Its time is bounded.
// It leaves out the projects in the pool, whose health covers them.
func (s *Service) SummarizeProjects(ctx context.Context) (apitype.CopiesSummary, error) {
	projects := slices.DeleteFunc(s.options.Catalog.ListProjects(), func(project catalog.Project) bool { return s.options.Catalog.GetPooledCopyCount(project.ID) > 0 })
	results, outcomes := make([]apitype.ProjectCopies, len(projects)), make([]projectOutcome, len(projects))
	var replicaQueries errgroup.Group
	replicaQueries.SetLimit(summaryConcurrency)
	for index, project := range projects {
		replicaQueries.Go(func() (err error) {
			results[index], outcomes[index], err = s.summarizeProject(ctx, project)
			return err
		})
	}
	err := replicaQueries.Wait()
	summary := apitype.CopiesSummary{MinCopies: s.options.MinCopies, BelowMinCopies: []apitype.ProjectCopies{}}
	for index, result := range results {
		switch {
		case outcomes[index] == outcomeBelowMinimum, result.KeeperCount == 0 && !projects[index].IsProvisional:
			summary.BelowMinCopies = append(summary.BelowMinCopies, result)
		case outcomes[index] == outcomeUnchecked:
			summary.Unchecked = append(summary.Unchecked, result.Project)
		}
	}
	return summary, cmp.Or(err, ctx.Err())
}

// summarizeProject first asks for full copies, at a cost that does not depend on the number of files. Only
// if those are too few does it count the files one by one.
func (s *Service) summarizeProject(ctx context.Context, project catalog.Project) (apitype.ProjectCopies, projectOutcome, error) {
	result := apitype.ProjectCopies{Project: project.Name}
	for _, subscriber := range s.options.Catalog.ListSubscribers(project.ID) {
		if subscriber.Mode == catalog.ModeKeep {
			result.KeeperCount++
		}
	}
	if project.Mode == catalog.ModeNone {
		return result, outcomeSufficient, nil
	}
	devices := s.newReplicaQuery(project.ID, replicaQueryOptions{asksAllFollowers: true})
	fullCopyCount, err := s.countFullCopies(ctx, devices, project)
	if result.CopyCount = fullCopyCount; errors.Is(err, errcode.CatchingUp) {
		result.IsCatchingUp = true
		return result, outcomeBelowMinimum, nil
	}
	if errors.Is(err, errNoClaims) {
		return result, outcomeSufficient, nil
	}
	if err != nil || fullCopyCount >= s.options.MinCopies {
		return result, outcomeSufficient, ignoreUnsubscribed(err)
	}
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	c := s.newCounter(devices, project.ID, CountOptions{Minimum: s.options.MinCopies})
	// No file has fewer copies than the whole project.
	report, err := c.finishReport(ctx, c.addFiles(ctx, "", func() bool { return c.report.FileCount > 0 && c.report.CopyCount <= fullCopyCount }))
	if project.Role != catalog.RoleNone { // The keepers refuse a device without access.
		result.Reason = DescribeSilentDevices(devices.listSilentKeepers())
	}
	isCutShort := ctx.Err() != nil || errors.Is(err, errcode.CatchingUp)
	switch result.CopyCount = report.CopyCount; {
	case err != nil && !isCutShort:
		return result, outcomeSufficient, ignoreUnsubscribed(err)
	// The timeout also cuts off the answers of the last batch, which says nothing about a project of several batches.
	case report.BelowMinimumCount > 0 && (!isCutShort || report.FileCount <= MaxQueryVersions):
		return result, outcomeBelowMinimum, nil
	case isCutShort:
		return result, outcomeUnchecked, nil
	case report.FileCount == 0: // The project has only directories and earlier versions.
		result.CopyCount = fullCopyCount
		return result, outcomeBelowMinimum, nil
	}
	return result, outcomeSufficient, nil
}

func (v *replicaQuery) listSilentKeepers() (names []string) {
	for _, device := range v.devices {
		if device.isKeeper && !device.hasAnswered {
			names = append(names, v.service.getDeviceName(device.id))
		}
	}
	return names
}

// DescribeSilentDevices returns a sentence that names the first devices, or "" if names is empty.
func DescribeSilentDevices(names []string) string {
	if len(names) == 0 {
		return ""
	}
	var quoted []string
	for _, name := range slices.Sorted(slices.Values(names))[:min(len(names), maxListedReasons)] {
		quoted = append(quoted, strconv.Quote(name))
	}
	if omittedCount := len(names) - len(quoted); omittedCount > 0 {
		quoted = append(quoted, english.Plural(omittedCount, "other", ""))
	}
	return english.WordSeries(quoted, "and") + " did not answer"
}

func (s *Service) countFullCopies(ctx context.Context, devices *replicaQuery, project catalog.Project) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	// Without all claims, no count means anything.
	if err := s.options.Syncer.WaitUntilReady(ctx, project.ID); errors.Is(err, errcode.NotSubscribed) {
		return 0, err
	} else if err != nil {
		return 0, errcode.CatchingUp
	}
	claims, err := s.options.Sets.GetClaimSet(project.ID).Summarize()
	if claims.Count == 0 || err != nil {
		return 0, cmp.Or(err, errNoClaims)
	}
	counts, err := devices.countCopies(ctx, s.newOwnHolder(), query{kind: queryProject, project: project.ID, fingerprint: claims.Fingerprint}, s.options.MinCopies)
	if len(counts) == 0 {
		return 0, err
	}
	return slices.Min(counts), nil
}

// ignoreUnsubscribed allows for a drop during the summary.
func ignoreUnsubscribed(err error) error {
	if errors.Is(err, errcode.NotSubscribed) {
		return nil
	}
	return err
}
