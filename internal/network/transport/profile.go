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
	transport           *Transport
	prober              rateProber
	saturatedSweepCount int
	downloadChangeTime  time.Time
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
	household := p.transport.GetProfile(p.transport.self)
	p.prober.advanceProbe(p.transport, profile, household)
	profile.UploadRate = p.chooseUploadRate(profile.UploadRate, household.UploadRate)
	// A downlink is rarely slower than its uplink, so a rate below that says nothing.
	known := max(profile.DownloadRate, household.DownloadRate)
	rate := raiseRate(known, p.transport.downlink.GetMeasuredRate(), downloadHysteresis)
	if rate != known && household.UploadRate > 0 && time.Since(p.downloadChangeTime) >= minDownloadRateInterval {
		profile.DownloadRate, p.downloadChangeTime = rate, time.Now()
	}
	p.transport.scheduler.SetAnnouncedRate(household.UploadRate)
	p.transport.downlink.SetAnnouncedRate(household.DownloadRate)
	if profile != state.profile {
		p.transport.options.Logger.Debug("profile changed", "upload_rate", profile.UploadRate, "download_rate", profile.DownloadRate)
		location.updateState(func(state *locationState) { state.profile = profile })
	}
	if profile.Household != state.profile.Household {
		for _, device := range p.transport.listHouseholdMembers() {
			p.transport.reportReachability(device)
		}
	}
}

// chooseUploadRate takes the rates that this device and its household announce. A device without a probe of its own
// announces a rate only if its traffic shows a higher one, so a wrong rate has few holders and few records change.
func (p *profiler) chooseUploadRate(announced, householdRate int64) int64 {
	measured, queueTime := p.transport.scheduler.GetMeasuredRate()
	if time.Since(queueTime) < p.transport.sweeper.interval {
		p.saturatedSweepCount++
	}
	if p.saturatedSweepCount >= saturatedSweepLimit {
		if p.saturatedSweepCount = 0; measured*maxRateShortfall < announced {
			announced, p.prober.rate = 0, minAnnouncedRate
		}
	}
	rate := announced
	if announced > 0 || p.prober.rate > 0 {
		rate = raiseRate(announced, max(measured, p.prober.rate), uploadHysteresis)
	} else if raised := raiseRate(householdRate, measured, uploadHysteresis); householdRate > 0 && raised > householdRate {
		rate = raised
	}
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
