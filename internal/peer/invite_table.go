package peer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// expiredInviteRetention is how long an expired invite is refused as expired rather than as unknown.
const expiredInviteRetention = 30 * 24 * time.Hour

// inviteRecord is the issuer's state of one invite.
type inviteRecord struct {
	MemberName      string    `json:"member"`
	IsAdministrator bool      `json:"admin"`
	IsGuest         bool      `json:"guest,omitempty"`
	UseCount        int       `json:"uses"`
	ExpiryTime      time.Time `json:"expires"`
	// Devices holds the keys that have taken a use.
	Devices []claim.DeviceID `json:"devices"`
	// EarlierRemovals holds the removals of the member that the issuer knew when it created the invite. Any other cancels it.
	EarlierRemovals []blob.Ref `json:"earlier_removals,omitempty"`
	// isNew means that this process created the invite, so that no use of it can have been lost.
	isNew bool
}

// addDevices appends the devices that have no use yet.
func (r *inviteRecord) addDevices(devices []claim.DeviceID) {
	hasUse := make(map[claim.DeviceID]bool, len(r.Devices))
	r.Devices = slices.DeleteFunc(slices.Concat(r.Devices, devices), func(device claim.DeviceID) bool {
		isDuplicate := hasUse[device]
		hasUse[device] = true
		return isDuplicate
	})
}

// inviteTable holds the invites that this device issued, by the hash of their secret.
type inviteTable struct {
	file snapshotFile

	mutex   sync.Mutex
	records map[blob.Ref]inviteRecord
	version uint64
}

func loadInviteTable(directory string) (*inviteTable, error) {
	table := &inviteTable{records: map[blob.Ref]inviteRecord{}}
	table.file.path, table.file.encode = filepath.Join(directory, invitesFileName), table.encodeRecords
	data, err := os.ReadFile(table.file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return table, nil
	} else if err != nil {
		return nil, err
	}
	var stored map[blob.Ref]inviteRecord
	if err := json.Unmarshal(data, &stored); err != nil {
		return nil, fmt.Errorf("%s is damaged (deleting it only cancels this device's open invites): %w", table.file.path, err)
	}
	maps.Copy(table.records, stored)
	return table, nil
}

func (t *inviteTable) encodeRecords() (data []byte, version uint64, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	data, err = json.Marshal(t.records)
	return data, t.version, err
}

// updateRecords runs modify under the mutex, then waits until its result is durable.
func (t *inviteTable) updateRecords(modify func() error) error {
	t.mutex.Lock()
	err := modify()
	t.version++
	version := t.version
	t.mutex.Unlock()
	if err != nil {
		return err
	}
	return t.file.saveVersion(version)
}

func (t *inviteTable) addInvite(secret claim.Nonce, record inviteRecord, now time.Time) error {
	secretHash := blob.ComputeRef(secret[:])
	err := t.updateRecords(func() error {
		maps.DeleteFunc(t.records, func(_ blob.Ref, old inviteRecord) bool { return now.Sub(old.ExpiryTime) > expiredInviteRetention })
		t.records[secretHash] = record
		return nil
	})
	if err != nil { // Nobody gets the secret, so the invite is not open.
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.records, secretHash)
	}
	return err
}

// findUsableRecord returns the record of an invite that device can use. It adds the uses that the catalog shows,
// which a table from a backup can lack. The caller holds the mutex.
func (t *inviteTable) findUsableRecord(secretHash blob.Ref, device claim.DeviceID, members *catalog.Catalog, now time.Time) (inviteRecord, error) {
	record, isKnown := t.records[secretHash]
	if !isKnown || members.IsInviteCanceled(catalog.InviteID(secretHash[:])) {
		return record, errcode.Unauthorized.Errorf("invite is unknown to its issuer, or was canceled: ask for a new one")
	}
	switch record.addDevices(members.ListInvitedDevices(catalog.InviteID(secretHash[:]))); {
	case now.After(record.ExpiryTime):
		return record, errcode.Unauthorized.Errorf("invite expired at %s: ask for a new one", units.FormatTime(record.ExpiryTime))
	case len(record.Devices) >= record.UseCount && !slices.Contains(record.Devices, device):
		return record, errcode.Unauthorized.Errorf("invite is already used (%d of %d uses): ask for a new one", len(record.Devices), record.UseCount)
	case slices.ContainsFunc(members.ListMemberRemovals(record.MemberName), func(ref blob.Ref) bool { return !slices.Contains(record.EarlierRemovals, ref) }):
		return record, errcode.Unauthorized.Errorf("invite was canceled by the removal of member %q: ask for a new one", record.MemberName)
	case slices.ContainsFunc(record.Devices, func(id claim.DeviceID) bool { return members.CheckNotRevoked(id) != nil }):
		return record, errcode.Unauthorized.Errorf("invite was canceled, because a device that joined with it is revoked: ask for a new one")
	}
	return record, nil
}

// checkUse returns what takeUse would, and takes no use.
func (t *inviteTable) checkUse(secret claim.Nonce, device claim.DeviceID, members *catalog.Catalog, now time.Time) (inviteRecord, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findUsableRecord(blob.ComputeRef(secret[:]), device, members, now)
}

// takeUse durably assigns one use of an invite to device. A device that has a use takes no second one.
func (t *inviteTable) takeUse(secret claim.Nonce, device claim.DeviceID, members *catalog.Catalog, now time.Time) (record inviteRecord, err error) {
	secretHash := blob.ComputeRef(secret[:])
	err = t.updateRecords(func() (err error) {
		if record, err = t.findUsableRecord(secretHash, device, members, now); err == nil {
			record.addDevices([]claim.DeviceID{device})
			t.records[secretHash] = record
		}
		return err
	})
	return record, err
}

// listOpenInvites returns the invites that a new device can use, in no particular order.
func (t *inviteTable) listOpenInvites(members *catalog.Catalog, now time.Time) (invites []Invite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for secretHash := range t.records {
		if record, err := t.findUsableRecord(secretHash, claim.DeviceID{}, members, now); err == nil {
			invites = append(invites, record.describeInvite(secretHash))
		}
	}
	return invites
}

// removeInvite durably removes the invite whose id is idText in lowercase hexadecimal.
func (t *inviteTable) removeInvite(idText string) (removed Invite, err error) {
	removedRecords := map[blob.Ref]inviteRecord{}
	err = t.updateRecords(func() error {
		for secretHash, record := range t.records {
			if removed = record.describeInvite(secretHash); removed.ID.String() == idText {
				removedRecords[secretHash] = record
				delete(t.records, secretHash)
				return nil
			}
		}
		return errcode.NotFound.Errorf(`this device has no invite with the id %.16q: see "pmesh invite --list" on the device that issued it`, idText)
	})
	if err != nil { // A restart would reopen the invite, so it stays listed and the cancellation can be repeated.
		t.mutex.Lock()
		defer t.mutex.Unlock()
		maps.Copy(t.records, removedRecords)
	}
	return removed, err
}

func (r *inviteRecord) describeInvite(secretHash blob.Ref) Invite {
	return Invite{
		ID: catalog.InviteID(secretHash[:]), MemberName: r.MemberName, IsAdministrator: r.IsAdministrator, IsGuest: r.IsGuest,
		UseCount: r.UseCount, UsedCount: len(r.Devices), ExpiryTime: r.ExpiryTime, devices: r.Devices,
	}
}
