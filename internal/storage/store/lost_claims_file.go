package store

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	lostClaimsMagic    = "PMESHLC"
	lostClaimsFileName = "lost-claims"
)

func newLostClaims(directory *packDirectory) *lostClaims {
	return &lostClaims{directory: directory, scopes: map[blob.Ref]ClaimScope{}, counts: map[ClaimScope]int{}, ranges: map[uint64]byteRange{}}
}

// readLostClaims takes a damaged file for a loss of unknown claims.
func readLostClaims(directory *packDirectory) (*lostClaims, error) {
	lost := newLostClaims(directory)
	data, err := directory.readFile(lostClaimsFileName)
	if err == nil {
		err = lost.decode(data)
	}
	if errors.Is(err, codec.ErrMalformed) || platform.IsMediumError(err) {
		lost = newLostClaims(directory)
		lost.addClaim(blob.Ref{}, true) // No claim has this ref, so only an acceptance ends the loss.
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return lost, nil
}

func (l *lostClaims) encodeLocked() []byte {
	body := codec.AppendBool(nil, l.hasIndexedEffects)
	for _, scopes := range [][]ClaimScope{l.accepted, l.rebuildScopes} {
		body = appendIntegers(body, int64(len(scopes)))
		for _, scope := range scopes {
			body = append(body, scope[:]...)
		}
	}
	body = appendIntegers(body, int64(len(l.ranges)))
	for salt, lost := range l.ranges {
		body = appendIntegers(binary.BigEndian.AppendUint64(body, salt), lost.start, lost.end)
	}
	for ref, scope := range l.scopes {
		body = append(append(body, ref[:]...), scope[:]...)
	}
	return encodeEnvelope(lostClaimsMagic, body)
}

func (l *lostClaims) decode(data []byte) error {
	body, err := decodeEnvelope(lostClaimsMagic, data)
	if err != nil {
		return err
	}
	decoder := codec.NewDecoder(body)
	l.hasIndexedEffects = decoder.ReadBool()
	for _, scopes := range []*[]ClaimScope{&l.accepted, &l.rebuildScopes} {
		for range decoder.ReadBounded(int64(len(body))) {
			*scopes = append(*scopes, ClaimScope(decoder.ReadRef()))
		}
	}
	for range decoder.ReadBounded(int64(len(body))) {
		salt := decoder.ReadUint64()
		l.ranges[salt] = readByteRange(decoder)
	}
	for decoder.Len() > 0 {
		l.setScopeLocked(decoder.ReadRef(), ClaimScope(decoder.ReadRef()))
	}
	l.isDirty = false
	return decoder.Finish()
}
