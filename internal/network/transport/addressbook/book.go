package addressbook

import (
	"bytes"
	"container/list"
	"crypto/ed25519"
	"fmt"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// maxRecordCount bounds the records of members, and a record list.
const maxRecordCount = 16384

// Book holds the winning record of each device. It is safe for concurrent use.
//
// A signature is checked when its record is used or competes with another one, not on arrival: a
// peer dials few of the devices that it knows. A forged record is therefore stored and forwarded,
// but it is never dialed and never replaces a valid one.
type Book struct {
	mutex    sync.Mutex
	isMember func(claim.DeviceID) bool
	records  map[claim.DeviceID]*entry
	// households indexes the records of members that name one.
	households map[HouseholdID][]*record
	pools      [poolCount]list.List
	// hasDropped means that a record was dropped for lack of room since the last UpdateMembership.
	hasDropped bool
	digests    []byte // Cached result of getDigestsLocked, or nil.
	unsaved    []byte // Record list that the cache file lacks.

	cache cacheFile
}

// Lookup returns the location of a device, which is empty without a valid record.
func (b *Book) Lookup(device claim.DeviceID) Location {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current := b.records[device]
	if current == nil || !current.verifySignature() {
		return Location{}
	}
	_, location, _ := decodeRecord(current.data)
	return location
}

// MatchLocation reports whether isMatch accepts the result of Lookup. It checks the signature only
// of a record that matches.
func (b *Book) MatchLocation(device claim.DeviceID, isMatch func(Location) bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current := b.records[device]
	if current == nil {
		return false
	}
	_, location, _ := decodeRecord(current.data)
	return isMatch(location) && current.verifySignature()
}

// ListDevices returns the devices that have a saved record: first the retired ones, oldest first, and then the members.
func (b *Book) ListDevices() []claim.DeviceID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.listDevicesLocked(poolRetired, poolMember)
}

// ListMembers returns the members that have a record.
func (b *Book) ListMembers() []claim.DeviceID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.listDevicesLocked(poolMember)
}

// EncodeRecords returns the record list of those devices that have a record.
func (b *Book) EncodeRecords(devices ...claim.DeviceID) (list []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, device := range devices {
		if current := b.records[device]; current != nil {
			list = codec.AppendBytes(list, current.data)
		}
	}
	return list
}

// Publish replaces the record of key's device. location must be within the limits of a record.
func (b *Book) Publish(key ed25519.PrivateKey, location Location) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sequence := uint64(1)
	if current := b.records[claim.GetDeviceID(key)]; current != nil && current.verifySignature() {
		sequence = current.sequence + 1
	}
	signed, _, err := decodeRecord(signRecord(key, sequence, location))
	if err != nil {
		return err
	}
	if b.records[signed.device()] == nil && b.pools[poolMember].Len() >= maxRecordCount { // The own record always fits.
		b.removeLocked(b.records[b.pools[poolMember].Back().Value.(claim.DeviceID)])
	}
	b.storeLocked(signed, poolMember)
	return nil
}

// MergeResult lists the members whose record was replaced by a merged one, or was equal to it.
type MergeResult struct{ Changed, Equal []claim.DeviceID }

// Merge adds a received record list. After an error the records before the malformed one are merged.
func (b *Book) Merge(list []byte) (MergeResult, error) {
	return b.mergeList(list, poolUnlisted, maxRecordCount)
}

// mergeList puts the first record of a non-member in nonMemberPool. It locks for each record, so that the
// signature checks of a long list delay no dial.
func (b *Book) mergeList(list []byte, nonMemberPool pool, maxCount int) (result MergeResult, err error) {
	for decoder, count := codec.NewDecoder(list), 0; decoder.Len() > 0; count++ {
		if count == maxCount {
			return result, fmt.Errorf("%w: list of more than %d address records", codec.ErrMalformed, maxCount)
		}
		incoming, _, err := decodeRecord(decoder.ReadBytes())
		if err != nil {
			return result, err
		}
		b.mergeRecord(incoming, nonMemberPool, &result)
	}
	return result, nil
}

func (b *Book) mergeRecord(incoming *record, target pool, result *MergeResult) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	device := incoming.device()
	current := b.records[device]
	switch {
	case b.isMember(device):
		target = poolMember
	case current != nil && current.pool != poolUnlisted:
		target = poolRetired
	}
	switch {
	case current != nil && bytes.Equal(current.data, incoming.data):
		result.Equal = append(result.Equal, device)
	case current == nil || incoming.supersedes(current.record):
		incoming.data = bytes.Clone(incoming.data)
		if b.storeLocked(incoming, target) && target == poolMember {
			result.Changed = append(result.Changed, device)
		}
	}
}

// storeLocked is insertLocked for a record that the cache file lacks.
func (b *Book) storeLocked(winner *record, target pool) bool {
	isStored := b.insertLocked(winner, target)
	if isStored && target != poolUnlisted {
		b.unsaved = codec.AppendBytes(b.unsaved, winner.data)
	}
	return isStored
}
