package namespace

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

// Ranking is the order of the matches of a search. Directories precede files, except that apitype.SortRelevance first
// counts the query's words in the name. Its preference for directories, short names and recent files breaks ties, and is
// approximate among over maxSortedCount matches.
type Ranking struct {
	Sort apitype.SortField
	// IsDescending does not apply to apitype.SortRelevance.
	IsDescending bool
}

// newKeyEncoder returns an encoder that does not accept the rows of the last rank, which have none of words in their name.
func (r Ranking) newKeyEncoder(words [][]byte) fold.SearchKeyEncoder {
	if r.Sort == apitype.SortRelevance {
		return func(key []byte, row *fold.SearchRow) ([]byte, bool) { return appendRelevanceKey(key, row, words) }
	}
	return func(key []byte, row *fold.SearchRow) ([]byte, bool) {
		key = appendGroup(key, row)
		start := len(key)
		switch {
		case r.Sort == apitype.SortName:
			key = appendNameKey(key, row.LowerName)
		case !row.IsFile:
		case r.Sort == apitype.SortSize:
			key = appendSigned(key, row.Size)
		default:
			key = appendSigned(key, row.ModTime)
		}
		for index := start; r.IsDescending && index < len(key); index++ {
			key[index] = ^key[index]
		}
		return key, true
	}
}

// isTie reports whether two keys of a ranking by relevance count equally many words.
func (r Ranking) isTie(a, b []byte) bool {
	const countSize = 2
	return r.Sort == apitype.SortRelevance && bytes.HasPrefix(a, b[:countSize])
}

func appendRelevanceKey(key []byte, row *fold.SearchRow, words [][]byte) (_ []byte, isAccepted bool) {
	missingCount := 0
	for _, word := range words {
		if !bytes.Contains(row.LowerName, word) {
			missingCount++
		}
	}
	if key = binary.BigEndian.AppendUint16(key, uint16(missingCount)); missingCount > 0 && missingCount == len(words) {
		return key, false
	}
	if key = appendGroup(key, row); len(words) > 0 {
		key = binary.BigEndian.AppendUint16(key, uint16(min(len(row.LowerName), math.MaxUint16)))
	}
	if row.IsFile {
		key = appendSigned(key, ^row.ModTime)
	}
	return key, true
}

func appendGroup(key []byte, row *fold.SearchRow) []byte {
	if row.IsFile && !row.IsBundle {
		return append(key, 1)
	}
	return append(key, 0)
}

func appendSigned(key []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(value)^1<<63)
}

// appendNameKey writes each number as its length and its significant digits, so that "take 9" precedes "take 10".
func appendNameKey(key, name []byte) []byte {
	isDigit := func(index int) bool { return index < len(name) && name[index]-'0' <= 9 }
	for index := 0; index < len(name); {
		if !isDigit(index) {
			key, index = append(key, name[index]), index+1
			continue
		}
		for isDigit(index) && name[index] == '0' {
			index++
		}
		start := index
		for isDigit(index) {
			index++
		}
		key = append(append(key, '0', byte(min(index-start, math.MaxUint8))), name[start:index]...)
	}
	return append(key, 0)
}
