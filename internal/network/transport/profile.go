package transport

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Profile is what a device announces about its link to the internet.
type Profile = addressbook.Profile

// HouseholdID is equal for devices that probably share a link to the internet. 0 means unknown.
type HouseholdID = addressbook.HouseholdID

const (
	// minAnnouncedRate, in bytes per second, keeps light traffic from counting as a measurement.
	minAnnouncedRate = 256 << 10
	// An announced rate rises once a measurement exceeds it by rateHysteresis. It falls once the uplink has been
	// saturated in saturatedSweepLimit sweeps, in none of which it reached 1/maxRateShortfall of that rate.
	rateHysteresis      = 1.7
	maxRateShortfall    = 4
	saturatedSweepLimit = 30
	// minProfileInterval bounds how often a rate changes the address record.
	minProfileInterval = 5 * time.Second
)

// GetProfile returns the profile in the address record of a member, or of this device.
func (t *Transport) GetProfile(device claim.DeviceID) Profile { return t.book.LookupProfile(device) }

// profiler derives this device's Profile from its links. Only the sweeper uses it.
type profiler struct {
	transport *Transport
	// uploadRate and downloadRate are the measured ones, in bytes per second.
	uploadRate, downloadRate int64
	// saturatedPeak is the highest rate in the last saturatedSweepCount sweeps with a saturated uplink.
	saturatedPeak       int64
	saturatedSweepCount int
	changeTime          time.Time
}

func (p *profiler) updateProfile(links []*Link) {
	location := p.transport.location
	state := location.getState()
	profile := state.profile
	if household := findHousehold(links, state.prefixes, profile.Household); household != profile.Household {
		if profile.Household != 0 {
			*p, profile = profiler{transport: p.transport}, Profile{}
		}
		profile.Household = household
	}
	p.measureRates(links)
	if time.Since(p.changeTime) >= minProfileInterval {
		profile.UploadRate = p.chooseUploadRate(profile.UploadRate)
		profile.DownloadRate = raiseRate(profile.DownloadRate, p.downloadRate)
	}
	if profile.UploadRate != state.profile.UploadRate || profile.DownloadRate != state.profile.DownloadRate {
		p.changeTime = time.Now()
	}
	if profile != state.profile {
		location.updateState(func(state *locationState) { state.profile = profile })
	}
}

func (p *profiler) measureRates(links []*Link) {
	var downloadRate int64
	for _, link := range links {
		if _, rate := link.Rates(); link.IsSlow() && link.isDirect() {
			downloadRate += rate
		}
	}
	uploadRate, isSaturated := p.transport.scheduler.TakePeakRate()
	p.uploadRate, p.downloadRate = max(p.uploadRate, uploadRate), max(p.downloadRate, downloadRate)
	if p.saturatedPeak = max(p.saturatedPeak, uploadRate); isSaturated {
		p.saturatedSweepCount++
	}
}

func (p *profiler) chooseUploadRate(announced int64) int64 {
	if p.saturatedSweepCount >= saturatedSweepLimit {
		if p.saturatedPeak*maxRateShortfall < announced {
			announced, p.uploadRate = 0, max(p.saturatedPeak, minAnnouncedRate)
		}
		p.saturatedPeak, p.saturatedSweepCount = 0, 0
	}
	if limit := p.transport.uploadLimit.getRate(); limit > 0 && max(announced, p.uploadRate) > limit {
		return limit
	}
	return raiseRate(announced, p.uploadRate)
}

// raiseRate returns announced, or the power of two nearest to measured if that is much higher.
func raiseRate(announced, measured int64) int64 {
	if measured < minAnnouncedRate || float64(measured) < float64(announced)*rateHysteresis {
		return announced
	}
	return int64(math.Exp2(math.Round(math.Log2(float64(measured)))))
}

// findHousehold returns the id that most direct links outside the LAN yield. It keeps current while any of them does,
// or if there is none. IPv4 has precedence, because a device may lack IPv6.
func findHousehold(links []*Link, prefixes []netip.Prefix, current HouseholdID) HouseholdID {
	isIPv4 := func(link *Link) bool { return link.observedAddress.Addr().Is4() }
	links = slices.DeleteFunc(slices.Clone(links), func(link *Link) bool { return link.path != apitype.PathDirect })
	if slices.ContainsFunc(links, isIPv4) {
		links = slices.DeleteFunc(links, func(link *Link) bool { return !isIPv4(link) })
	}
	counts, best := map[HouseholdID]int{}, current
	for _, link := range links {
		household := link.getHousehold(prefixes)
		if household == current {
			return current
		}
		if counts[household]++; household != 0 && counts[household] > counts[best] {
			best = household
		}
	}
	return best
}

// getHousehold hashes the subnet from which the link leaves, and its external IP if a NAT has replaced the local one.
// The subnet separates most households behind a provider's NAT.
func (l *Link) getHousehold(prefixes []netip.Prefix) HouseholdID {
	local, external := l.socket.LocalAddress().Addr(), l.observedAddress.Addr()
	index := slices.IndexFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Addr() == local })
	if index < 0 || !external.IsValid() {
		return 0
	}
	data := getSubnet(prefixes[index]).Masked().AppendTo(nil)
	if external != local {
		data = external.AppendTo(append(data, ' '))
	}
	digest := blob.ComputeRef(data)
	return HouseholdID(binary.BigEndian.Uint64(digest[:]))
}
