package network

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Offsets in the IPv4 and TCP headers.
const (
	sourceAddressOffset      = 12
	destinationAddressOffset = 16
	sourcePortOffset         = 0
	destinationPortOffset    = 2
)

const (
	registerSize = 4
	// remoteRegister starts the consecutive registers that hold a remote key followed by a group id.
	remoteRegister = unix.NFT_REG32_00
	localRegister  = unix.NFT_REG32_04
)

// peerKeys identify a peer in a packet: local where it is the side whose group is looked up, and
// remote where it is the side that is tested for membership in that group.
type peerKeys struct{ local, remote []byte }

// packetFilter is an nftables table that drops packets between groups. A packet costs at most three
// hash lookups, whatever the number of peers and groups.
type packetFilter struct {
	connection *nftables.Conn
	table      *nftables.Table
	groupMap   *nftables.Set // local key -> group id
	remoteSet  *nftables.Set // remote key
	memberSet  *nftables.Set // remote key . group id

	mutex sync.Mutex
	keys  map[int]peerKeys
	// groupIDs has the listed peers of the current partition. The others are in group 0.
	groupIDs map[int]uint32
}

// newPacketFilter queues the creation of the table and its sets. The caller adds rules and calls commitRules.
func newPacketFilter(localType nftables.SetDatatype, remoteTypes ...nftables.SetDatatype) (*packetFilter, error) {
	connection, err := nftables.New(nftables.AsLasting())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoPartitions, err)
	}
	table := connection.AddTable(&nftables.Table{Name: "pmesh_" + rand.Text(), Family: nftables.TableFamilyIPv4})
	filter := &packetFilter{
		connection: connection,
		table:      table,
		groupMap:   &nftables.Set{Table: table, Name: "groups", IsMap: true, KeyType: localType, DataType: nftables.TypeMark},
		remoteSet:  &nftables.Set{Table: table, Name: "peers", KeyType: nftables.MustConcatSetType(remoteTypes...)},
		memberSet:  &nftables.Set{Table: table, Name: "members", KeyType: nftables.MustConcatSetType(append(remoteTypes, nftables.TypeMark)...)},
		keys:       map[int]peerKeys{},
	}
	for _, set := range []*nftables.Set{filter.groupMap, filter.remoteSet, filter.memberSet} {
		if err := connection.AddSet(set, nil); err != nil {
			return nil, errors.Join(fmt.Errorf("add nftables set %s: %w", set.Name, err), connection.CloseLasting())
		}
	}
	return filter, nil
}

func (f *packetFilter) addChain(name string, hook *nftables.ChainHook, rules ...[]expr.Any) {
	chain := f.connection.AddChain(&nftables.Chain{
		Table: f.table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
	})
	for _, rule := range rules {
		f.connection.AddRule(&nftables.Rule{Table: f.table, Chain: chain, Exprs: rule})
	}
}

// buildDropRule returns a rule that drops a packet between two known peers of different groups.
// loadKeys must fill localRegister and remoteRegister.
func (f *packetFilter) buildDropRule(loadKeys ...expr.Any) []expr.Any {
	groupRegister := remoteRegister + f.remoteSet.KeyType.Bytes/registerSize
	return append(loadKeys,
		&expr.Lookup{SourceRegister: localRegister, DestRegister: groupRegister, IsDestRegSet: true, SetName: f.groupMap.Name, SetID: f.groupMap.ID},
		&expr.Lookup{SourceRegister: remoteRegister, Invert: true, SetName: f.memberSet.Name, SetID: f.memberSet.ID},
		&expr.Lookup{SourceRegister: remoteRegister, SetName: f.remoteSet.Name, SetID: f.remoteSet.ID},
		&expr.Verdict{Kind: expr.VerdictDrop},
	)
}

// commitRules installs the table. After an error the filter is closed.
func (f *packetFilter) commitRules() error {
	if err := f.connection.Flush(); err != nil {
		return errors.Join(fmt.Errorf("%w: %w", ErrNoPartitions, err), f.connection.CloseLasting())
	}
	return nil
}

func (f *packetFilter) addPeer(peer int, keys peerKeys) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keys[peer] = keys
	return errors.Join(
		f.connection.SetAddElements(f.remoteSet, []nftables.SetElement{{Key: keys.remote}}),
		f.addMembership(keys, f.groupIDs[peer]),
		f.connection.Flush(),
	)
}

// setGroups replaces the partition in one transaction. The id of a group derives from its lowest
// peer, so that adding or removing a group leaves the elements of the other groups unchanged.
func (f *packetFilter) setGroups(groups [][]int) error {
	groupIDs := map[int]uint32{}
	for _, group := range groups {
		if len(group) == 0 {
			continue
		}
		groupID := uint32(slices.Min(group)) + 1
		for _, peer := range group {
			groupIDs[peer] = groupID
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var oldGroups, oldMembers, newGroups, newMembers []nftables.SetElement
	for peer, keys := range f.keys {
		if oldID, newID := f.groupIDs[peer], groupIDs[peer]; oldID != newID {
			oldGroups = append(oldGroups, nftables.SetElement{Key: keys.local})
			oldMembers = append(oldMembers, keys.buildMemberElement(oldID))
			newGroups = append(newGroups, keys.buildGroupElement(newID))
			newMembers = append(newMembers, keys.buildMemberElement(newID))
		}
	}
	f.groupIDs = groupIDs
	if len(newGroups) == 0 {
		return nil
	}
	return errors.Join(
		updateElements(f.connection.SetDeleteElements, f.groupMap, oldGroups),
		updateElements(f.connection.SetDeleteElements, f.memberSet, oldMembers),
		updateElements(f.connection.SetAddElements, f.groupMap, newGroups),
		updateElements(f.connection.SetAddElements, f.memberSet, newMembers),
		f.connection.Flush(),
	)
}

func (f *packetFilter) addMembership(keys peerKeys, groupID uint32) error {
	return errors.Join(
		f.connection.SetAddElements(f.groupMap, []nftables.SetElement{keys.buildGroupElement(groupID)}),
		f.connection.SetAddElements(f.memberSet, []nftables.SetElement{keys.buildMemberElement(groupID)}),
	)
}

func (f *packetFilter) deleteTable() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.connection.DelTable(f.table)
	return errors.Join(f.connection.Flush(), f.connection.CloseLasting())
}

// updateElements splits elements over several messages, because a netlink attribute holds at most 64 KiB.
func updateElements(update func(*nftables.Set, []nftables.SetElement) error, set *nftables.Set, elements []nftables.SetElement) error {
	const elementsPerMessage = 1024
	for chunk := range slices.Chunk(elements, elementsPerMessage) {
		if err := update(set, chunk); err != nil {
			return fmt.Errorf("update nftables set %s: %w", set.Name, err)
		}
	}
	return nil
}

func (k peerKeys) buildGroupElement(groupID uint32) nftables.SetElement {
	return nftables.SetElement{Key: k.local, Val: binary.NativeEndian.AppendUint32(nil, groupID)}
}

func (k peerKeys) buildMemberElement(groupID uint32) nftables.SetElement {
	return nftables.SetElement{Key: binary.NativeEndian.AppendUint32(slices.Clone(k.remote), groupID)}
}

func loadAddress(register, offset uint32) *expr.Payload {
	return &expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4}
}
