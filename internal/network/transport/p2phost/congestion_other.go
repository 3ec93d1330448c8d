//go:build !linux

package p2phost

// PrepareForWAN does nothing, because only Linux lets a socket select BBR.
func (*Socket) PrepareForWAN() {}

// ResetRateEstimate does nothing, because the system's congestion control keeps no rate.
func (*Socket) ResetRateEstimate(bool) (isPostponed bool) { return false }

// SetMaxRate does nothing, because only Linux lets a socket bound its pacing.
func (*Socket) SetMaxRate(int64) {}

// setShortTimeouts does nothing, because only Linux lets a socket bound its retransmission timeouts.
func (*Socket) setShortTimeouts(bool) {}
