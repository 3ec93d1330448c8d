package peer

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// recoveriesFileName holds a recoveryRecord for each device against which this one has published a recovery.
const recoveriesFileName = "recoveries.json"

// recoveryRecord holds the options of the latest recovery against Device. The statement has only the claims that they selected.
type recoveryRecord struct {
	Device             claim.DeviceID   `json:"device"`
	Since              time.Time        `json:"since"`
	Trusted            []claim.DeviceID `json:"trusted"`
	VoidAllRevocations bool             `json:"void_all_revocations"`
}

// loadRecoveryRecords returns nil if the file is absent or damaged.
func (p *Peer) loadRecoveryRecords() (records []recoveryRecord) {
	data, err := os.ReadFile(filepath.Join(p.directory, recoveriesFileName))
	if err != nil || json.Unmarshal(data, &records) != nil {
		return nil
	}
	return records
}

func (p *Peer) saveRecoveryRecord(options catalog.RecoveryOptions) error {
	p.recoveryRecordMutex.Lock()
	defer p.recoveryRecordMutex.Unlock()
	records := slices.DeleteFunc(p.loadRecoveryRecords(), func(record recoveryRecord) bool { return record.Device == options.Device })
	data, err := json.Marshal(append(records, recoveryRecord{
		Device: options.Device, Since: options.Since.UTC(), Trusted: options.Trusted, VoidAllRevocations: options.VoidAllRevocations,
	}))
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(p.directory, recoveriesFileName), data)
}

// ListUnexpectedlyReinstated returns the members that a recovery on this device would have left revoked, if it had
// known their revocations.
func (p *Peer) ListUnexpectedlyReinstated() (devices []catalog.Device) {
	for _, record := range p.loadRecoveryRecords() {
		devices = append(devices, p.catalog.ListEarlierRevokedMembers(catalog.RecoveryOptions{
			Device: record.Device, Since: record.Since, Trusted: record.Trusted, VoidAllRevocations: record.VoidAllRevocations,
		})...)
	}
	return devices
}
