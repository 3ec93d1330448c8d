package pool

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// The end of leaving is polled at an interval that doubles within these bounds.
	minLeavePollInterval = 20 * time.Millisecond
	maxLeavePollInterval = 500 * time.Millisecond
)

// Join makes this device a host of projects, or changes its capacity and its projects. It ends any leaving.
// It returns once the host has joined the groups for which it is chosen, or says that it will later.
func (s *Service) Join(ctx context.Context, capacityBytes int64, projects catalog.ProjectSet) (notices []string, err error) {
	if capacityBytes <= 0 || capacityBytes > catalog.MaxCapacityBytes {
		return nil, errcode.Invalid.Errorf("the capacity is %d bytes, but must be from 1 byte to %s", capacityBytes, humanize.IBytes(catalog.MaxCapacityBytes))
	}
	if !s.options.Catalog.IsMember(s.self) {
		return nil, errcode.Conflict.Errorf("this device is revoked, so it cannot be a host")
	}
	if self, _ := s.options.Catalog.GetDevice(s.self); self.IsGuest {
		return nil, errcode.Forbidden.Errorf("member %q is a guest, so this device cannot be a host", self.MemberName)
	}
	if err := s.commitOffer(ctx, capacityBytes, projects.Union(catalog.ProjectSet{})); err != nil {
		return nil, err
	}
	for _, project := range s.options.Catalog.ListProjects() {
		if !projects.IsAll && slices.Contains(projects.Names, project.Name) && project.Role == catalog.RoleNone {
			notices = append(notices, "this device takes no copies while "+s.options.Catalog.CheckOwnRole(project.ID, catalog.RoleRead).Error())
		}
	}
	packs := s.options.Store
	if usableBytes := max(0, packs.FreeBytes()-packs.ReserveBytes()) + packs.Stats().StoredBytes; usableBytes < capacityBytes {
		notices = append(notices, fmt.Sprintf("the disk has room for only %s of the capacity, and the host takes no more than fits above the reserve", humanize.IBytes(uint64(usableBytes))))
	}
	ctx, cancel := context.WithTimeout(ctx, maxQuietWait+statusTimeout)
	defer cancel()
	if timing.PollUntil(ctx, minLeavePollInterval, maxLeavePollInterval, s.hasJoinedGroups) != nil {
		notices = append(notices, "this device joins the groups of its projects once it has caught up with the other hosts' claims")
	}
	return notices, nil
}

// commitOffer serves the accepted projects at once if the mesh is too small for groups.
func (s *Service) commitOffer(ctx context.Context, capacityBytes int64, accepted catalog.ProjectSet) error {
	s.hostingMutex.Lock()
	defer s.hostingMutex.Unlock()
	hosting := catalog.Hosting{CapacityBytes: capacityBytes, Accepted: accepted, Served: s.options.Catalog.GetHosting(s.self).Served}
	if deviceCount, _ := s.options.Catalog.CountEntries(); deviceCount <= placement.MaxUngroupedCount {
		hosting.Served = hosting.Served.Union(accepted)
	}
	return s.commitHosting(ctx, hosting)
}

func (s *Service) commitHosting(ctx context.Context, hosting catalog.Hosting) error {
	_, err := s.options.CommitClaim(ctx, func(now time.Time) (claim.Body, error) { return s.options.Catalog.BuildHosting(hosting, now), nil })
	return err
}

// Leave stops taking copies, and returns once other devices have taken over all of them and their space is free. If ctx
// ends first, the error is errcode.Incomplete, and the device goes on leaving. It does nothing on a device that is no host.
func (s *Service) Leave(ctx context.Context) (notices []string, err error) {
	if !s.options.Catalog.GetHosting(s.self).IsHost() {
		return []string{"this device is not a host"}, nil
	}
	if err := s.beginLeaving(ctx); err != nil {
		return nil, err
	}
	var hosting catalog.Hosting
	err = timing.PollUntil(ctx, minLeavePollInterval, maxLeavePollInterval, func() bool {
		if !s.hostingMutex.TryLock() {
			return false
		}
		defer s.hostingMutex.Unlock()
		hosting, notices = s.options.Catalog.GetHosting(s.self), s.dropNotices
		return hosting.Served.IsEmpty() || !hosting.Accepted.IsEmpty()
	})
	if err != nil {
		return nil, errcode.Incomplete.Errorf("this device is still leaving the pool, and goes on in the background: %s", s.describeLeaving())
	}
	if !hosting.Accepted.IsEmpty() {
		return nil, errcode.Conflict.Errorf("this device has joined the pool again")
	}
	return notices, nil
}

func (s *Service) beginLeaving(ctx context.Context) error {
	if !s.options.Catalog.IsMember(s.self) {
		return errcode.Conflict.Errorf("this device is revoked, so its copies no longer count, and it cannot hand them over")
	}
	if s.options.Catalog.GetHosting(s.self).Accepted.IsEmpty() {
		return nil
	}
	s.hostingMutex.Lock()
	defer s.hostingMutex.Unlock()
	hosting := s.options.Catalog.GetHosting(s.self)
	hosting.Accepted, s.dropNotices = catalog.ProjectSet{}, nil
	return s.commitHosting(context.WithoutCancel(ctx), hosting)
}

func (s *Service) describeLeaving() string {
	h := s.host.Load()
	if h == nil {
		return "it is dropping the projects"
	}
	own, _ := h.ledger.getHost(h.ledger.self)
	description := fmt.Sprintf("it holds %s of %s", english.Plural(int(own.treeCount), "version", ""), humanize.IBytes(uint64(own.usedBytes)))
	if own.treeCount == 0 {
		if damagedCount := s.countDamagedTrees(); damagedCount > 0 {
			description = fmt.Sprintf(`it holds the rest of %s that other devices have not confirmed; "pmesh verify" names the files, which another device must supply or an administrator must purge`,
				english.Plural(damagedCount, "damaged version", ""))
		}
	}
	if reason := h.releaseReason.Load(); reason != nil {
		description += "; " + *reason
	}
	return description
}

// countDamagedTrees counts the pooled trees that are incomplete, which the records of the host omit. An index error lowers the count.
func (s *Service) countDamagedTrees() (damagedCount int) {
	for _, project := range s.options.Catalog.ListProjects() {
		_ = s.options.Retention.ScanPooled(project.ID, func(root tree.Root) error {
			isComplete, err := s.options.Content.IsComplete(project.ID, root)
			if !isComplete && err == nil {
				damagedCount++
			}
			return err
		})
	}
	return damagedCount
}

// SetCopyCount sets a project's number of copies in the pool, and returns the ref of the claim.
func (s *Service) SetCopyCount(ctx context.Context, id claim.ProjectID, copyCount int) (blob.Ref, error) {
	return s.options.CommitClaim(ctx, func(now time.Time) (claim.Body, error) { return s.options.Catalog.BuildCopySetting(id, copyCount, now) })
}
