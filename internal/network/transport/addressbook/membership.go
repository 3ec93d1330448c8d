package addressbook

import (
	"container/list"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// MaxNonMemberCount bounds the retired and, separately, the unlisted records.
const MaxNonMemberCount = 4096

// pool is the part of the book that holds a record. Each has its own limit, so that no kind displaces another.
type pool int

const (
	// poolMember has the records of members. Only they are passed on.
	poolMember pool = iota
	// poolRetired has cached or former members' records of devices that are not members now. A device needs
	// them after it lost its catalog, and after a stolen administrator revoked everyone.
	poolRetired
	// poolUnlisted has the records that arrived for other devices, usually just ahead of their admission.
	// They are not saved.
	poolUnlisted

	poolCount = 3
)

// entry is a device's winning record and its position in the arrival order of its pool.
type entry struct {
	*record
	pool    pool
	element *list.Element // Its value is a claim.DeviceID.
}

// insertLocked adds winner to target, and reports whether it fits. A pool of non-members drops its oldest record.
func (b *Book) insertLocked(winner *record, target pool) bool {
	device, order := winner.device(), &b.pools[target]
	if current := b.records[device]; current != nil {
		b.removeLocked(current)
	}
	if target == poolMember && order.Len() >= maxRecordCount {
		return false
	}
	if target != poolMember && order.Len() >= MaxNonMemberCount {
		b.removeLocked(b.records[order.Front().Value.(claim.DeviceID)])
		b.hasDropped = true
	}
	b.records[device] = &entry{record: winner, pool: target, element: order.PushBack(device)}
	if target == poolMember {
		b.indexHouseholdLocked(winner)
		b.digests = nil
	}
	return true
}

func (b *Book) removeLocked(current *entry) {
	b.pools[current.pool].Remove(current.element)
	delete(b.records, current.device())
	if current.pool == poolMember {
		b.unindexHouseholdLocked(current.record)
		b.digests = nil
	}
}

func (b *Book) listDevicesLocked(pools ...pool) (devices []claim.DeviceID) {
	for _, selected := range pools {
		for element := b.pools[selected].Front(); element != nil; element = element.Next() {
			devices = append(devices, element.Value.(claim.DeviceID))
		}
	}
	return devices
}

// UpdateMembership applies changed results of isMember. It returns the new members whose records have not been passed
// on yet, and whether only a new exchange can make the book equal to its neighbors'.
func (b *Book) UpdateMembership() (admitted []claim.DeviceID, needsExchange bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Members leave the bounded pools before other records enter them.
	for _, device := range b.listDevicesLocked(poolUnlisted, poolRetired, poolMember) {
		current := b.records[device]
		switch isMember := b.isMember(device); {
		case current == nil || isMember == (current.pool == poolMember):
		case !isMember:
			b.insertLocked(current.record, poolRetired)
		case current.pool == poolRetired:
			b.insertLocked(current.record, poolMember)
			needsExchange = true
		case b.storeLocked(current.record, poolMember):
			admitted = append(admitted, device)
		}
	}
	needsExchange, b.hasDropped = needsExchange || b.hasDropped, false
	return admitted, needsExchange
}
