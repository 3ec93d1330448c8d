package transport

import (
	"cmp"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// defaultMaxInboundCount keeps the memory of inbound links, about 150 kB each, well below the peer's limit.
const defaultMaxInboundCount = 1024

// checkInboundCount refuses device if too many others have opened a link. The dialer treats that as a failed
// dial, so its rings select their next successor and retry this device with backoff.
func (t *Transport) checkInboundCount(device claim.DeviceID) error {
	count := 0
	for _, link := range t.ListLinks() {
		if !link.isOutbound && link.remote != device {
			count++
		}
	}
	if limit := cmp.Or(t.options.maxInboundCount, defaultMaxInboundCount); count >= limit {
		return fmt.Errorf("device %s has reached its limit of %d inbound links", t.self, limit)
	}
	return nil
}
