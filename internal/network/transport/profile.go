package transport

import (
	"math"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
)

// Profile is what a device announces about its link to the internet.
type Profile = addressbook.Profile

// HouseholdID is equal for devices that probably share a link to the internet. 0 means unknown.
type HouseholdID = addressbook.HouseholdID

const (
	// minAnnouncedRate, in bytes per second, keeps light traffic from counting as a measurement.
	minAnnouncedRate = 256 << 10
	// An announced rate rises once a measurement exceeds it by its hysteresis, since each change reaches every member.
	uploadHysteresis, downloadHysteresis = 1.7, 3.4
	// The upload rate falls once the uplink has had a queue in saturatedSweepLimit sweeps, and its measured rate is
	// below 1/maxRateShortfall of that rate.
	maxRateShortfall    = 4
	saturatedSweepLimit = 30
	// minDownloadRateInterval bounds how often the download rate changes the address record.
	minDownloadRateInterval = 20 * time.Second
)

// GetProfile returns the profile in the address record of a member, or of this device, with the highest rates
// of its household.
func (t *Transport) GetProfile(device claim.DeviceID) Profile { return t.book.LookupProfile(device) }

// profiler derives this device's Profile from its links. Only the sweeper uses it.
type profiler struct {
	transport *Transport
	// probedRate is the result of probeUploadRate, in bytes per second.
	probedRate          int64
	saturatedSweepCount int
	downloadChangeTime  time.Time
	// probeResult is not nil while probeUploadRate runs.
	probeResult chan int64
}

func (p *profiler) updateProfile(links []*Link) {
	location := p.transport.location
	state := location.getState()
	profile := state.profile
	if household := p.transport.findHousehold(links, state.prefixes, profile.Household); household != profile.Household {
		if profile.Household != 0 {
			*p, profile = profiler{transport: p.transport}, Profile{}
		}
		profile.Household = household
	}
	if p.advanceProbe(profile) {
		profile.UploadRate = p.chooseUploadRate(profile.UploadRate)
	}
	// A downlink is rarely slower than its uplink, so a rate below that says nothing.
	household := p.transport.GetProfile(p.transport.self)
	known := max(profile.DownloadRate, household.DownloadRate)
	rate := raiseRate(known, p.transport.downlink.GetMeasuredRate(), downloadHysteresis)
	if rate != known && profile.UploadRate > 0 && time.Since(p.downloadChangeTime) >= minDownloadRateInterval {
		profile.DownloadRate, p.downloadChangeTime = rate, time.Now()
	}
	p.transport.scheduler.SetAnnouncedRate(household.UploadRate)
	p.transport.downlink.SetAnnouncedRate(household.DownloadRate)
	if profile != state.profile {
		location.updateState(func(state *locationState) { state.profile = profile })
	}
	if profile.Household != state.profile.Household {
		for _, device := range p.transport.listHouseholdMembers() {
			p.transport.reportReachability(device)
		}
	}
}

// advanceProbe starts a rate probe while the upload rate is unknown, or takes its result. It reports whether the rate
// is known.
func (p *profiler) advanceProbe(profile Profile) (isKnown bool) {
	t := p.transport
	select {
	case rate := <-p.probeResult:
		p.probeResult, p.probedRate = nil, max(rate, minAnnouncedRate)
		return true
	default:
	}
	isKnown = profile.UploadRate > 0 || t.uploadLimit.getRate() > 0
	if p.probeResult == nil && !isKnown && profile.Household != 0 && t.needsRateProbe() {
		result := make(chan int64, 1)
		p.probeResult = result
		t.tasks.Go(func() {
			result <- t.probeUploadRate()
			t.sweeper.requestSweep()
		})
	}
	return isKnown
}

func (p *profiler) chooseUploadRate(announced int64) int64 {
	measured, queueTime := p.transport.scheduler.GetMeasuredRate()
	if time.Since(queueTime) < p.transport.sweeper.interval {
		p.saturatedSweepCount++
	}
	if p.saturatedSweepCount >= saturatedSweepLimit {
		if p.saturatedSweepCount = 0; measured*maxRateShortfall < announced {
			announced, p.probedRate = 0, minAnnouncedRate
		}
	}
	rate := raiseRate(announced, max(measured, p.probedRate), uploadHysteresis)
	if limit := p.transport.uploadLimit.getRate(); limit > 0 && (rate == 0 || rate > limit) {
		return limit
	}
	return rate
}

// raiseRate returns announced, or a power of two near measured if that exceeds announced by hysteresis.
func raiseRate(announced, measured int64, hysteresis float64) int64 {
	if measured < minAnnouncedRate || float64(measured) < float64(announced)*hysteresis {
		return announced
	}
	// A measurement is a lower bound, which is usually close.
	return int64(math.Exp2(math.Floor(math.Log2(float64(measured)) + 0.25)))
}
