package copies

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/catalog"
	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/namespace"
	"github.com/permanode-mesh/pmesh/internal/tree"
)

const (
	// summaryTimeout bounds the wait for the keepers of one project in SummarizeProjects.
	summaryTimeout     = 1500 * time.Millisecond
	summaryConcurrency = 64
)

// CountOptions modifies CountCopies.
type CountOptions struct {
	// Minimum, if positive, ends the count for a file once that many devices have confirmed it.
	Minimum int
	// NeedsVerification makes every counted device read and hash its copy.
	NeedsVerification bool
	// PreferredDevices are asked before all others.
	PreferredDevices []claim.DeviceID
}

// SavedVersion names the tree that a claim saved, by the ref of its root. Path only labels it in a report.
type SavedVersion struct {
	Path       string
	Claim, Ref blob.Ref
}

// counter is one run of CountCopies.
type counter struct {
	survey *survey
	self   *holder
	target int
	// batch holds the files that are not counted yet, and paths their remote paths.
	batch  query
	paths  []string
	report apitype.Copies
	// digest is a hash chain over the content refs of the counted files.
	digest blob.Ref
	// listsVersions fills report.Versions.
	listsVersions bool
}

// CountCopies asks this device and the project's keepers which of the files at or below path they hold.
func (s *Service) CountCopies(ctx context.Context, project claim.ProjectID, path string, options CountOptions) (apitype.Copies, error) {
	c, projectName := s.newCounter(project, options), s.getProjectName(project)
	return c.finishReport(ctx, s.walkFiles(ctx, project, path, func(entry namespace.Entry) error {
		return c.addVersion(ctx, version{entry.Claim, entry.Content.Root}, projectName+"/"+entry.Path)
	}))
}

// CountVersionCopies is CountCopies for given versions, whether or not they are still listed. The error is
// errcode.NotFound if this device has no such claim in project, or the claim does not reference the tree.
func (s *Service) CountVersionCopies(ctx context.Context, project claim.ProjectID, versions []SavedVersion, options CountOptions) (apitype.Copies, error) {
	if err := s.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return apitype.Copies{}, err
	}
	c, rootsByClaim := s.newCounter(project, options), map[blob.Ref]map[blob.Ref]tree.Root{}
	c.listsVersions = true
	for _, saved := range versions {
		if rootsByClaim[saved.Claim] == nil {
			roots, err := s.readReferencedTrees(project, saved.Claim)
			if err != nil {
				return apitype.Copies{}, err
			}
			rootsByClaim[saved.Claim] = make(map[blob.Ref]tree.Root, len(roots))
			for root := range roots {
				rootsByClaim[saved.Claim][root.Ref] = root
			}
		}
		root, isReferenced := rootsByClaim[saved.Claim][saved.Ref]
		if !isReferenced {
			return apitype.Copies{}, errcode.NotFound.Errorf("project %q has no claim %s that saves the content %s", s.getProjectName(project), saved.Claim, saved.Ref)
		}
		if err := c.addVersion(ctx, version{saved.Claim, root}, cmp.Or(saved.Path, saved.Ref.String())); err != nil {
			return apitype.Copies{}, err
		}
	}
	return c.finishReport(ctx, nil)
}

func (s *Service) newCounter(project claim.ProjectID, options CountOptions) *counter {
	c := &counter{
		survey: s.newSurvey(project, options.PreferredDevices...), self: &holder{id: s.options.Self}, target: cmp.Or(options.Minimum, math.MaxInt), batch: query{project: project},
		report: apitype.Copies{Minimum: cmp.Or(options.Minimum, s.options.MinCopies), Verified: options.NeedsVerification, BelowMinimum: []apitype.FileCopies{}},
	}
	c.report.MaxCopyCount = 1 + len(c.survey.keepers)
	if options.NeedsVerification {
		c.batch.kind = queryVerified
	}
	return c
}

func (c *counter) addVersion(ctx context.Context, item version, remotePath string) error {
	if c.batch.versions, c.paths = append(c.batch.versions, item), append(c.paths, remotePath); len(c.paths) < maxQueryVersions {
		return nil
	}
	return c.countBatch(ctx)
}

func (c *counter) countBatch(ctx context.Context) error {
	report, deviceIDs := &c.report, make([][]string, len(c.paths))
	if c.listsVersions {
		c.survey.recordCopy = func(device *holder, index int) { deviceIDs[index] = append(deviceIDs[index], device.id.String()) }
	}
	counts, err := c.survey.countCopies(ctx, c.self, c.batch, c.target)
	for index, count := range counts {
		if report.FileCount == 0 || count < report.CopyCount {
			report.CopyCount = count
		}
		report.FileCount++
		report.ByteCount += c.batch.versions[index].root.Size
		c.digest = ExtendFingerprint(c.digest, c.batch.versions[index].root.Ref)
		if c.listsVersions {
			report.Versions = append(report.Versions, apitype.VersionCopies{CopyCount: count, DeviceIDs: append([]string{}, deviceIDs[index]...)})
		}
		if count >= report.Minimum {
			continue
		}
		if report.BelowMinimumCount++; len(report.BelowMinimum) < apitype.MaxListedCopies {
			report.BelowMinimum = append(report.BelowMinimum, apitype.FileCopies{Path: c.paths[index], CopyCount: count})
		}
	}
	report.Fingerprint = c.digest.String()
	c.batch.versions, c.paths = c.batch.versions[:0], c.paths[:0]
	return err
}

// finishReport counts the last batch, unless err is not nil, and adds the devices.
func (c *counter) finishReport(ctx context.Context, err error) (apitype.Copies, error) {
	if err == nil && len(c.paths) > 0 {
		err = c.countBatch(ctx)
	}
	for _, device := range append([]*holder{c.self}, c.survey.keepers...) {
		if device == c.self || device.hasAnswered || device.hasFailed {
			c.report.Devices = append(c.report.Devices, apitype.DeviceCopies{
				DeviceID: device.id.String(), Name: c.survey.service.getDeviceName(device.id), FileCount: device.versionCount, ByteCount: device.byteCount, Reason: device.reason,
			})
		}
	}
	return c.report, err
}

func (s *Service) walkFiles(ctx context.Context, project claim.ProjectID, path string, visit func(namespace.Entry) error) error {
	if err := s.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return err
	}
	return s.options.Namespace.Walk(ctx, project, path, func(entry namespace.Entry) error {
		if entry.Type == apitype.TypeDirectory {
			return nil
		}
		return visit(entry)
	})
}

// ExtendFingerprint is one step of the hash chain apitype.Copies.Fingerprint, which starts at the zero
// ref and takes the files in the depth-first order of their listings.
func ExtendFingerprint(fingerprint, contentRef blob.Ref) blob.Ref {
	return blob.ComputeRef(slices.Concat(fingerprint[:], contentRef[:]))
}

// SummarizeProjects lists the subscribed, non-empty projects of which fewer than MinCopies devices,
// this one included, confirm a full copy now. Its cost does not depend on the number of files.
func (s *Service) SummarizeProjects(ctx context.Context) (apitype.CopiesSummary, error) {
	projects := s.options.Catalog.ListSubscribedProjects()
	results := make([]apitype.ProjectCopies, len(projects))
	var surveys errgroup.Group
	surveys.SetLimit(summaryConcurrency)
	for index, project := range projects {
		surveys.Go(func() (err error) {
			results[index], err = s.countProjectCopies(ctx, project)
			return err
		})
	}
	err := surveys.Wait()
	results = slices.DeleteFunc(results, func(result apitype.ProjectCopies) bool { return result.CopyCount >= s.options.MinCopies })
	return apitype.CopiesSummary{MinCopies: s.options.MinCopies, BelowMinCopies: results}, cmp.Or(err, ctx.Err())
}

func (s *Service) countProjectCopies(ctx context.Context, project catalog.Project) (apitype.ProjectCopies, error) {
	claims, err := s.options.Sets.GetClaimSet(project.ID).Summarize()
	if claims.Count == 0 || err != nil {
		return apitype.ProjectCopies{CopyCount: s.options.MinCopies}, err
	}
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	keepers := s.newSurvey(project.ID)
	counts, err := keepers.countCopies(ctx, &holder{}, query{kind: queryProject, project: project.ID, claimCount: claims.Count}, s.options.MinCopies)
	if errors.Is(err, context.DeadlineExceeded) {
		err = nil
	}
	result := apitype.ProjectCopies{Project: project.Name, CopyCount: counts[0], KeeperCount: len(keepers.keepers)}
	if project.Mode == catalog.ModeKeep {
		result.KeeperCount++
	}
	return result, err
}
