package peer

import (
	"cmp"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// InitOptions are the parameters of Init.
type InitOptions struct {
	Directory  string
	DeviceName string
	// MemberName is the member that the founding device belongs to. The default is DeviceName.
	MemberName string
	// ChunkSize is the mesh's mean chunk size in bytes.
	ChunkSize int
	Config    config.Config
}

// InitResult describes a new mesh.
type InitResult struct {
	MeshID   blob.Ref
	DeviceID claim.DeviceID
	// RecoveryKeyPath is the file with the recovery key, which the user must move off the device.
	RecoveryKeyPath string
}

// Init creates a mesh, its recovery key and its first administrator device. It refuses a directory that
// holds a peer, and removes its files if it fails.
func Init(options InitOptions) (InitResult, error) {
	mesh, err := validateInitOptions(options)
	if err != nil {
		return InitResult{}, err
	}
	pending, err := beginSetup(options.Directory)
	if err != nil {
		return InitResult{}, err
	}
	recoveryKey, recoveryKeyPath := generateKey(), pending.joinPath(RecoveryKeyFileName)
	mesh.Founder, mesh.RecoveryKey = claim.GetDeviceID(pending.key), claim.GetDeviceID(recoveryKey)
	if err := pending.commit(catalog.Credentials{Mesh: mesh}, options.Config, recoveryKey); err != nil {
		pending.abort(false)
		return InitResult{}, err
	}
	return InitResult{MeshID: mesh.ID(), DeviceID: mesh.Founder, RecoveryKeyPath: recoveryKeyPath}, nil
}

// validateInitOptions returns the mesh's parameters, without its keys.
func validateInitOptions(options InitOptions) (mesh catalog.Mesh, err error) {
	if mesh.ChunkSize = options.ChunkSize; mesh.ChunkSize < tree.MinMeanChunkSize || mesh.ChunkSize > tree.MaxMeanChunkSize {
		return mesh, errcode.Invalid.Errorf("chunk size of %d bytes is outside the range from %d B to %d MiB",
			mesh.ChunkSize, tree.MinMeanChunkSize, tree.MaxMeanChunkSize>>20)
	}
	if mesh.FounderName, err = catalog.NormalizeName("device name", options.DeviceName); err != nil {
		return mesh, err
	}
	if mesh.FounderMemberName, err = catalog.NormalizeName("member name", cmp.Or(options.MemberName, options.DeviceName)); err != nil {
		return mesh, err
	}
	return mesh, options.Config.Validate()
}
