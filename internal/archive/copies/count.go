package copies

import (
	"cmp"
	"context"
	"io/fs"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// CountOptions modifies CountCopies.
type CountOptions struct {
	// Minimum, if positive, ends the count for a file once that many devices have confirmed it.
	Minimum int
	// NeedsVerification makes every counted device read and hash its copy.
	NeedsVerification bool
	// PreferredDevices are asked before all others.
	PreferredDevices []claim.DeviceID
	// ExcludedDevices, which may include this one, are not counted by CountCopies.
	ExcludedDevices []claim.DeviceID
}

// SavedVersion names the tree that a claim saved, by the ref of its root. Path only labels it in a report.
type SavedVersion struct {
	Path       string
	Claim, Ref blob.Ref
}

// counter is one run of CountCopies.
type counter struct {
	replicaQuery *replicaQuery
	self         *holder
	target       int
	// batch holds the files that are not counted yet, and paths their remote paths.
	batch  query
	paths  []string
	report apitype.Copies
	// digest is a hash chain over the content refs of the counted files.
	digest blob.Ref
	// listsVersions fills report.Versions.
	listsVersions bool
}

// CountCopies asks this device and the project's other subscribers which of the files at or below path they hold.
func (s *Service) CountCopies(ctx context.Context, project claim.ProjectID, path string, options CountOptions) (apitype.Copies, error) {
	c := s.newCounter(s.newReplicaQuery(project, replicaQueryOptions{asksAllFollowers: true, preferred: options.PreferredDevices, excluded: options.ExcludedDevices}), project, options)
	return c.finishReport(ctx, c.addFiles(ctx, path, func() bool { return false }))
}

// CountVersionCopies is CountCopies for given versions, whether or not they are still listed. Of the followers it
// asks those that are preferred or have an open link, because its callers poll. The error is errcode.NotFound if this device has no such claim in project, or the claim does not reference the tree.
func (s *Service) CountVersionCopies(ctx context.Context, project claim.ProjectID, versions []SavedVersion, options CountOptions) (apitype.Copies, error) {
	if err := s.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return apitype.Copies{}, err
	}
	c := s.newCounter(s.newReplicaQuery(project, replicaQueryOptions{preferred: options.PreferredDevices}), project, options)
	rootsByClaim := map[blob.Ref]map[blob.Ref]tree.Root{}
	c.listsVersions = true
	for _, saved := range versions {
		if rootsByClaim[saved.Claim] == nil {
			source, err := s.readIndexedClaim(project, saved.Claim)
			if err != nil {
				return apitype.Copies{}, err
			}
			rootsByClaim[saved.Claim] = indexRoots(source)
		}
		root, isReferenced := rootsByClaim[saved.Claim][saved.Ref]
		if !isReferenced {
			return apitype.Copies{}, errcode.NotFound.Errorf("project %q has no claim %s that saves the content %s", s.getProjectName(project), saved.Claim, saved.Ref)
		}
		if err := c.addVersion(ctx, Version{Claim: saved.Claim, Root: root}, cmp.Or(saved.Path, saved.Ref.String())); err != nil {
			return apitype.Copies{}, err
		}
	}
	return c.finishReport(ctx, nil)
}

// indexRoots returns the trees of source, which may be nil, by their refs.
func indexRoots(source *claim.Claim) map[blob.Ref]tree.Root {
	roots := map[blob.Ref]tree.Root{}
	if source != nil {
		for _, reference := range source.ListReferences() {
			roots[reference.Root.Ref] = reference.Root
		}
	}
	return roots
}

func (s *Service) newOwnHolder() *holder {
	return &holder{id: s.options.Self, disks: s.options.GetDiskIdentity()}
}

func (s *Service) newCounter(devices *replicaQuery, project claim.ProjectID, options CountOptions) *counter {
	c := &counter{
		replicaQuery: devices, self: s.newOwnHolder(), target: cmp.Or(options.Minimum, math.MaxInt), batch: query{project: project},
		report: apitype.Copies{Minimum: cmp.Or(options.Minimum, s.options.MinCopies), Verified: options.NeedsVerification, BelowMinimum: []apitype.FileCopies{}},
	}
	if options.NeedsVerification {
		c.batch.kind = queryVerified
	}
	return c
}

// addFiles adds the listed files at or below path, until isFinished returns true.
func (c *counter) addFiles(ctx context.Context, path string, isFinished func() bool) error {
	s, project := c.replicaQuery.service, c.batch.project
	if err := s.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return err
	}
	projectName := s.getProjectName(project)
	return s.options.Namespace.Walk(ctx, project, path, func(entry namespace.Entry) error {
		switch {
		case entry.Type == apitype.TypeDirectory:
			return nil
		case isFinished():
			return fs.SkipAll
		}
		return c.addVersion(ctx, Version{Claim: entry.Claim, Permanode: entry.Permanode, Root: entry.Content.Root}, projectName+"/"+entry.Path)
	})
}

func (c *counter) addVersion(ctx context.Context, item Version, remotePath string) error {
	if c.batch.versions, c.paths = append(c.batch.versions, item), append(c.paths, remotePath); len(c.paths) < MaxQueryVersions {
		return nil
	}
	return c.countBatch(ctx)
}

func (c *counter) countBatch(ctx context.Context) error {
	report, deviceIDs := &c.report, make([][]string, len(c.paths))
	if c.listsVersions {
		c.replicaQuery.recordCopy = func(device *holder, index int) { deviceIDs[index] = append(deviceIDs[index], device.id.String()) }
	}
	// A copy that a host is releasing does not count, but it stays readable until other devices have the file.
	isReleasing := make([]bool, len(c.paths))
	c.replicaQuery.recordReleasing = func(index int) { isReleasing[index] = true }
	counts, err := c.replicaQuery.countCopies(ctx, c.self, c.batch, c.target)
	for index, count := range counts {
		if report.FileCount == 0 || count < report.CopyCount {
			report.CopyCount = count
		}
		report.FileCount++
		report.ByteCount += c.batch.versions[index].Root.Size
		c.digest = ExtendFingerprint(c.digest, c.batch.versions[index].Root.Ref)
		if c.listsVersions {
			report.Versions = append(report.Versions, apitype.VersionCopies{CopyCount: count, DeviceIDs: append([]string{}, deviceIDs[index]...)})
		}
		if count >= report.Minimum {
			continue
		}
		if count == 0 && !isReleasing[index] {
			report.NoCopyCount++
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
	s := c.replicaQuery.service
	copyCount, _ := s.options.Catalog.GetCopyCount(c.batch.project)
	c.report.MaxCopyCount = countPossibleCopies(c.self, c.replicaQuery.devices, copyCount)
	if project, _ := s.options.Catalog.GetProject(c.batch.project); project.IsHosted {
		c.self.isHost = true
	}
	for _, device := range append([]*holder{c.self}, c.replicaQuery.devices...) {
		if device != c.self && !device.isRelevant() {
			continue
		}
		if device == c.self || device.hasAnswered || device.hasFailed {
			if device.isReleasing {
				device.shortfall = StatusReleasing.describeShortfall()
			} else if device.isHost && device.cause == apitype.CauseNotHeld && device.versionCount > 0 {
				device.reason = "holds a share of the files for the pool"
			}
			described, _ := s.options.Catalog.GetDevice(device.id)
			c.report.Devices = append(c.report.Devices, apitype.DeviceCopies{
				DeviceID: device.id.String(), Name: described.Name, Member: described.MemberName, Host: device.isHost,
				FileCount: device.versionCount, ByteCount: device.byteCount, Reason: device.reason, Cause: device.cause,
				Incarnation: device.incarnation,
			})
		}
	}
	c.report.MaxCopyCount = max(c.report.MaxCopyCount, c.report.CopyCount)
	return c.report, err
}

// ExtendFingerprint is one step of the hash chain apitype.Copies.Fingerprint, which starts at the zero
// ref and takes the files in the depth-first order of their listings.
func ExtendFingerprint(fingerprint, contentRef blob.Ref) blob.Ref {
	return blob.ComputeRef(slices.Concat(fingerprint[:], contentRef[:]))
}
