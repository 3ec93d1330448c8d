package p2phost

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLossIsHeavyOnlyWhileManySegmentsAreRetransmitted(t *testing.T) {
	var meter lossMeter
	var info TCPInfo
	for _, step := range []struct {
		name                    string
		segmentCount, lossCount int64
		isHeavy                 bool
	}{
		{"one loss in the handshake", 6, 1, false},
		{"a second one", 4, 1, true},
		{"a calm second", 15, 0, true},
		{"a long transfer at 1%", 2000, 20, false},
		{"5%", 2000, 100, false},
		{"30%", 200, 60, true},
		{"nothing sent", 0, 0, true},
	} {
		info.SegmentCount, info.LossCount = info.SegmentCount+step.segmentCount, info.LossCount+step.lossCount
		meter.addSample(info)
		testutil.RequireIdentical(t, step.name, step.isHeavy, meter.isHeavy)
	}
}
