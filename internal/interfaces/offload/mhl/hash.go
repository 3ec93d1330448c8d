// Package mhl reads media hash lists, in the ASC MHL format (XML version 2.0) and the legacy one (1.x),
// and writes the ASC MHL format. It opens no file.
package mhl

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha512"
	"encoding/hex"
	"hash"
	"maps"
	"slices"
	"strings"

	xxhash32 "github.com/OneOfOne/xxhash"
	"github.com/cespare/xxhash/v2"
	"github.com/mr-tron/base58"
	"github.com/zeebo/xxh3"
)

// Format is a hash algorithm. Its value is the name of its ASC MHL element.
type Format string

// The formats. XXH32 occurs only in legacy manifests.
const (
	C4     Format = "c4"
	MD5    Format = "md5"
	SHA1   Format = "sha1"
	XXH128 Format = "xxh128"
	XXH3   Format = "xxh3"
	XXH32  Format = "xxh32"
	XXH64  Format = "xxh64"
)

// c4DigitCount is the length of a C4 id after its prefix.
const c4DigitCount = 88

// Digests holds the hashes of one file, as C4 ids or in lowercase big-endian hexadecimal.
type Digests map[Format]string

// newHash returns nil for an unknown format.
func newHash(format Format) hash.Hash {
	switch format {
	case C4:
		return sha512.New()
	case MD5:
		return md5.New()
	case SHA1:
		return sha1.New()
	case XXH128:
		return xxh3.New128()
	case XXH3:
		return xxh3.New()
	case XXH32:
		return xxhash32.New32()
	case XXH64:
		return xxhash.New()
	}
	return nil
}

// Hasher computes several formats in one pass.
type Hasher map[Format]hash.Hash

// NewHasher returns a hasher of formats and of every format that occurs in records.
func NewHasher(records []Record, formats ...Format) Hasher {
	hasher := Hasher{}
	for _, record := range records {
		formats = slices.AppendSeq(slices.Clip(formats), maps.Keys(record.Digests))
	}
	for _, format := range formats {
		hasher[format] = newHash(format)
	}
	return hasher
}

// Write implements io.Writer and never fails.
func (h Hasher) Write(data []byte) (int, error) {
	for _, state := range h {
		state.Write(data)
	}
	return len(data), nil
}

// ComputeDigests returns the hashes of the bytes written so far.
func (h Hasher) ComputeDigests() Digests {
	digests := make(Digests, len(h))
	for format, state := range h {
		digests[format] = encodeDigest(format, state.Sum(nil))
	}
	return digests
}

func encodeDigest(format Format, digest []byte) string {
	if format == C4 {
		return encodeC4(digest)
	}
	return hex.EncodeToString(digest)
}

func encodeC4(digest []byte) string {
	digits := strings.TrimLeft(base58.Encode(digest), "1") // "1" is the digit zero.
	return "c4" + strings.Repeat("1", c4DigitCount-len(digits)) + digits
}

// ComputeC4 returns the C4 id of a manifest file.
func ComputeC4(data []byte) string {
	digest := sha512.Sum512(data)
	return encodeC4(digest[:])
}
