package addressbook

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// HouseholdID is equal for devices that probably share a link to the internet. 0 means unknown.
type HouseholdID uint64

// Profile is what a device announces about its link to the internet.
type Profile struct {
	Household HouseholdID
	// UploadRate and DownloadRate are in bytes per second, or 0 if unknown. They can be off by a factor of four or
	// more, so they serve only to rank devices. DownloadRate is announced only where it far exceeds UploadRate.
	UploadRate, DownloadRate int64
}

func (p Profile) encode() []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(p.Household))
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(p.UploadRate)), uint64(p.DownloadRate))
}

// decodeProfile ignores further bytes, and returns the zero value if data is too short.
func decodeProfile(data []byte) Profile {
	decoder := codec.NewDecoder(data)
	profile := Profile{
		Household: HouseholdID(decoder.ReadUint64()), UploadRate: decoder.ReadBounded(math.MaxInt64), DownloadRate: decoder.ReadBounded(math.MaxInt64),
	}
	if decoder.Err() != nil {
		return Profile{}
	}
	return profile
}

// LookupProfile returns the profile in a device's record, with the highest rates of its household's members. It checks
// no signature, because a caller ranks many devices, and a forged profile costs only time.
func (b *Book) LookupProfile(device claim.DeviceID) (profile Profile) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if current := b.records[device]; current != nil {
		profile = current.profile
	}
	for _, member := range b.households[profile.Household] {
		profile.UploadRate = max(profile.UploadRate, member.profile.UploadRate)
		profile.DownloadRate = max(profile.DownloadRate, member.profile.DownloadRate)
	}
	profile.DownloadRate = max(profile.DownloadRate, profile.UploadRate)
	return profile
}

// CountAnnouncedRates returns the number of members of household that announce an upload rate.
func (b *Book) CountAnnouncedRates(household HouseholdID) (count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, member := range b.households[household] {
		if member.profile.UploadRate > 0 {
			count++
		}
	}
	return count
}

// ListHousehold returns the members whose records name household.
func (b *Book) ListHousehold(household HouseholdID) (devices []claim.DeviceID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, member := range b.households[household] {
		devices = append(devices, member.device())
	}
	return devices
}

func (b *Book) indexHouseholdLocked(member *record) {
	if household := member.profile.Household; household != 0 {
		b.households[household] = append(b.households[household], member)
	}
}

func (b *Book) unindexHouseholdLocked(member *record) {
	household := member.profile.Household
	b.households[household] = slices.DeleteFunc(b.households[household], func(other *record) bool { return other == member })
	if len(b.households[household]) == 0 {
		delete(b.households, household)
	}
}
