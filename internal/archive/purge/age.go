package purge

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The date of a claim is what its author's clock said. Before a prune takes a version for its age, the times at which
// devices received the claims that ended it must agree.

const (
	// ageServiceName ends in the version of the messages, which are an ageRequest and its []time.Duration in JSON.
	ageServiceName = "claim-ages/1"
	maxAgeClaims   = 4096
	maxAgeDevices  = 16
	// A device that received a version and its end within catchUpDuration may have been catching up with both.
	catchUpDuration = time.Hour
)

type ageRequest struct {
	Project blob.Ref   `json:"project"`
	Claims  []blob.Ref `json:"claims"`
}

// endingCheck is one operation that ended a selected version.
type endingCheck struct {
	version *historyEntry
	ending  *fold.Head
}

// claimAges has one device's results of GetClaimAge for an endingCheck.
type claimAges struct{ version, ending time.Duration }

func (s *Service) handleAgeCall(ctx context.Context, remote claim.DeviceID, data []byte) ([]byte, error) {
	var request ageRequest
	if err := json.Unmarshal(data, &request); err != nil || len(request.Claims) > maxAgeClaims {
		return nil, errcode.Invalid.Errorf("the request of %d bytes is malformed or names more than %d claims", len(data), maxAgeClaims)
	}
	if err := s.catalog.WaitForAccess(ctx, remote, claim.ProjectID(request.Project)); err != nil {
		return nil, err
	}
	ages, err := s.readClaimAges(request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(ages)
}

func (s *Service) readClaimAges(request ageRequest) (ages []time.Duration, err error) {
	ages = make([]time.Duration, len(request.Claims))
	for index := 0; index < len(ages) && err == nil; index++ {
		ages[index], err = s.options.Retention.GetClaimAge(claim.ProjectID(request.Project), request.Claims[index])
	}
	return ages, err
}

// collectClaimAges returns the answers of this device and of those of devices that give one.
func (s *Service) collectClaimAges(ctx context.Context, devices []claim.DeviceID, request ageRequest) (map[claim.DeviceID][]time.Duration, error) {
	own, err := s.readClaimAges(request)
	answers := map[claim.DeviceID][]time.Duration{s.options.Self: own}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, device := range devices {
		calls.Go(func() {
			if ages := callDevice[time.Duration](ctx, s.options.Transport, device, ageServiceName, request, len(request.Claims), callTimeout); ages != nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[device] = ages
			}
		})
	}
	calls.Wait()
	return answers, cmp.Or(err, ctx.Err())
}

func (s *Service) listLinkedSubscribers(project claim.ProjectID) (devices []claim.DeviceID) {
	for _, link := range s.options.Transport.ListLinks() {
		if device := link.Remote(); len(devices) < maxAgeDevices && s.catalog.GetMode(device, project) != catalog.ModeNone && !slices.Contains(devices, device) {
			devices = append(devices, device)
		}
	}
	return devices
}

// spareDoubtfulAges deselects the versions of files that may have ended less than minAge ago, and returns their number.
func (s *Service) spareDoubtfulAges(ctx context.Context, project claim.ProjectID, files []*prunedFile, minAge time.Duration) (sparedCount int64, err error) {
	var checks []endingCheck
	for _, file := range files {
		for _, entry := range file.entries {
			for index := 0; index < len(entry.endings) && entry.isSelected && minAge > 0; index++ {
				checks = append(checks, endingCheck{entry, entry.endings[index]})
			}
		}
	}
	devices := s.listLinkedSubscribers(project)
	for page := range slices.Chunk(checks, maxAgeClaims/2) {
		request := ageRequest{Project: blob.Ref(project)}
		for _, check := range page {
			request.Claims = append(request.Claims, check.version.Claim, check.ending.Claim)
		}
		answers, err := s.collectClaimAges(ctx, devices, request)
		if err != nil {
			return 0, err
		}
		devices = slices.DeleteFunc(devices, func(device claim.DeviceID) bool { return answers[device] == nil })
		agesByDevice := map[claim.DeviceID]claimAges{}
		for index, check := range page {
			for device, ages := range answers {
				agesByDevice[device] = claimAges{version: ages[2*index], ending: ages[2*index+1]}
			}
			if check.version.isSelected && !check.isConfirmed(s.options.Self, agesByDevice, minAge) {
				check.version.isSelected = false
				sparedCount++
			}
		}
	}
	return sparedCount, nil
}

// isConfirmed reports whether the ending is at least minAge old. Two clocks prove that. One does if no device has seen the
// version current since, unless it is that of another author.
func (c endingCheck) isConfirmed(self claim.DeviceID, agesByDevice map[claim.DeviceID]claimAges, minAge time.Duration) bool {
	isDatePlausible := c.ending.WriteTime >= c.version.WriteTime
	clockCount, hasTrustedClock, isContradicted := 0, false, false
	for device, ages := range agesByDevice {
		isAuthor := device == c.ending.Author
		switch {
		case ages.ending == retention.AgeAbsent, (isAuthor || ages.ending == retention.AgeUnrecorded) && !isDatePlausible:
		case ages.ending >= minAge, isAuthor && device == self:
			clockCount, hasTrustedClock = clockCount+1, hasTrustedClock || !isAuthor || device == self
		case isAuthor, ages.version >= min(minAge, ages.ending+catchUpDuration):
			isContradicted = true
		}
	}
	return clockCount >= 2 || (hasTrustedClock && !isContradicted)
}
