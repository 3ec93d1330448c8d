package pool

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// Every device signs a replaceable status record, and now and then pulls the newer records from one linked device. A record
// travels with its age, which each device advances by its own clock, so "last seen" compares no clocks.

const (
	statusMagic        = "PMS\x01"
	maxReleaseSize     = 64
	maxFailedDiskCount = 8
	maxDiskPathSize    = 200
	// A device replaces its record when it is asked for it after statusLifetime, or by a listing after freshStatusLifetime.
	statusLifetime      = time.Hour
	freshStatusLifetime = 5 * time.Second
	// The interval between pulls doubles up to maxStatusInterval. The first is longer by statusDelayPerDevice for each device.
	minStatusInterval    = 5 * time.Second
	maxStatusInterval    = 5 * time.Minute
	statusDelayPerDevice = 100 * time.Millisecond
	// A listing asks up to maxListingPulls linked devices, and waits listingTimeout for them.
	maxListingPulls = 16
	listingTimeout  = 500 * time.Millisecond
	maxStatusAge    = 100 * 365 * 24 * time.Hour
)

// DeviceStatus is what a device last published about itself.
type DeviceStatus struct {
	Release   string
	FreeBytes int64
	// FailedDisks has the paths of the added disks that are offline or failing.
	FailedDisks []string
	// LastSeen is by this device's clock.
	LastSeen time.Time
}

// statusRecord is a signed DeviceStatus. The greater counter wins.
type statusRecord struct {
	DeviceStatus
	device  claim.DeviceID
	counter uint64
	data    []byte
}

// statusTable guards the rows of tableStatuses.
type statusTable struct {
	mutex sync.Mutex
	// hasPublished is set once this process has written a record.
	hasPublished bool
	listingTime  time.Time
}

func decodeStatus(data []byte) (statusRecord, error) {
	decoder := codec.NewDecoder(data[:max(0, len(data)-ed25519.SignatureSize)])
	if string(decoder.ReadFixed(len(statusMagic))) != statusMagic {
		decoder.Fail("unknown status record header")
	}
	r := statusRecord{device: claim.DeviceID(decoder.ReadRef()), counter: uint64(decoder.ReadBounded(math.MaxInt64)), data: data}
	r.FreeBytes, r.Release = decoder.ReadBounded(math.MaxInt64), string(decoder.ReadFixed(int(decoder.ReadBounded(maxReleaseSize))))
	for decoder.Len() > 0 && len(r.FailedDisks) < maxFailedDiskCount {
		r.FailedDisks = append(r.FailedDisks, string(decoder.ReadFixed(int(decoder.ReadBounded(maxDiskPathSize)))))
	}
	return r, decoder.Finish()
}

// readAge reads a duration in milliseconds.
func readAge(decoder *codec.Decoder) time.Duration {
	return time.Duration(decoder.ReadBounded(maxStatusAge.Milliseconds())) * time.Millisecond
}

func encodeStatusKey(device claim.DeviceID) []byte {
	return append([]byte{tableStatuses}, device[:]...)
}

func decodeStatusRow(value []byte) statusRecord {
	decoder := codec.NewDecoder(value)
	lastSeen := time.UnixMilli(int64(decoder.ReadUint64()))
	r, _ := decodeStatus(append([]byte(nil), decoder.ReadFixed(decoder.Len())...)) // An absent row gives the counter 0.
	r.LastSeen = lastSeen
	return r
}

func (s *Service) readStatus(device claim.DeviceID) (statusRecord, error) {
	value, _, err := indexrow.Read(s.options.Store.Index(), encodeStatusKey(device))
	return decodeStatusRow(value), err
}

func (s *Service) writeStatus(r statusRecord) error {
	return s.options.Store.Index().Set(encodeStatusKey(r.device), append(binary.BigEndian.AppendUint64(nil, uint64(r.LastSeen.UnixMilli())), r.data...), pebble.NoSync)
}

func (s *Service) listStatuses() (records []statusRecord, err error) {
	err = indexrow.Scan(s.options.Store.Index(), []byte{tableStatuses}, func(_, value []byte) bool {
		records = append(records, decodeStatusRow(value))
		return true
	})
	return records, err
}

func (s *Service) getOwnStatus() DeviceStatus {
	status := DeviceStatus{Release: s.options.Release[:min(len(s.options.Release), maxReleaseSize)], FreeBytes: s.options.Store.FreeBytes(), LastSeen: time.Now()}
	for _, added := range s.options.Store.ListDisks() {
		if added.Problem != nil && len(status.FailedDisks) < maxFailedDiskCount {
			status.FailedDisks = append(status.FailedDisks, added.Path[:min(len(added.Path), maxDiskPathSize)])
		}
	}
	return status
}

// publishStatus replaces this device's record if it is older than lifetime, from before the start, or has other failed disks. A device that has lost
// its counter adopts it from its own record, which a pull brings back.
func (s *Service) publishStatus(lifetime time.Duration) error {
	s.statuses.mutex.Lock()
	defer s.statuses.mutex.Unlock()
	r, err := s.readStatus(s.self)
	current := s.getOwnStatus()
	if age := time.Since(r.LastSeen); err != nil || (s.statuses.hasPublished && age >= 0 && age < lifetime && slices.Equal(r.FailedDisks, current.FailedDisks)) {
		return err
	}
	r = statusRecord{DeviceStatus: current, device: s.self, counter: r.counter + 1}
	data := binary.AppendUvarint(binary.AppendUvarint(append([]byte(statusMagic), s.self[:]...), r.counter), uint64(r.FreeBytes))
	data = codec.AppendBytes(data, r.Release)
	for _, path := range r.FailedDisks {
		data = codec.AppendBytes(data, path)
	}
	r.data, s.statuses.hasPublished = slices.Concat(data, ed25519.Sign(s.options.Key, data)), true
	return s.writeStatus(r)
}

func (s *Service) answerStatuses(decoder *codec.Decoder) (response []byte, err error) {
	lifetime, counters := statusLifetime, map[placement.HostKey]uint64{}
	if decoder.ReadBool() {
		lifetime = freshStatusLifetime
	}
	for decoder.Len() > 0 {
		key := placement.HostKey(decoder.ReadUint64())
		counters[key] = decoder.ReadUvarint()
	}
	if err := decoder.Finish(); err != nil {
		return nil, errcode.Invalid.Errorf("pool request: %w", err)
	}
	publishErr := s.publishStatus(lifetime)
	records, err := s.listStatuses()
	for _, r := range records {
		if r.counter > counters[computeHostKey(r.device)] && len(response) < maxPullSize && s.options.Catalog.IsMember(r.device) {
			age := min(max(0, time.Since(r.LastSeen)), maxStatusAge)
			response = codec.AppendBytes(binary.AppendUvarint(response, uint64(age.Milliseconds())), r.data)
		}
	}
	return response, errors.Join(err, publishErr)
}

func (s *Service) pullStatuses(ctx context.Context, device claim.DeviceID, isListing bool) error {
	records, err := s.listStatuses()
	if err != nil {
		return err
	}
	request := codec.AppendBool([]byte{requestStatuses}, isListing)
	for _, r := range records {
		request = binary.AppendUvarint(binary.BigEndian.AppendUint64(request, uint64(computeHostKey(r.device))), r.counter)
	}
	response, err := s.options.Transport.Call(ctx, device, serviceName, request)
	for decoder := codec.NewDecoder(response); decoder.Len() > 0 && err == nil; {
		age := readAge(decoder)
		err = s.addStatus(decoder.ReadBytes(), age)
	}
	return err
}

func (s *Service) addStatus(data []byte, age time.Duration) error {
	r, err := decodeStatus(data)
	if err != nil || !s.options.Catalog.IsMember(r.device) {
		return err
	}
	s.statuses.mutex.Lock()
	defer s.statuses.mutex.Unlock()
	if previous, err := s.readStatus(r.device); previous.counter >= r.counter || err != nil {
		return err
	}
	if err := verifySignature(r.device, data); err != nil {
		return err
	}
	r.LastSeen, s.statuses.hasPublished = time.Now().Add(-age), s.statuses.hasPublished && r.device != s.self
	return s.writeStatus(r)
}

func (s *Service) listLinkedDevices(limit int) []claim.DeviceID {
	var devices []claim.DeviceID
	for _, link := range s.options.Transport.ListLinks() {
		devices = append(devices, link.Remote())
	}
	rand.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	return devices[:min(len(devices), limit)]
}

// scheduleStatusPull arms the next pull. previous is the last interval, or 0.
func (s *Service) scheduleStatusPull(previous time.Duration) {
	deviceCount := len(s.options.Catalog.ListSubscribers(s.options.Catalog.ProjectID()))
	interval := min(max(2*previous, minStatusInterval+time.Duration(deviceCount)*statusDelayPerDevice), maxStatusInterval)
	s.tasks.RunAfter(interval+rand.N(interval/4), func() {
		defer s.scheduleStatusPull(interval)
		ctx, cancel := context.WithTimeout(s.tasks.Context(), pullTimeout)
		defer cancel()
		for _, device := range s.listLinkedDevices(1) {
			if err := s.pullStatuses(ctx, device, false); err != nil {
				s.options.Logger.Debug("cannot pull status records", "device", device, "error", err)
			}
		}
	})
}

// ListDeviceStatuses returns the known status of each device. It first asks some linked devices, and does not wait long for them.
func (s *Service) ListDeviceStatuses(ctx context.Context) (map[claim.DeviceID]DeviceStatus, error) {
	s.statuses.mutex.Lock()
	isDue := time.Since(s.statuses.listingTime) > time.Second
	if isDue {
		s.statuses.listingTime = time.Now()
	}
	s.statuses.mutex.Unlock()
	if isDue {
		ctx, cancel := context.WithTimeout(ctx, listingTimeout)
		defer cancel()
		var pulls sync.WaitGroup
		for _, device := range s.listLinkedDevices(maxListingPulls) {
			pulls.Go(func() { _ = s.pullStatuses(ctx, device, true) }) // The listing shows what is known.
		}
		pulls.Wait()
	}
	records, err := s.listStatuses()
	statuses := map[claim.DeviceID]DeviceStatus{}
	for _, r := range records {
		statuses[r.device] = r.DeviceStatus
	}
	for _, link := range s.options.Transport.ListLinks() {
		if status, isKnown := statuses[link.Remote()]; isKnown {
			status.LastSeen = time.Now()
			statuses[link.Remote()] = status
		}
	}
	statuses[s.self] = s.getOwnStatus()
	return statuses, err
}
