package fold

import (
	"encoding/binary"
	"hash/crc32"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The tables. Each comment gives the key after the project prefix, then the value.
const (
	tableProjects           byte = 0x30 + iota // (empty): number of search rows
	tableNodes                                 // permanode: node
	tableMetadata                              // permanode, key: tag or attribute register
	tableRecords                               // permanode, key, claim: operation record
	tableOverflow                              // permanode, key, inverted precedence and claim: head without its claim
	tableChildren                              // parent, name, NUL, permanode if secondary: child
	tableDeletedChildren                       // parent, name, NUL, permanode: child
	tableMetadataIndex                         // key, value checksum, permanode: (empty)
	tableConflictCandidates                    // permanode: (empty)
	tableSearchRows                            // block number: search rows
	tableSearchRefs                            // block number: permanodes of those rows
	tableSearchTail                            // first row's offset in the open block: rows, permanodes
	tableSearchSummaries                       // block number: summary of its rows
	tableAncestry                              // permanode, key, claim: a long ancestry; parent, keyFormerChild, permanode: (empty)
	tableAuthors                               // author, write time, claim: (empty)
	tablePurges                                // see purge.go
	tableLocks                                 // permanode: lock register
	tableLockedNodes                           // permanode, while its lock register has a head: (empty)
)

// startKey returns the project's prefix in table. It reuses one buffer, so the key that is built on
// the result is valid only until the next key is started.
func (r *reader) startKey(table byte) []byte {
	return r.project.AppendIndexPrefix(r.keyBuffer[:0], table)
}

func (r *reader) buildNodeKey(table byte, permanode blob.Ref) []byte {
	return append(r.startKey(table), permanode[:]...)
}

func (r *reader) buildNumberKey(table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(r.startKey(table), number)
}

func (r *reader) buildMetadataKey(id registerID) []byte {
	return append(r.buildNodeKey(tableMetadata, id.permanode), id.key...)
}

func (r *reader) buildRegisterPrefix(table byte, id registerID) []byte {
	return codec.AppendBytes(r.buildNodeKey(table, id.permanode), id.key)
}

func (r *reader) buildRecordKey(id registerID, claimRef blob.Ref) []byte {
	return append(r.buildRegisterPrefix(tableRecords, id), claimRef[:]...)
}

func (r *reader) buildAncestryKey(id registerID, claimRef blob.Ref) []byte {
	return append(r.buildRegisterPrefix(tableAncestry, id), claimRef[:]...)
}

func (r *reader) buildAuthorPrefix(author claim.DeviceID) []byte {
	return append(r.startKey(tableAuthors), author[:authorKeySize]...)
}

// buildMetadataIndexPrefix returns the prefix of the permanodes whose register key has the given
// primary value, or any value if that is nil.
func (r *reader) buildMetadataIndexPrefix(key claim.Key, value []byte) []byte {
	prefix := codec.AppendBytes(r.startKey(tableMetadataIndex), key)
	if value == nil || strings.HasPrefix(string(key), string(claim.KeyPrefixTag)) {
		return prefix
	}
	return binary.BigEndian.AppendUint32(prefix, crc32.ChecksumIEEE(value))
}

// buildChildPrefix ends in NUL, which no name contains, so rows are ordered by name.
func (r *reader) buildChildPrefix(table byte, location claim.Location) []byte {
	return append(append(r.buildNodeKey(table, location.Parent), location.Name...), 0)
}
