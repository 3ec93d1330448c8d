package claim

import (
	"crypto/ed25519"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// DeviceID is a device's Ed25519 public key.
type DeviceID [ed25519.PublicKeySize]byte

// GetDeviceID returns the id of the device that owns key.
func GetDeviceID(key ed25519.PrivateKey) DeviceID { return DeviceID(key[ed25519.SeedSize:]) }

// String returns the id as lowercase hexadecimal digits.
func (d DeviceID) String() string { return blob.Ref(d).String() }

// Compare orders ids bytewise.
func (d DeviceID) Compare(other DeviceID) int { return blob.Ref(d).Compare(blob.Ref(other)) }

// MarshalText implements encoding.TextMarshaler.
func (d DeviceID) MarshalText() ([]byte, error) { return blob.Ref(d).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *DeviceID) UnmarshalText(text []byte) error { return (*blob.Ref)(d).UnmarshalText(text) }

// ProjectID identifies a project: the hash of the mesh id and the project's name.
type ProjectID [blob.RefSize]byte

// ProjectKeySize is the number of bytes of a project id that index keys contain.
const ProjectKeySize = 16

// ComputeProjectID returns the id of the project called name. The catalog has the empty name.
func ComputeProjectID(meshID blob.Ref, name string) ProjectID {
	return ProjectID(blob.ComputeRef(append(meshID[:], name...)))
}

// AppendIndexPrefix appends the start of the project's index keys in the given table.
func (p ProjectID) AppendIndexPrefix(key []byte, table byte) []byte {
	return append(append(key, table), p[:ProjectKeySize]...)
}

// String returns the id as lowercase hexadecimal digits.
func (p ProjectID) String() string { return blob.Ref(p).String() }

// Compare orders ids bytewise.
func (p ProjectID) Compare(other ProjectID) int { return blob.Ref(p).Compare(blob.Ref(other)) }

// MarshalText implements encoding.TextMarshaler.
func (p ProjectID) MarshalText() ([]byte, error) { return blob.Ref(p).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *ProjectID) UnmarshalText(text []byte) error { return (*blob.Ref)(p).UnmarshalText(text) }
