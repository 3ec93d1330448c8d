package platform

import (
	"errors"
	"syscall"
)

// isMetadataCorrupt recognizes the errors with which ext4 and XFS report a wrong checksum or structure.
func isMetadataCorrupt(err error) bool {
	return errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}
