package p2phost

import (
	"math"
	"sync"
	"time"
)

const (
	// The loss ratio covers about the last lossHorizon segments. Heavy loss starts at minHeavyLossRatio and
	// minHeavyLossCount segments, and ends at half of that ratio.
	lossHorizon                          = 200
	minHeavyLossRatio, minHeavyLossCount = 0.12, 1.5
	// minFrequentLossRatio is more than the rare overflows of a short buffer cause.
	minFrequentLossRatio = 0.03
	// Beyond maxRecoveryRoundTrip, TCP's own timeouts are little longer than necessary.
	maxRecoveryRoundTrip = 500 * time.Millisecond
)

// lossMeter follows the share of a connection's segments that TCP has to retransmit. The zero value is ready for use.
type lossMeter struct {
	mutex    sync.Mutex
	previous TCPInfo
	// The next two decay with each sent segment.
	segmentCount, lossCount   float64
	isHeavy, hasShortTimeouts bool
}

func (m *lossMeter) addSample(info TCPInfo) {
	newCount := float64(info.SegmentCount - m.previous.SegmentCount)
	if newCount <= 0 {
		return
	}
	decay := math.Exp(-newCount / lossHorizon)
	weight := lossHorizon * (1 - decay) // The earlier of the new segments have decayed too.
	m.segmentCount = m.segmentCount*decay + weight
	m.lossCount = m.lossCount*decay + weight*float64(info.LossCount-m.previous.LossCount)/newCount
	ratio := m.lossCount / m.segmentCount
	m.isHeavy = (ratio >= minHeavyLossRatio && m.lossCount >= minHeavyLossCount) || (m.isHeavy && ratio >= minHeavyLossRatio/2)
	m.previous = info
}

// AdaptToLoss is ReadTCPInfo, and shortens TCP's retransmission timeouts while the loss is heavy. Most recoveries
// then need a timeout, and its exponential backoff would stall the connection for many seconds.
func (s *Socket) AdaptToLoss() TCPInfo {
	m := &s.loss
	m.mutex.Lock()
	defer m.mutex.Unlock()
	info := s.ReadTCPInfo()
	m.addSample(info)
	if needsShortTimeouts := m.isHeavy && info.RoundTrip < maxRecoveryRoundTrip; needsShortTimeouts != m.hasShortTimeouts {
		m.hasShortTimeouts = needsShortTimeouts
		s.setShortTimeouts(needsShortTimeouts)
	}
	return info
}

// HasFrequentLoss reports the state at the last AdaptToLoss. It includes heavy loss.
func (s *Socket) HasFrequentLoss() bool {
	s.loss.mutex.Lock()
	defer s.loss.mutex.Unlock()
	return s.loss.lossCount > minFrequentLossRatio*s.loss.segmentCount
}

// HasHeavyLoss reports the state at the last AdaptToLoss.
func (s *Socket) HasHeavyLoss() bool {
	s.loss.mutex.Lock()
	defer s.loss.mutex.Unlock()
	return s.loss.isHeavy
}
