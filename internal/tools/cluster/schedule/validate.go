package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// MaxPeerCount bounds a mesh by the loopback ports that one runner can reserve.
const MaxPeerCount = 5000

const (
	maxFileSize = 16 << 40
	// maxMilliseconds is 200 years, which a time.Duration can hold.
	maxMilliseconds = 200 * 365 * 24 * 3600 * 1000.0
)

// Normalize orders the peers by index, removes repeated subscriptions and validates the header.
func (h *Header) Normalize() error {
	projects := h.indexProjects()
	switch {
	case h.DurationMS < 0 || h.DurationMS > maxMilliseconds:
		return fmt.Errorf("duration_ms is %v, expected 0 to %v", h.DurationMS, maxMilliseconds)
	case h.ChunkSize <= 0:
		return fmt.Errorf("chunk_size is %d, expected a positive size in the header", h.ChunkSize)
	case len(h.Peers) == 0 || len(h.Peers) > MaxPeerCount:
		return fmt.Errorf("peers has %d elements, expected 1 to %d", len(h.Peers), MaxPeerCount)
	case len(projects) != len(h.Projects):
		return errors.New("projects has a repeated name")
	case len(h.Features) == 1 && slices.Contains(exclusiveFeatures, h.Features[0]):
	case slices.ContainsFunc(h.Features, func(feature Feature) bool { return !slices.Contains(ListFeatures(), feature) }):
		return fmt.Errorf("features is %q, expected some of %q, or only one of %q", h.Features, ListFeatures(), exclusiveFeatures)
	}
	h.Features = slices.Compact(slices.Sorted(slices.Values(h.Features)))
	slices.SortFunc(h.Peers, func(a, b Peer) int { return cmp.Compare(a.Peer, b.Peer) })
	for index := range h.Peers {
		if err := h.Peers[index].normalize(index, projects); err != nil {
			return fmt.Errorf("peer %d: %w", h.Peers[index].Peer, err)
		}
	}
	return h.validateHouseholds()
}

func (h *Header) indexProjects() map[string]bool {
	projects := make(map[string]bool, len(h.Projects))
	for _, project := range h.Projects {
		projects[project] = true
	}
	return projects
}

func (p *Peer) normalize(expectedIndex int, projects map[string]bool) error {
	if p.Peer != expectedIndex {
		return fmt.Errorf("expected index %d, because indexes are consecutive from 0", expectedIndex)
	}
	if math.Abs(p.ClockOffsetMS) > maxMilliseconds {
		return fmt.Errorf("clock_offset_ms %v exceeds 200 years", p.ClockOffsetMS)
	}
	p.Keeps.Projects = slices.Compact(slices.Sorted(slices.Values(p.Keeps.Projects)))
	if p.Capacity < 0 {
		return fmt.Errorf("capacity is %d, expected at least 0", p.Capacity)
	}
	p.Follows = slices.Compact(slices.Sorted(slices.Values(p.Follows)))
	for _, project := range slices.Concat(p.Keeps.Projects, p.Follows) {
		if !projects[project] {
			return fmt.Errorf("project %q is not in the header's projects", project)
		}
	}
	for _, project := range p.Follows {
		if _, isKept := slices.BinarySearch(p.Keeps.Projects, project); isKept || p.Keeps.All {
			return fmt.Errorf("project %q is both kept and followed", project)
		}
	}
	return nil
}

// Validate checks the fields that the step's operation uses, for a mesh of peerCount peers.
// Paths and tags are left for the peer to judge.
func (s Step) Validate(peerCount int) error {
	switch {
	case math.IsNaN(s.TimeMS):
		return errors.New("time_ms is missing")
	case !s.IsSetup() && (s.TimeMS < 0 || s.TimeMS > maxMilliseconds):
		return fmt.Errorf("time_ms is %v, expected -1 or 0 to %v", s.TimeMS, maxMilliseconds)
	case s.Operation.IsNetworkFault():
		return validateGroups(s.Groups, peerCount)
	case !s.Operation.IsRequest() && !s.Operation.IsPeerFault():
		return fmt.Errorf("unknown operation %q", s.Operation)
	case s.Peer < 0 || s.Peer >= peerCount:
		return fmt.Errorf("peer is missing or out of range: %d is not in 0 to %d", s.Peer, peerCount-1)
	case s.Operation.HasContent():
		return s.validateContent()
	}
	return nil
}

func (s Step) validateProjects(projects map[string]bool) error {
	for _, project := range []string{s.Project, cmp.Or(s.DestinationProject, s.Project)} {
		if s.Operation.IsRequest() && !projects[project] {
			return fmt.Errorf("%s names project %q, which is not in the header's projects", s.Operation, project)
		}
	}
	return nil
}

func validateGroups(groups [][]int, peerCount int) error {
	isListed := map[int]bool{}
	for _, peer := range slices.Concat(groups...) {
		if peer < 0 || peer >= peerCount || isListed[peer] {
			return fmt.Errorf("groups has peer %d, which is repeated or not in 0 to %d", peer, peerCount-1)
		}
		isListed[peer] = true
	}
	return nil
}

func (c Content) validateContent() error {
	if c.Size < 0 || c.Size > maxFileSize {
		return fmt.Errorf("size is %d, expected 0 to %d", c.Size, int64(maxFileSize))
	}
	if err := validateSeed("content_seed", c.Seed); err != nil || c.Shared == nil {
		return err
	}
	shared := *c.Shared
	if shared.Offset < 0 || shared.Length < 0 || shared.Length > c.Size-shared.Offset {
		return fmt.Errorf("shared offset %d and length %d do not fit in size %d", shared.Offset, shared.Length, c.Size)
	}
	if shared.SourceOffset < 0 || shared.SourceOffset > math.MaxInt64-maxFileSize {
		return fmt.Errorf("shared source_offset %d is out of range", shared.SourceOffset)
	}
	return validateSeed("shared seed", shared.Seed)
}

func validateSeed(field string, seed Seed) error {
	if seed == "" || strings.ContainsAny(seed.String(), ".eE") {
		return fmt.Errorf("%s is %q, expected an integer", field, seed)
	}
	return nil
}

func (s *Schedule) validateRestores() error {
	hasSnapshot := map[int]bool{}
	for _, step := range s.Steps {
		if step.Operation == SnapshotDisk {
			hasSnapshot[step.Peer] = true
		}
		if step.Operation == RestoreDisk && !hasSnapshot[step.Peer] {
			return fmt.Errorf("restore_disk of peer %d at time_ms %v has no earlier snapshot_disk", step.Peer, step.TimeMS)
		}
	}
	return nil
}
