package peer

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// RenewIdentity gives the stopped peer in directory a new key, API token and name, for a directory that was
// cloned from another device. The old key admits the new one with the same member and role, so no
// network is needed. The store and the subscriptions are kept; the open invites stay with the original.
// A device that knows that it is revoked is refused, because its admissions are void.
func RenewIdentity(directory, deviceName string) (device catalog.Device, err error) {
	if deviceName, err = catalog.NormalizeName("device name", deviceName); err != nil {
		return device, err
	}
	p, err := openStopped(directory)
	if err != nil {
		return device, err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	if err := p.checkNotRevoked(); err != nil {
		return device, err
	}
	successor, err := p.admitSuccessor(deviceName)
	if err != nil {
		return device, err
	}
	if err := writeKey(filepath.Join(directory, pendingKeyFileName), successor.key); err != nil {
		return device, err
	}
	if err := config.CreateToken(directory); err != nil {
		return device, err
	}
	return successor.describeDevice(), p.replaceIdentity(successor)
}

// admitSuccessor returns a new identity with the member and role of i.
func (i identity) admitSuccessor(deviceName string) (identity, error) {
	successor, device := identity{key: generateKey()}, i.describeDevice()
	admission := catalog.Admission{
		Device: claim.GetDeviceID(successor.key), DeviceName: deviceName, MemberName: device.MemberName, IsAdministrator: device.IsAdministrator,
	}
	body, credentials, err := i.catalog.BuildAdmission(admission, time.Now())
	if err != nil {
		return identity{}, err
	}
	signed, err := claim.SignBodies(i.key, body)
	if err != nil {
		return identity{}, err
	}
	credentials.Claims = append(credentials.Claims, signed[0].Data)
	successor.catalog, err = catalog.New(admission.Device, credentials)
	return successor, err
}

// copySubscriptions gives i the subscriptions and the hosting of the device previous, whose catalog is source.
func (i identity) copySubscriptions(source *catalog.Catalog, previous claim.DeviceID) error {
	var bodies []claim.Body
	now := time.Now()
	if source.IsKeepingAll() {
		bodies = append(bodies, i.catalog.BuildKeepAll(now.Add(-time.Nanosecond)))
	}
	namesByMode := map[catalog.Mode][]string{}
	for _, project := range source.ListProjects() {
		if !project.IsProvisional {
			i.catalog.AddProjectNames([]string{project.Name})
		}
		if project.OwnMode != catalog.ModeNone || source.IsKeepingAll() {
			namesByMode[project.OwnMode] = append(namesByMode[project.OwnMode], project.Name)
		}
	}
	for mode, names := range namesByMode {
		bodies = append(bodies, i.catalog.BuildProvisionalSubscriptions(names, mode, now)...)
	}
	if hosting := source.GetHosting(previous); hosting.IsHost() {
		bodies = append(bodies, i.catalog.BuildHosting(hosting, now))
	}
	signed, err := claim.SignBodies(i.key, bodies...)
	i.catalog.Apply(signed)
	return err
}
