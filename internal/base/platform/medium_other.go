//go:build unix && !linux

package platform

func isMetadataCorrupt(error) bool { return false }
