//go:build !linux

package drive

// findWrittenInodes returns all of inodeNumbers, because this system does not tell which files are open.
func findWrittenInodes(inodeNumbers []uint64) map[uint64]bool {
	isWritten := map[uint64]bool{}
	for _, number := range inodeNumbers {
		isWritten[number] = true
	}
	return isWritten
}
