// Package addressbook holds the signed address records of all devices, caches them on disk and
// finds the difference between two books. It opens no sockets.
package addressbook

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Limits of one record.
const (
	MaxAddressCount = 16
	MaxRelayCount   = 4
)

const (
	// A record of version 1 has no fields. It stays valid until its device signs a new one.
	recordVersion = 2
	// maxRecordSize lets a full book fit one message.
	maxRecordSize = 1020

	hostNameField = 1
	reportedField = 2
	profileField  = 3

	signaturePrefix = "pmesh address record\x00"
)

// Location says how a device can be reached.
type Location struct {
	Addresses []netip.AddrPort
	// Relays are members to which the device keeps a link because it may not accept connections.
	Relays []claim.DeviceID
	// HostName is the device's configured public address, if that is not an IP.
	HostName endpoint.Endpoint
	// Reported is where a member last reached the device by hand.
	Reported endpoint.Endpoint
	Profile  Profile
}

// ListEndpoints returns those of HostName and Reported that are set.
func (l Location) ListEndpoints() []endpoint.Endpoint {
	return slices.DeleteFunc([]endpoint.Endpoint{l.HostName, l.Reported}, func(e endpoint.Endpoint) bool { return !e.IsValid() })
}

// ListTexts returns the endpoints and then the addresses, each as HOST:PORT.
func (l Location) ListTexts() (texts []string) {
	for _, target := range l.ListEndpoints() {
		if !slices.Contains(l.Addresses, target.AddrPort()) {
			texts = append(texts, target.String())
		}
	}
	for _, address := range l.Addresses {
		texts = append(texts, address.String())
	}
	return texts
}

// Equal reports whether both locations have the same entries in the same order.
func (l Location) Equal(other Location) bool {
	return slices.Equal(l.Addresses, other.Addresses) && slices.Equal(l.Relays, other.Relays) &&
		l.HostName == other.HostName && l.Reported == other.Reported && l.Profile == other.Profile
}

// record is a well-formed address record, whose signature may not have been checked yet.
type record struct {
	data     []byte
	sequence uint64
	hash     uint64
	profile  Profile
	// isValid is meaningful once isChecked is set.
	isChecked, isValid bool
}

func signRecord(key ed25519.PrivateKey, sequence uint64, location Location) []byte {
	device := claim.GetDeviceID(key)
	data := binary.AppendUvarint(append([]byte{recordVersion}, device[:]...), sequence)
	data = append(data, byte(len(location.Addresses)))
	for _, address := range location.Addresses {
		data = AppendAddress(data, address)
	}
	data = append(data, byte(len(location.Relays)))
	for _, relay := range location.Relays {
		data = append(data, relay[:]...)
	}
	if location.HostName.IsValid() {
		data = codec.AppendField(data, hostNameField, location.HostName.String())
	}
	if location.Reported.IsValid() {
		data = codec.AppendField(data, reportedField, location.Reported.String())
	}
	if location.Profile != (Profile{}) {
		data = codec.AppendField(data, profileField, string(location.Profile.encode()))
	}
	return append(data, ed25519.Sign(key, append([]byte(signaturePrefix), data...))...)
}

func decodeRecord(data []byte) (*record, Location, error) {
	decoder := codec.NewDecoder(data)
	if version := decoder.ReadUint8(); version == 0 || version > recordVersion {
		decoder.Fail(fmt.Sprintf("address record version %d is not supported", version))
	}
	if len(data) > maxRecordSize {
		decoder.Fail(fmt.Sprintf("address record of %d bytes exceeds the maximum %d", len(data), maxRecordSize))
	}
	decoder.ReadRef()
	sequence := decoder.ReadUvarint()
	var location Location
	for range decoder.ReadBounded(MaxAddressCount) {
		address := ReadAddress(decoder)
		if !address.IsValid() {
			decoder.Fail("empty address")
		}
		location.Addresses = append(location.Addresses, address)
	}
	for range decoder.ReadBounded(MaxRelayCount) {
		location.Relays = append(location.Relays, claim.DeviceID(decoder.ReadRef()))
	}
	// An endpoint that does not parse is ignored, like an unknown field.
	decoder.ReadFields(decoder.Len()-ed25519.SignatureSize, func(number protowire.Number, value []byte) {
		switch number {
		case hostNameField:
			location.HostName, _ = endpoint.Parse(string(value))
		case profileField:
			location.Profile = decodeProfile(value)
		case reportedField:
			location.Reported, _ = endpoint.Parse(string(value))
		}
	})
	decoder.ReadFixed(ed25519.SignatureSize)
	return &record{data: data, sequence: sequence, hash: computeHash(data), profile: location.Profile}, location, decoder.Finish()
}

func computeHash(data []byte) uint64 {
	ref := blob.ComputeRef(data)
	return binary.BigEndian.Uint64(ref[:])
}

func (r *record) device() claim.DeviceID { return claim.DeviceID(r.data[1:]) }

func (r *record) verifySignature() bool {
	if !r.isChecked {
		device, bodySize := r.device(), len(r.data)-ed25519.SignatureSize
		r.isValid = ed25519.Verify(device[:], append([]byte(signaturePrefix), r.data[:bodySize]...), r.data[bodySize:])
		r.isChecked = true
	}
	return r.isValid
}

// supersedes is a total order on one device's records, so all books converge: a valid signature
// wins, then the greater sequence number, then the greater hash.
func (r *record) supersedes(other *record) bool {
	isNewer := r.sequence > other.sequence || (r.sequence == other.sequence && r.hash > other.hash)
	if isNewer {
		return r.verifySignature() || !other.verifySignature()
	}
	return !other.verifySignature() && r.verifySignature()
}

// AppendAddress appends an IP of 0, 4 or 16 bytes with its length, and a port.
func AppendAddress(buffer []byte, address netip.AddrPort) []byte {
	return binary.AppendUvarint(codec.AppendBytes(buffer, address.Addr().AsSlice()), uint64(address.Port()))
}

// ReadAddress reads a value written by AppendAddress.
func ReadAddress(decoder *codec.Decoder) netip.AddrPort {
	data := decoder.ReadBytes()
	ip, ok := netip.AddrFromSlice(data)
	if !ok && len(data) > 0 {
		decoder.Fail(fmt.Sprintf("IP address of %d bytes", len(data)))
	}
	return netip.AddrPortFrom(ip, uint16(decoder.ReadBounded(1<<16-1)))
}
