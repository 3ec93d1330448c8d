package transport

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

// direction is that of a household's link to the internet. The values are part of the wire format.
type direction uint8

const (
	directionUp direction = iota
	directionDown
)

const (
	// recentReportCount is the number of reports that a device recognizes when they reach it again on another link.
	recentReportCount = 256
	// A report names up to maxReachedCount devices, each by the first reachedPrefixSize bytes of its id.
	maxReachedCount, reachedPrefixSize = 64, 4
)

// floodedReport is the payload of a frameHouseholdReport.
type floodedReport struct {
	uplink.Report
	direction direction
	// sequence counts the reports of Origin.
	sequence uint64
	// reached holds devices to which the report has been sent already.
	reached [][reachedPrefixSize]byte
}

// reportFlood passes the reports of a household to all devices on its LAN, which need not all have links to each other.
// It is safe for concurrent use.
type reportFlood struct {
	// origin is the process's instance id.
	origin uint64
	self   [reachedPrefixSize]byte

	mutex    sync.Mutex
	lanLinks []*Link
	sequence uint64
	// recentIDs is a ring buffer, to which recentCount ids have been written.
	recentIDs   [recentReportCount]uint64
	recentCount uint64
}

// setLinks takes all links of the device.
func (f *reportFlood) setLinks(links []*Link) {
	lanLinks := slices.DeleteFunc(slices.Clone(links), func(link *Link) bool { return !link.IsLAN() })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lanLinks = lanLinks
}

func (f *reportFlood) startFlood(linkDirection direction, report uplink.Report) {
	f.mutex.Lock()
	f.sequence++
	flooded := floodedReport{Report: report, direction: linkDirection, sequence: f.sequence, reached: [][reachedPrefixSize]byte{f.self}}
	f.mutex.Unlock()
	flooded.Origin = f.origin
	f.forwardReport(flooded)
}

// forwardReport sends report to the neighbors on the LAN that it has not reached, unless this device has seen it.
func (f *reportFlood) forwardReport(report floodedReport) (isNew bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := report.Origin + report.sequence
	if slices.Contains(f.recentIDs[:], id) {
		return false
	}
	f.recentIDs[f.recentCount%recentReportCount] = id
	f.recentCount++
	var targets []*Link
	for _, link := range f.lanLinks {
		if prefix := [reachedPrefixSize]byte(link.remote[:]); !slices.Contains(report.reached, prefix) {
			targets, report.reached = append(targets, link), append(report.reached, prefix)
		}
	}
	if len(targets) > 0 {
		payload := report.encode()
		for _, link := range targets {
			link.sendFrame(frameHouseholdReport, payload)
		}
	}
	return true
}

func (l *Link) handleHouseholdReport(payload []byte) error {
	t := l.transport
	report, err := decodeFloodedReport(payload)
	if err != nil || !l.IsLAN() || !t.reportFlood.forwardReport(report) {
		return err
	}
	if report.direction == directionUp {
		t.scheduler.HandleReport(report.Report)
	} else {
		t.downlink.HandleReport(report.Report)
	}
	return nil
}

func (r floodedReport) encode() []byte {
	data := appendPause(binary.BigEndian.AppendUint64(make([]byte, 0, 64), r.Origin), r.Pause)
	reached := r.reached[:min(len(r.reached), maxReachedCount)]
	for _, value := range [...]int64{
		int64(r.sequence), int64(r.direction), int64(r.LinkCount), int64(r.Size), r.Age.Microseconds(), r.QueueDelay.Microseconds(),
		r.Clock.Microseconds(), int64(len(reached)),
	} {
		data = binary.AppendUvarint(data, uint64(value))
	}
	for _, prefix := range reached {
		data = append(data, prefix[:]...)
	}
	return data
}

func decodeFloodedReport(payload []byte) (r floodedReport, err error) {
	decoder := codec.NewDecoder(payload)
	r.Origin, r.Pause, r.sequence = decoder.ReadUint64(), readPause(decoder), decoder.ReadUvarint()
	r.direction, r.LinkCount = direction(decoder.ReadBounded(int64(directionDown))), int(decoder.ReadBounded(1<<20))
	r.Size, r.Age, r.QueueDelay = int(decoder.ReadBounded(math.MaxInt32)), readMicroseconds(decoder), readMicroseconds(decoder)
	r.Clock = readMicroseconds(decoder)
	r.reached = make([][reachedPrefixSize]byte, decoder.ReadBounded(maxReachedCount))
	for index := range r.reached {
		copy(r.reached[index][:], decoder.ReadFixed(reachedPrefixSize))
	}
	return r, decoder.Finish()
}

func (l *Link) sendPause(pause uplink.Pause) { l.sendFrame(framePause, appendPause(nil, pause)) }

func (l *Link) handlePause(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	pause := readPause(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	l.contentSenders[ClassBulk].queue.AddPause(pause)
	return nil
}

func appendPause(buffer []byte, pause uplink.Pause) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(pause.Duration.Microseconds()))
	return binary.AppendUvarint(buffer, uint64((pause.Slack + uplink.MaxSlack).Milliseconds()))
}

func readPause(decoder *codec.Decoder) uplink.Pause {
	return uplink.Pause{
		Duration: time.Duration(decoder.ReadBounded(uplink.MaxPauseDuration.Microseconds())) * time.Microsecond,
		Slack:    time.Duration(decoder.ReadBounded(2*uplink.MaxSlack.Milliseconds()))*time.Millisecond - uplink.MaxSlack,
	}
}

func readMicroseconds(decoder *codec.Decoder) time.Duration {
	return time.Duration(decoder.ReadBounded(1<<50)) * time.Microsecond
}
