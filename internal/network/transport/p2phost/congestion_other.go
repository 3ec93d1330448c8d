//go:build !linux

package p2phost

// SetLossBased does nothing, because the other systems use loss-based algorithms.
func (s *Socket) SetLossBased(bool) {}
