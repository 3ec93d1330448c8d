package store

// HasSpareBallast reports whether half of the ballast remains after a write of byteCount bytes that uses it.
func (s *Store) HasSpareBallast(byteCount int64) bool {
	return s.space.ballast.missingBytes.Load()+byteCount <= ballastSize/2
}
