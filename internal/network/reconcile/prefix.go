package reconcile

import (
	"bytes"
	"math/bits"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const maxKeySize = claim.RankSize

// prefix is the range of all keys that start with the first length bits of data. The other bits of
// data are zero, and the zero value is the range of all keys.
type prefix struct {
	data   [maxKeySize]byte
	length int
}

// newPrefix returns the first length bits of key.
func newPrefix(key []byte, length int) prefix {
	result := prefix{length: length}
	copy(result.data[:], key[:(length+7)/8])
	if length%8 != 0 {
		result.data[length/8] &= 0xff << (8 - length%8)
	}
	return result
}

// findCommonPrefix returns the longest common prefix of two keys of equal size.
func findCommonPrefix(first, second []byte) prefix {
	for index := range first {
		if difference := first[index] ^ second[index]; difference != 0 {
			return newPrefix(first, 8*index+bits.LeadingZeros8(difference))
		}
	}
	return newPrefix(first, 8*len(first))
}

// alignDown shortens the prefix to a multiple of width bits.
func (p prefix) alignDown(width int) prefix { return newPrefix(p.data[:], p.length-p.length%width) }

// extend appends the low width bits of digit.
func (p prefix) extend(digit, width int) prefix {
	for shift := width - 1; shift >= 0; shift-- {
		p.data[p.length/8] |= byte(digit>>shift&1) << (7 - p.length%8)
		p.length++
	}
	return p
}

// getDigit returns width bits starting at bit offset.
func (p prefix) getDigit(offset, width int) int {
	digit := 0
	for index := offset; index < offset+width; index++ {
		digit = digit<<1 | int(p.data[index/8]>>(7-index%8)&1)
	}
	return digit
}

// locateKey returns a negative number, zero or a positive number for a key before, in or after the range.
func (p prefix) locateKey(key []byte) int {
	size := p.length / 8
	if order := bytes.Compare(key[:size], p.data[:size]); order != 0 || p.length%8 == 0 {
		return order
	}
	return int(key[size]&(0xff<<(8-p.length%8))) - int(p.data[size])
}

// containsRange reports whether every key of other is in the range.
func (p prefix) containsRange(other prefix) bool {
	return p.length <= other.length && p.locateKey(other.data[:]) == 0
}

// interval is the keys from lower up to but excluding upper. A nil upper is the end of the key space.
type interval struct{ lower, upper []byte }

// toInterval returns the bounds of the range, each keySize bytes long.
func (p prefix) toInterval(keySize int) interval {
	bounds := make([]byte, 2*keySize)
	lower, upper := bounds[:keySize:keySize], bounds[keySize:]
	copy(lower, p.data[:])
	copy(upper, p.data[:])
	for index := p.length - 1; index >= 0; index-- {
		mask := byte(0x80) >> (index % 8)
		upper[index/8] ^= mask
		if upper[index/8]&mask != 0 {
			return interval{lower, upper}
		}
	}
	return interval{lower: lower}
}
