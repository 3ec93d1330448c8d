package addressbook

import (
	"encoding/binary"
	"math"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// HouseholdID is equal for devices that probably share a link to the internet. 0 means unknown.
type HouseholdID uint64

// Profile is what a device announces about its link to the internet.
type Profile struct {
	Household HouseholdID
	// UploadRate and DownloadRate are in bytes per second, or 0 if unknown. They can be off by a factor of four or
	// more, so they serve only to rank devices.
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

// LookupProfile returns the profile in a device's record. It checks no signature, because a caller ranks many
// devices, and a forged profile costs only time.
func (b *Book) LookupProfile(device claim.DeviceID) Profile {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if current := b.records[device]; current != nil {
		return current.profile
	}
	return Profile{}
}

// ListHousehold returns the members whose records name household.
func (b *Book) ListHousehold(household HouseholdID) (devices []claim.DeviceID) {
	if household == 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for device, current := range b.records {
		if current.profile.Household == household && current.pool == poolMember {
			devices = append(devices, device)
		}
	}
	return devices
}
