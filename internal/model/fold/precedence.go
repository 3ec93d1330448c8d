package fold

import (
	"encoding/binary"
	"math"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Precedence orders the concurrent values of a register.
type Precedence struct {
	LockLevel claim.LockLevel
	Rank      claim.Rank
}

// GetLowestPrecedence returns a precedence that no head is below.
func GetLowestPrecedence() Precedence {
	return Precedence{LockLevel: claim.MinLockLevel, Rank: claim.Rank{Timestamp: math.MinInt64}}
}

// Compare orders by lock level, then by rank.
func (p Precedence) Compare(other Precedence) int {
	if p.LockLevel != other.LockLevel {
		return int(p.LockLevel - other.LockLevel)
	}
	return p.Rank.Compare(other.Rank)
}

// AppendPrecedence appends bytes whose bytewise order is the order of Compare.
func AppendPrecedence(buffer []byte, p Precedence) []byte {
	return claim.AppendRank(binary.BigEndian.AppendUint64(buffer, uint64(p.LockLevel-claim.MinLockLevel)), p.Rank)
}

// ReadPrecedence is the inverse of AppendPrecedence.
func ReadPrecedence(decoder *codec.Decoder) Precedence {
	level := claim.LockLevel(decoder.ReadUint64()) + claim.MinLockLevel
	var rank [claim.RankSize]byte
	copy(rank[:], decoder.ReadFixed(len(rank)))
	return Precedence{LockLevel: level, Rank: claim.DecodeRank(rank)}
}
