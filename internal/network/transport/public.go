package transport

import "github.com/permanode-mesh/pmesh/internal/model/claim"

// IsPublic reports whether the address record of device says that it accepts connections from the internet.
func (t *Transport) IsPublic(device claim.DeviceID) bool {
	return t.book.MatchLocation(device, isPublicLocation)
}
