package network

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"syscall"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// firstPeerGID is the Unix group id of peer 0, above the ids that distributions assign.
const firstPeerGID = 3_000_000

// filteredMultiHost partitions peers that share an address. Only the machine that dialed a
// connection can identify both of its ends, so that machine drops both directions. Each peer runs
// with its own Unix group id, which the first packet of a connection copies to the conntrack mark.
// The other end is identified by its listen address.
type filteredMultiHost struct {
	*multiHost
	filter *packetFilter
}

func addHostFilter(base *multiHost) (Network, error) {
	filter, err := newPacketFilter(nftables.TypeMark, nftables.TypeIPAddr, nftables.TypeInetService)
	if err != nil {
		return nil, err
	}
	filter.addChain("output", nftables.ChainHookOutput,
		buildDialerMarkRule(filter), buildConnectionDropRule(filter, destinationAddressOffset, destinationPortOffset))
	filter.addChain("input", nftables.ChainHookInput, buildConnectionDropRule(filter, sourceAddressOffset, sourcePortOffset))
	if err := filter.commitRules(); err != nil {
		return nil, err
	}
	network := &filteredMultiHost{multiHost: base, filter: filter}
	for peer := range base.layout.PeerCount {
		address := base.layout.getListenAddress(peer)
		keys := peerKeys{
			local: binary.NativeEndian.AppendUint32(nil, uint32(firstPeerGID+peer)),
			// The port is padded to the size of a register.
			remote: append(binary.BigEndian.AppendUint16(address.Addr().AsSlice(), address.Port()), 0, 0),
		}
		if err := filter.addPeer(peer, keys); err != nil {
			return nil, errors.Join(err, network.Close())
		}
	}
	return network, nil
}

func buildDialerMarkRule(filter *packetFilter) []expr.Any {
	const originalDirection = 0
	return []expr.Any{
		&expr.Ct{Key: expr.CtKeyDIRECTION, Register: localRegister},
		&expr.Cmp{Register: localRegister, Op: expr.CmpOpEq, Data: []byte{originalDirection}},
		&expr.Meta{Key: expr.MetaKeySKGID, Register: localRegister},
		&expr.Lookup{SourceRegister: localRegister, DestRegister: remoteRegister, IsDestRegSet: true, SetName: filter.groupMap.Name, SetID: filter.groupMap.ID},
		&expr.Ct{Key: expr.CtKeyMARK, Register: localRegister, SourceRegister: true},
	}
}

func buildConnectionDropRule(filter *packetFilter, addressOffset, portOffset uint32) []expr.Any {
	return filter.buildDropRule(
		&expr.Ct{Key: expr.CtKeyMARK, Register: localRegister},
		loadAddress(remoteRegister, addressOffset),
		&expr.Payload{DestRegister: remoteRegister + 1, Base: expr.PayloadBaseTransportHeader, Offset: portOffset, Len: 2},
	)
}

func (n *filteredMultiHost) StartProcess(peer int, command *exec.Cmd) error {
	command.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(os.Getuid()), Gid: uint32(firstPeerGID + peer), NoSetGroups: true}
	return command.Start()
}

func (n *filteredMultiHost) Partition(groups [][]int) error { return n.filter.setGroups(groups) }

func (n *filteredMultiHost) Close() error {
	return errors.Join(n.filter.deleteTable(), n.multiHost.Close())
}
