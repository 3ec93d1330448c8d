package purge

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A move between the synced folders of two projects is a delete and an unrelated add. A prune therefore searches the other
// projects for its trees: a subscribed one in its own claims, and any other by a call to one of the subscribers.

const (
	// searchServiceName ends in the version of the messages, which are a searchRequest and an array of one searchResult in JSON.
	searchServiceName = "tree-search/1"
	maxSearchRoots    = 1 << 15
	// searchTimeout bounds one request, for which the callee reads all claims of the project.
	searchTimeout = 2 * time.Minute
	// maxSearchDevices bounds each of the three groups of listSearchDevices.
	maxSearchDevices      = 16
	maxConcurrentSearches = 16
)

// searchRequest is a liveness probe if it has no roots.
type searchRequest struct {
	Project blob.Ref    `json:"project"`
	Roots   []tree.Root `json:"roots"`
}

type searchResult struct {
	// Versions has, for each tree that listed files have, one of their unpurged versions.
	Versions []copies.Version `json:"versions"`
	// IsComplete is false if the project is catching up or has a gap, or no subscriber has answered.
	IsComplete bool `json:"complete"`
}

func (s *Service) handleSearchCall(ctx context.Context, remote claim.DeviceID, data []byte) ([]byte, error) {
	var request searchRequest
	if err := json.Unmarshal(data, &request); err != nil || len(request.Roots) > maxSearchRoots {
		return nil, errcode.Invalid.Errorf("the request of %d bytes is malformed or names more than %d trees", len(data), maxSearchRoots)
	}
	if len(request.Roots) == 0 {
		return json.Marshal([]searchResult{{}})
	}
	project := claim.ProjectID(request.Project)
	if err := s.catalog.WaitForAccess(ctx, remote, project); err != nil {
		return nil, err
	}
	readyContext, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	if err := s.listing.WaitUntilReady(readyContext, project); err != nil {
		return nil, err
	}
	s.syncProjects(ctx, project)
	result, err := s.searchOwnClaims(ctx, project, request.Roots)
	if err != nil {
		return nil, err
	}
	return json.Marshal([]searchResult{result})
}

// searchOwnClaims reads all claims of a subscribed project.
func (s *Service) searchOwnClaims(ctx context.Context, project claim.ProjectID, roots []tree.Root) (result searchResult, err error) {
	isPending := make(map[tree.Root]bool, len(roots))
	for _, root := range roots {
		isPending[root] = true
	}
	result.IsComplete = !s.options.Engine.IsCatchingUp(project) && s.options.Engine.CountMissingClaims(project) == 0
	err = s.fold.Read(project, func(view *fold.View) error {
		lostCount, err := s.options.Content.ScanClaims(ctx, project, func(source *claim.Claim) error {
			for _, reference := range source.ListReferences() {
				if !isPending[reference.Root] || reference.IsMove {
					continue
				}
				if _, isListed := view.GetPath(reference.Permanode); isListed && !view.IsVersionPurged(reference.Permanode, source.Ref) {
					result.Versions = append(result.Versions, copies.Version{Claim: source.Ref, Permanode: reference.Permanode, Root: reference.Root})
					delete(isPending, reference.Root)
				}
			}
			return nil
		})
		result.IsComplete = result.IsComplete && lostCount == 0 && s.listing.isSubscribed(project) // A drop removes the claims.
		return err
	})
	return result, err
}

// searchOtherProjects returns the results for roots in the subscribed projects except pruned, and in those to which one of
// authors can have moved a file.
func (s *Service) searchOtherProjects(ctx context.Context, pruned claim.ProjectID, roots []tree.Root, authors map[claim.DeviceID]bool) (_ map[claim.ProjectID]searchResult, err error) {
	var subscribed, unsubscribed []claim.ProjectID
	authorIDs := slices.Collect(maps.Keys(authors))
	for _, project := range s.catalog.ListProjects() {
		switch {
		case project.ID == pruned || len(roots) == 0:
		case project.Mode != catalog.ModeNone:
			subscribed = append(subscribed, project.ID)
		case slices.ContainsFunc(authorIDs, func(author claim.DeviceID) bool { return s.mayHaveMovedTo(author, project.ID) }) && len(s.catalog.ListSubscribers(project.ID)) > 0:
			unsubscribed = append(unsubscribed, project.ID)
		}
	}
	results := s.searchSubscribers(ctx, pruned, unsubscribed, roots, authors)
	s.syncProjects(ctx, subscribed...)
	for ; len(subscribed) > 0 && err == nil; subscribed = subscribed[1:] {
		results[subscribed[0]], err = s.searchOwnClaims(ctx, subscribed[0], roots)
	}
	return results, cmp.Or(err, ctx.Err())
}

// mayHaveMovedTo reports whether a prune must search project for the files that author has deleted. It disregards a
// project that both devices lack, because a drop needs confirmed copies of the files that author wrote there.
func (s *Service) mayHaveMovedTo(author claim.DeviceID, project claim.ProjectID) bool {
	return s.listing.isSubscribed(project) || s.catalog.GetLastMode(author, project) != catalog.ModeNone
}

// searchSubscribers asks the reachable subscribers of each of projects in turn, until one has a complete result.
// It asks only those with access to pruned, to which roots belong.
func (s *Service) searchSubscribers(ctx context.Context, pruned claim.ProjectID, projects []claim.ProjectID, roots []tree.Root, authors map[claim.DeviceID]bool) map[claim.ProjectID]searchResult {
	var dials sync.WaitGroup
	defer dials.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// All probes start at once, so the offline devices cost one timeout in all.
	devicesByProject, probes := map[claim.ProjectID][]claim.DeviceID{}, map[claim.DeviceID]func() bool{}
	for _, project := range projects {
		devicesByProject[project] = s.listSearchDevices(pruned, project, authors)
		for _, device := range devicesByProject[project] {
			if probes[device] == nil {
				probe := sync.OnceValue(func() bool {
					return callDevice[searchResult](ctx, s.options.Transport, device, searchServiceName, searchRequest{}, 1, syncTimeout) != nil &&
						s.catalog.WaitForAccess(ctx, device, pruned) == nil
				})
				probes[device] = probe
				dials.Go(func() { probe() })
			}
		}
	}
	var searches errgroup.Group
	var mutex sync.Mutex
	searches.SetLimit(maxConcurrentSearches)
	results := map[claim.ProjectID]searchResult{}
	for project, devices := range devicesByProject {
		searches.Go(func() error {
			var result searchResult
			for ; len(devices) > 0 && !result.IsComplete; devices = devices[1:] {
				if probes[devices[0]]() {
					answer := s.searchDevice(ctx, devices[0], project, roots)
					result = searchResult{Versions: append(result.Versions, answer.Versions...), IsComplete: answer.IsComplete}
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			results[project] = result
			return nil
		})
	}
	_ = searches.Wait() // A failed search has an incomplete result.
	return results
}

// listSearchDevices returns subscribers of project: first those among authors, whose claims may have reached no other
// device, then the keepers and hosts, then the followers, each starting with those that have an open link.
func (s *Service) listSearchDevices(pruned, project claim.ProjectID, authors map[claim.DeviceID]bool) []claim.DeviceID {
	isLinked := map[claim.DeviceID]bool{}
	for _, link := range s.options.Transport.ListLinks() {
		isLinked[link.Remote()] = true
	}
	var writers, holders, followers []claim.DeviceID
	for _, subscriber := range s.catalog.ListSubscribers(project) {
		if s.catalog.GetRole(subscriber.Device, pruned) == catalog.RoleNone {
			continue
		}
		group := &followers
		if authors[subscriber.Device] {
			group = &writers
		} else if s.options.Retention.FetchesAll(project, subscriber.Mode) || subscriber.IsHost {
			group = &holders
		}
		if isLinked[subscriber.Device] {
			*group = slices.Insert(*group, 0, subscriber.Device)
		} else {
			*group = append(*group, subscriber.Device)
		}
		*group = (*group)[:min(len(*group), maxSearchDevices)]
	}
	return slices.Concat(writers, holders, followers)
}

func (s *Service) searchDevice(ctx context.Context, device claim.DeviceID, project claim.ProjectID, roots []tree.Root) searchResult {
	result := searchResult{IsComplete: true}
	for page := range slices.Chunk(roots, maxSearchRoots) {
		answers := callDevice[searchResult](ctx, s.options.Transport, device, searchServiceName, searchRequest{Project: blob.Ref(project), Roots: page}, 1, searchTimeout)
		if answers == nil {
			return searchResult{Versions: result.Versions}
		}
		result = searchResult{Versions: append(result.Versions, answers[0].Versions...), IsComplete: result.IsComplete && answers[0].IsComplete}
	}
	return result
}
