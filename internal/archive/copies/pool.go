package copies

import (
	"cmp"
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Locator returns the hosts whose records say that they hold some of roots, with the number that each holds.
// Its result only selects whom to ask.
type Locator func(ctx context.Context, project claim.ProjectID, roots []tree.Root) (map[claim.DeviceID]int, error)

// SetLocator installs locator.
func (s *Service) SetLocator(locator Locator) { s.locator.Store(&locator) }

// selectHosts removes from devices the hosts that neither hold a version of q nor have an open link, and moves the
// holders to the front. It changes nothing if one round can ask all hosts.
func (v *replicaQuery) selectHosts(ctx context.Context, q query, devices []*holder) []*holder {
	if q.kind != querySource && q.kind != queryProject {
		v.service.options.ExpediteHosts(q.project) // A command waits for their copies.
	}
	locator := v.service.locator.Load()
	if v.hostCount <= minRoundSize || locator == nil || q.kind == queryProject {
		return devices
	}
	heldCounts, err := (*locator)(ctx, q.project, listRoots(q.versions))
	if err != nil {
		return devices
	}
	devices = slices.DeleteFunc(devices, func(device *holder) bool {
		return device.isHost && !device.isKeeper && !device.isLinked && !device.isPreferred && heldCounts[device.id] == 0
	})
	others := devices[countPreferred(devices):]
	slices.SortStableFunc(others, func(a, b *holder) int { return cmp.Compare(heldCounts[b.id], heldCounts[a.id]) })
	return devices
}

func countPreferred(devices []*holder) (count int) {
	for count < len(devices) && devices[count].isPreferred {
		count++
	}
	return count
}

// FindSources returns for each of up to MaxQueryVersions versions the devices that were found to store its tree. It asks
// preferred first, then the keepers and the connected followers, and with asksAllFollowers the other followers too.
// Devices whose access has ended come last.
func (s *Service) FindSources(ctx context.Context, project claim.ProjectID, versions []Version, preferred []claim.DeviceID, asksAllFollowers bool) ([][]claim.DeviceID, error) {
	v := s.newReplicaQuery(project, replicaQueryOptions{preferred: preferred, asksAllFollowers: asksAllFollowers, asksPreferredAlone: true})
	for _, former := range s.options.Catalog.ListFormerSubscribers(project) {
		if former.IsKeeper() || former.IsHost || asksAllFollowers {
			v.devices = append(v.devices, &holder{id: former.Device})
		}
	}
	sources := make([][]claim.DeviceID, len(versions))
	v.recordCopy = func(device *holder, index int) { sources[index] = append(sources[index], device.id) }
	q := query{kind: querySource, project: project, versions: versions}
	return sources, v.addCopies(ctx, q, newTally(q), 1)
}

// ReleaseRule says which confirmations a host needs before it frees a copy.
type ReleaseRule struct {
	// CopyCount other devices, on different disks, must confirm and belong to at least MemberCount members.
	CopyCount, MemberCount int
	// NeedsHosts counts only the copies that are held for the pool.
	NeedsHosts bool
}

// ConfirmRelease returns the trees of those of versions that other devices do not verify now as rule requires.
// reason describes the failures.
func (s *Service) ConfirmRelease(ctx context.Context, project claim.ProjectID, versions []Version, rule ReleaseRule) (isRefused map[tree.Root]bool, reason string, err error) {
	c := s.NewConfirmer(project)
	c.replicaQuery.acceptsErased, isRefused = true, map[tree.Root]bool{}
	for _, kind := range []queryKind{queryStored, queryVerified} {
		for page := range slices.Chunk(versions, MaxQueryVersions) {
			page = slices.DeleteFunc(slices.Clone(page), func(item Version) bool { return isRefused[item.Root] })
			members := make([][]string, len(page))
			c.replicaQuery.acceptCopy = func(device *holder, index int, status Status) bool {
				confirmer, _ := s.options.Catalog.GetDevice(device.id)
				extended, isAccepted := rule.addConfirmer(members[index], confirmer.MemberName)
				if isAccepted = isAccepted && !confirmer.IsRevoked && (status == StatusPooled || !rule.NeedsHosts); isAccepted {
					members[index] = extended
				}
				return isAccepted
			}
			counts, err := c.countCopies(ctx, query{kind: kind, project: project, versions: page}, rule.CopyCount)
			if err != nil {
				return nil, "", err
			}
			for index, count := range counts {
				if count < rule.CopyCount {
					isRefused[page[index].Root] = true
				}
			}
		}
	}
	if err := c.CheckCancels(); err != nil {
		return nil, "", err
	}
	return isRefused, c.DescribeReasons(rule.CopyCount), nil
}

// addConfirmer adds the member of a confirming device to members, which has one element for each earlier one. It refuses a
// repeated member if CopyCount confirmations could then span fewer than MemberCount members.
func (r ReleaseRule) addConfirmer(members []string, member string) (extended []string, isAccepted bool) {
	repeatCount := len(members) - len(slices.Compact(slices.Sorted(slices.Values(members))))
	return append(slices.Clip(members), member), !slices.Contains(members, member) || repeatCount < r.CopyCount-r.MemberCount
}
