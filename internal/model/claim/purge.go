package claim

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The keys of the operations that belong to a purge. None is a register.
const (
	// KeyPurge names versions of its permanode: the value is their claims' refs. It has an effect only
	// while a purge in the catalog names its claim, which is called a purge list.
	KeyPurge Key = "purge"
	// KeyPurgePath, in a purge list, has the path that the command named. The catalog would show it to devices without access.
	KeyPurgePath Key = "purge_path"
	// KeyPurgeDeleted says that the author has deleted the bytes of the purge whose id is in the permanode field.
	KeyPurgeDeleted Key = "purge_deleted"
)

// PurgedFile is the versions of one file that a purge list names.
type PurgedFile struct {
	Permanode blob.Ref
	Claims    []blob.Ref
}

// Encode returns the operation of a purge list.
func (f PurgedFile) Encode() Operation {
	value := make([]byte, 0, len(f.Claims)*blob.RefSize)
	for _, ref := range f.Claims {
		value = append(value, ref[:]...)
	}
	return Operation{Permanode: f.Permanode, Key: KeyPurge, Value: value}
}

// GetPurgePath returns the path of a purge list, which is empty for a whole project and in a list of release 0.2.0.
func (c *Claim) GetPurgePath() string {
	for _, operation := range c.Operations {
		if operation.Key == KeyPurgePath {
			return string(operation.Value)
		}
	}
	return ""
}

// ListPurgedFiles decodes the claim as a purge list. It skips malformed operations.
func (c *Claim) ListPurgedFiles() (files []PurgedFile) {
	for _, operation := range c.Operations {
		if operation.Key != KeyPurge || operation.Permanode.IsZero() || len(operation.Value)%blob.RefSize != 0 {
			continue
		}
		file := PurgedFile{Permanode: operation.Permanode}
		for ref := range slices.Chunk(operation.Value, blob.RefSize) {
			file.Claims = append(file.Claims, blob.Ref(ref))
		}
		files = append(files, file)
	}
	return files
}
