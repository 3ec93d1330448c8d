package locking

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	dialTimeout = 2 * time.Second
	// maxDialCount bounds the subscribers that one round dials. Of the others, it uses those that have a link.
	maxDialCount = 48
)

// candidateList has the subscribers of a project in the order of one file. It dials ahead of its reader,
// and further ahead after each failure, so that sleeping devices cost few timeouts. It is for one goroutine.
type candidateList struct {
	connect func(claim.DeviceID) bool
	cancel  context.CancelFunc
	dials   sync.WaitGroup
	devices []claim.DeviceID
	// isReachable has a channel for each of the first devices, whose dials have started.
	isReachable             []chan bool
	nextIndex, failureCount int
}

// listCandidates omits the devices that only host the project, because they take its claims late.
func (s *Service) listCandidates(ctx context.Context, target namespace.LockTarget) *candidateList {
	positions := map[claim.DeviceID]blob.Ref{}
	var devices []claim.DeviceID
	for _, subscriber := range s.options.Catalog.ListSubscribers(target.Project) {
		if device := subscriber.Device; !subscriber.IsHostOnly {
			devices, positions[device] = append(devices, device), blob.ComputeRef(slices.Concat(target.Permanodes[0][:], device[:]))
		}
	}
	slices.SortFunc(devices, func(a, b claim.DeviceID) int { return positions[a].Compare(positions[b]) })
	if len(devices) > maxDialCount {
		isLinked := map[claim.DeviceID]bool{s.options.Self: true}
		for _, link := range s.options.Transport.ListLinks() {
			isLinked[link.Remote()] = true
		}
		linked := slices.DeleteFunc(devices[maxDialCount:], func(device claim.DeviceID) bool { return !isLinked[device] })
		devices = devices[:maxDialCount+len(linked)]
	}
	ctx, cancel := context.WithCancel(ctx)
	return &candidateList{devices: devices, cancel: cancel, connect: func(device claim.DeviceID) bool { return s.isReachable(ctx, device) }}
}

func (s *Service) isReachable(ctx context.Context, device claim.DeviceID) bool {
	if device == s.options.Self {
		return true
	}
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	if _, err := s.options.Transport.Connect(dialContext, device); err != nil {
		return false
	}
	// A link can be open although its path has failed. These probes run in parallel, and the reservations do not.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := s.options.Transport.Call(ctx, device, serviceName, nil)
	return err == nil
}

// takeReachable returns the next device that answers.
func (l *candidateList) takeReachable() (_ claim.DeviceID, isFound bool) {
	for ; !l.isExhausted(); l.failureCount++ {
		l.startDials(2*arbiterCount + 4*l.failureCount)
		index := l.nextIndex
		if l.nextIndex++; <-l.isReachable[index] {
			return l.devices[index], true
		}
	}
	return claim.DeviceID{}, false
}

// startDials makes sure that the first count devices, and the next one to take, are being dialed.
func (l *candidateList) startDials(count int) {
	for len(l.isReachable) < min(max(count, l.nextIndex+1), len(l.devices)) {
		device, result := l.devices[len(l.isReachable)], make(chan bool, 1)
		l.isReachable = append(l.isReachable, result)
		l.dials.Go(func() { result <- l.connect(device) })
	}
}

func (l *candidateList) isExhausted() bool { return l.nextIndex == len(l.devices) }

func (l *candidateList) close() {
	l.cancel()
	l.dials.Wait()
}
