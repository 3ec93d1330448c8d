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

// recentFloodCount is the number of reports that a device recognizes when they reach it again on another link.
const recentFloodCount = 256

// reportFlood passes the reports of a household to all devices on its LAN, which need not all have links to each other.
// It is safe for concurrent use.
type reportFlood struct {
	instance uint64

	mutex    sync.Mutex
	lanLinks []*Link
	// startCount counts this device's own floods, and recentCount the writes to the ring buffer recentIDs.
	startCount, recentCount uint64
	recentIDs               [recentFloodCount]uint64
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
	f.startCount++
	id := f.instance + f.startCount
	f.mutex.Unlock()
	report.Origin = f.instance
	f.forwardReport(id, appendReport(append(binary.BigEndian.AppendUint64(nil, id), byte(linkDirection)), report), nil)
}

// forwardReport sends a frameHouseholdReport on the LAN's links except origin, unless it has seen id.
func (f *reportFlood) forwardReport(id uint64, payload []byte, origin *Link) (isNew bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slices.Contains(f.recentIDs[:], id) {
		return false
	}
	f.recentIDs[f.recentCount%recentFloodCount] = id
	f.recentCount++
	for _, link := range f.lanLinks {
		if link != origin {
			link.sendFrame(frameHouseholdReport, payload)
		}
	}
	return true
}

func (l *Link) handleHouseholdReport(payload []byte) error {
	t, decoder := l.transport, codec.NewDecoder(payload)
	id, linkDirection, report := decoder.ReadUint64(), direction(decoder.ReadBounded(int64(directionDown))), readReport(decoder)
	if err := decoder.Finish(); err != nil || !l.IsLAN() || !t.reportFlood.forwardReport(id, payload, l) {
		return err
	}
	if linkDirection == directionUp {
		t.scheduler.HandleReport(report)
	} else {
		t.downlink.HandleReport(report)
	}
	return nil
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

func appendReport(buffer []byte, report uplink.Report) []byte {
	buffer = binary.AppendUvarint(appendPause(binary.BigEndian.AppendUint64(buffer, report.Origin), report.Pause), uint64(report.LinkCount))
	buffer = binary.AppendUvarint(buffer, uint64(report.Size))
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(report.Age.Microseconds())), uint64(report.QueueDelay.Microseconds()))
}

func readReport(decoder *codec.Decoder) uplink.Report {
	return uplink.Report{
		Origin: decoder.ReadUint64(), Pause: readPause(decoder), LinkCount: int(decoder.ReadBounded(1 << 20)),
		Size: int(decoder.ReadBounded(math.MaxInt32)), Age: readMicroseconds(decoder), QueueDelay: readMicroseconds(decoder),
	}
}

func readMicroseconds(decoder *codec.Decoder) time.Duration {
	return time.Duration(decoder.ReadBounded(1<<50)) * time.Microsecond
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
