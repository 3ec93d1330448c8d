package catalog

import (
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The keys of catalog operations. docs/catalog.md has the layout of their values. The permanode
// field of a membership operation holds the device that it is about. A membership operation is the
// only operation of its claim, so the claim's ref identifies it.
const (
	keyAdmit     claim.Key = "admit"
	keyRevoke    claim.Key = "revoke"
	keyRecover   claim.Key = "recover"
	keySubscribe claim.Key = "subscribe"
	keyKeepAll   claim.Key = "keep_all"
	// keySubscribeIfExists has the value of keySubscribe, but does not create the project.
	keySubscribeIfExists claim.Key = "subscribe_if_exists"
	// keySubscribeUnsynced creates the project, but its author cannot know whether that is open.
	keySubscribeUnsynced claim.Key = "subscribe_unsynced"
	keyAccess            claim.Key = "access"
	// These are also the only operations of their claims.
	keyHost         claim.Key = "host"
	keyCopies       claim.Key = "copies"
	keyPurge        claim.Key = "purge"
	keyCancelPurge  claim.Key = "cancel_purge"
	keyCancelInvite claim.Key = "cancel_invite"
)

// maxAdmissionSize bounds an admission claim in bytes, and with maxChainLength the chain in a proof.
const maxAdmissionSize = 2*MaxNameSize + 512

// Admission describes a device to admit.
type Admission struct {
	Device          claim.DeviceID
	DeviceName      string
	MemberName      string
	IsAdministrator bool
	// IsGuest gives the device access only by grants, and no right to admit.
	IsGuest bool
}

// getMembershipKey returns the key of a claim's only operation, or "" if it has more or none.
func getMembershipKey(signed *claim.Claim) claim.Key {
	if len(signed.Operations) != 1 {
		return ""
	}
	return signed.Operations[0].Key
}

func encodeAdmission(authority blob.Ref, admission Admission) claim.Operation {
	value := codec.AppendBytes(codec.AppendBytes(authority[:], admission.DeviceName), admission.MemberName)
	if value = codec.AppendBool(value, admission.IsAdministrator); admission.IsGuest {
		value = codec.AppendBool(value, true)
	}
	return claim.Operation{Permanode: blob.Ref(admission.Device), Key: keyAdmit, Value: value}
}

// decodeAdmission returns a grant that is not yet linked to its parent.
func decodeAdmission(signed *claim.Claim) (decoded *grant, isValid bool) {
	if getMembershipKey(signed) != keyAdmit || len(signed.Data) > maxAdmissionSize {
		return nil, false
	}
	decoder := codec.NewDecoder(signed.Operations[0].Value)
	decoded = &grant{origin: readOrigin(signed, decoder), inviteID: InviteID(signed.Nonce[:]), Admission: Admission{
		Device:          claim.DeviceID(signed.Operations[0].Permanode),
		DeviceName:      readName(decoder),
		MemberName:      readName(decoder),
		IsAdministrator: decoder.ReadBool(),
		IsGuest:         decoder.Len() > 0 && decoder.ReadBool(),
	}}
	return decoded, decoder.Finish() == nil && (!decoded.IsAdministrator || !decoded.IsGuest)
}

func encodeRevocation(authority blob.Ref, target claim.DeviceID, retained []blob.Ref) claim.Operation {
	return claim.Operation{Permanode: blob.Ref(target), Key: keyRevoke, Value: appendRefs(authority[:], retained)}
}

func decodeRevocation(signed *claim.Claim) (decoded *revocation, isValid bool) {
	decoder := codec.NewDecoder(signed.Operations[0].Value)
	decoded = &revocation{origin: readOrigin(signed, decoder), retained: readRefSet(decoder)}
	if decoder.Len() > 0 {
		decoded.removedMember = readName(decoder)
	}
	return decoded, decoder.Finish() == nil
}

func encodeRecovery(target claim.DeviceID, retained []blob.Ref) claim.Operation {
	return claim.Operation{Permanode: blob.Ref(target), Key: keyRecover, Value: appendRefs(nil, retained)}
}

func decodeRecovery(signed *claim.Claim) (decoded *recovery, isValid bool) {
	decoder := codec.NewDecoder(signed.Operations[0].Value)
	decoded = &recovery{data: slices.Clone(signed.Data), retained: readRefSet(decoder)}
	return decoded, decoder.Finish() == nil
}

func encodeSubscription(projectName string, mode Mode) claim.Operation {
	return claim.Operation{Key: keySubscribe, Value: append(codec.AppendBytes(nil, projectName), byte(mode))}
}

func encodeSubscriptions(projectNames []string, mode Mode) []claim.Operation {
	operations := make([]claim.Operation, len(projectNames))
	for index, name := range projectNames {
		operations[index] = encodeSubscription(name, mode)
	}
	return operations
}

func decodeSubscription(value []byte) (projectName string, mode Mode, isValid bool) {
	decoder := codec.NewDecoder(value)
	projectName, mode = readName(decoder), Mode(decoder.ReadBounded(int64(ModeKeep)))
	return projectName, mode, decoder.Finish() == nil
}

func readOrigin(signed *claim.Claim, decoder *codec.Decoder) origin {
	return origin{ref: signed.Ref, author: signed.Author, timestamp: signed.Timestamp, authority: decoder.ReadRef()}
}

// refSet is a sorted list of claim refs.
type refSet []blob.Ref

func (s refSet) contains(ref blob.Ref) bool {
	_, isFound := slices.BinarySearchFunc(s, ref, blob.Ref.Compare)
	return isFound
}

func appendRefs(value []byte, refs []blob.Ref) []byte {
	value = binary.AppendUvarint(value, uint64(len(refs)))
	for _, ref := range refs {
		value = append(value, ref[:]...)
	}
	return value
}

func readRefSet(decoder *codec.Decoder) refSet {
	refs := make(refSet, decoder.ReadCount(blob.RefSize))
	for index := range refs {
		refs[index] = decoder.ReadRef()
	}
	slices.SortFunc(refs, blob.Ref.Compare)
	return refs
}

// IsOrder reports whether body is a purge, its cancel, or a setting of copies or access, which is meant for the other devices.
func IsOrder(body claim.Body) bool {
	return slices.ContainsFunc(body.Operations, func(o claim.Operation) bool {
		return o.Key == keyPurge || o.Key == keyCancelPurge || o.Key == keyCopies || o.Key == keyAccess
	})
}

// IsMembershipClaim reports whether a catalog claim is an admission, a revocation or a recovery statement, or sets access.
func IsMembershipClaim(signed *claim.Claim) bool {
	key := getMembershipKey(signed)
	return key == keyAdmit || key == keyRevoke || key == keyRecover || hasAccessSetting(signed)
}

func hasAccessSetting(signed *claim.Claim) bool {
	return slices.ContainsFunc(signed.Operations, func(o claim.Operation) bool { return o.Key == keyAccess })
}
