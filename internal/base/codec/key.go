package codec

// ComputeUpperBound returns the least index key above all keys with prefix, which must have a byte below 0xff.
func ComputeUpperBound(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	return append(prefix[:length-1:length-1], prefix[length-1]+1)
}
