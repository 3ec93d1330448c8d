package schedule

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// MaxEditSize is the size of the largest write that counts as an edit. A larger one is footage.
	MaxEditSize = 3_000_000
	// HostCopyCount is the default of min_copies.
	HostCopyCount = 3

	maxHouseholdSize = 200
	minLinkMbit      = 0.1
	maxLinkMbit      = 100_000
	maxRoundTripMS   = 10_000
)

// Household is a LAN whose devices belong to one member and share one link to the internet.
type Household struct {
	Site         string  `json:"site"`
	UploadMbit   float64 `json:"upload_mbit_s"`
	DownloadMbit float64 `json:"download_mbit_s"`
}

// RoundTrip is the round-trip time between a household of one site and another household of the other site.
type RoundTrip struct {
	Sites [2]string `json:"sites"`
	MS    float64   `json:"ms"`
}

// GetUploadTime returns the time that the uplink needs for byteCount bytes.
func (h Household) GetUploadTime(byteCount int64) time.Duration {
	return ConvertMilliseconds(float64(byteCount) * 8e-3 / h.UploadMbit)
}

// GetDownloadTime returns the time that the downlink needs for byteCount bytes.
func (h Household) GetDownloadTime(byteCount int64) time.Duration {
	return ConvertMilliseconds(float64(byteCount) * 8e-3 / h.DownloadMbit)
}

// HasHouseholds reports whether the peers are in households.
func (h Header) HasHouseholds() bool { return len(h.Households) > 0 }

// GetOneWayDelay returns half of the round trip between two households. It is 0 if RoundTrips lacks their sites.
func (h Header) GetOneWayDelay(first, second int) time.Duration {
	firstSite, secondSite := h.Households[first].Site, h.Households[second].Site
	for _, roundTrip := range h.RoundTrips {
		isMatch := roundTrip.Sites == [2]string{firstSite, secondSite} || roundTrip.Sites == [2]string{secondSite, firstSite}
		if isMatch && first != second {
			return ConvertMilliseconds(roundTrip.MS / 2)
		}
	}
	return 0
}

// ListHouseholdPeers returns the peers of each household in ascending order.
func (h Header) ListHouseholdPeers() [][]int {
	peers := make([][]int, len(h.Households))
	for _, peer := range h.Peers {
		if h.HasHouseholds() {
			peers[peer.Household] = append(peers[peer.Household], peer.Peer)
		}
	}
	return peers
}

// ComputeFootageTimes returns, for each household, the time that the links need for the footage that its peers keep:
// once through its downlink, or once through the uplink of the busiest of the authors' households if that is longer.
func (h Header) ComputeFootageTimes(steps []Step) []time.Duration {
	if !h.HasHouseholds() {
		return nil
	}
	clips := slices.DeleteFunc(slices.Clone(steps), func(step Step) bool { return step.Size <= MaxEditSize })
	uploadTimes := make([]time.Duration, len(h.Households))
	for _, clip := range clips {
		source := h.Peers[clip.Peer].Household
		uploadTimes[source] += h.Households[source].GetUploadTime(clip.Size)
	}
	subscribers := h.ListSubscribers()
	downloadTimes, times := make([]time.Duration, len(h.Households)), make([]time.Duration, len(h.Households))
	for _, clip := range clips {
		source := h.Peers[clip.Peer].Household
		for _, household := range h.ListHouseholds(subscribers[clip.Project].Keepers) {
			if household != source {
				downloadTimes[household] += h.Households[household].GetDownloadTime(clip.Size)
				times[household] = max(times[household], downloadTimes[household], uploadTimes[source])
			}
		}
	}
	return times
}

// ListHouseholds returns the distinct households of peers in ascending order.
func (h Header) ListHouseholds(peers []int) []int {
	households := make([]int, len(peers))
	for index, peer := range peers {
		households[index] = h.Peers[peer].Household
	}
	slices.Sort(households)
	return slices.Compact(households)
}

func (h *Header) validateHouseholds() error {
	for _, peer := range h.Peers {
		if peer.Household < 0 || peer.Household >= max(1, len(h.Households)) {
			return fmt.Errorf("peer %d: household is %d, and households has %d elements", peer.Peer, peer.Household, len(h.Households))
		}
	}
	if h.Peers[0].Household != 0 {
		return fmt.Errorf("peer 0: household is %d, expected 0", h.Peers[0].Household)
	}
	for index, peers := range h.ListHouseholdPeers() {
		household := h.Households[index]
		if len(peers) == 0 || len(peers) > maxHouseholdSize {
			return fmt.Errorf("household %d has %d peers, expected 1 to %d", index, len(peers), maxHouseholdSize)
		}
		isInRange := math.Min(household.UploadMbit, household.DownloadMbit) >= minLinkMbit &&
			math.Max(household.UploadMbit, household.DownloadMbit) <= maxLinkMbit
		if !isInRange {
			return fmt.Errorf("household %d: upload_mbit_s is %v and download_mbit_s is %v, expected %v to %d",
				index, household.UploadMbit, household.DownloadMbit, minLinkMbit, maxLinkMbit)
		}
	}
	for _, roundTrip := range h.RoundTrips {
		if roundTrip.MS < 0 || roundTrip.MS > maxRoundTripMS {
			return fmt.Errorf("round trip of the sites %q: ms is %v, expected 0 to %d", roundTrip.Sites, roundTrip.MS, maxRoundTripMS)
		}
	}
	return nil
}
