package transport

import (
	"math"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Calls do not wait for the limits, because most are small and have timeouts. A service that transfers much data sizes
// each message by GetCallBudget, and counts it with ChargeCall.

// callAdvance is how far such calls may run ahead of a limit. It leaves the rest of controlAdvance to the claims.
const callAdvance = controlAdvance / 2

// GetCallBudget returns how many bytes a call may now send to device and receive from it.
func (t *Transport) GetCallBudget(device claim.DeviceID) (uploadBytes, downloadBytes int) {
	upload, download := t.selectLimits(device)
	return upload.getCallBudget(), download.getCallBudget()
}

// ChargeCall counts the bytes of a call against the limits, without waiting.
func (t *Transport) ChargeCall(device claim.DeviceID, sentBytes, receivedBytes int) {
	upload, download := t.selectLimits(device)
	upload.chargeBytes(sentBytes)
	download.chargeBytes(receivedBytes)
}

// selectLimits takes a device without a link to be outside the LAN.
func (t *Transport) selectLimits(device claim.DeviceID) (upload, download *rateLimit) {
	if link := t.links.findLink(device, (*Link).isOpen); link != nil {
		return link.uploadLimit, link.downloadLimit
	}
	return &t.uploadLimit, &t.downloadLimit
}

func (r *rateLimit) getCallBudget() int {
	limiter := r.limiter.Load()
	if limiter == nil {
		return math.MaxInt32
	}
	return int(min(max(0, limiter.Tokens()+float64(limiter.Limit())*callAdvance.Seconds()), math.MaxInt32))
}

func (r *rateLimit) chargeBytes(byteCount int) {
	for limiter := r.limiter.Load(); limiter != nil && byteCount > 0; byteCount -= limiter.Burst() {
		limiter.ReserveN(time.Now(), min(byteCount, limiter.Burst()))
	}
}
