package store

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	acceptedDamageMagic    = "PMESHAD"
	acceptedDamageFileName = "accepted-damage"
)

// acceptedDamage holds, by the salt of a small pack, the damaged bytes whose claims were accepted as lost. Those stay
// in the pack, so an index rebuild would otherwise report them again.
type acceptedDamage map[uint64][]byteRange

// readAcceptedDamage returns nil for an absent or damaged file, which only makes a rebuild report more.
func readAcceptedDamage(directory *packDirectory) acceptedDamage {
	data, err := directory.readFile(acceptedDamageFileName)
	if err == nil {
		data, err = decodeEnvelope(acceptedDamageMagic, data)
	}
	damage, decoder := acceptedDamage{}, codec.NewDecoder(data)
	for ; decoder.Len() > 0 && err == nil; err = decoder.Err() {
		salt := decoder.ReadUint64()
		damage[salt] = append(damage[salt], readByteRange(decoder))
	}
	if err != nil {
		return nil
	}
	return damage
}

// saveAcceptedDamage does nothing while a loss is open.
func (s *Store) saveAcceptedDamage() error {
	damage := acceptedDamage{}
	for _, row := range s.locations.listPacks() {
		if row.name.packClass == PackClassSmall && row.quarantinedCount+int64(len(row.skippedRanges)) > 0 {
			ranges, err := s.listUnindexedDamage(row)
			if err != nil {
				s.logger.Warn("cannot list the accepted damage of a pack", "pack", row.name, "error", err)
				continue
			}
			damage[row.name.salt] = ranges
		}
	}
	if len(damage) == 0 || s.lost.hasLosses() {
		return nil
	}
	var body []byte
	for salt, ranges := range damage {
		for _, damaged := range ranges {
			body = appendIntegers(binary.BigEndian.AppendUint64(body, salt), damaged.start, damaged.end)
		}
	}
	return replaceFile(s.directory.fs, s.directory.joinPath(acceptedDamageFileName), encodeEnvelope(acceptedDamageMagic, body))
}

// listUnindexedDamage omits the damage to indexed blobs, which nothing has reported yet.
func (s *Store) listUnindexedDamage(row packRow) (ranges []byteRange, err error) {
	reader := &salvageReader{file: packReader{s.mediumHandles, row.name}}
	defer s.mediumHandles.closePack(row.name)
	window := &packWindow{codec: s.Codec(), file: reader, salt: row.name.salt, end: row.cursor, readAheadSize: mediumReadAheadSize}
	err = window.scanSpans(packHeaderSize, func(current *span) error {
		if !current.isIntact() && (current.isGap || current.header.kind == KindClaim) {
			ranges = append(ranges, byteRange{current.start, current.end})
		}
		return nil
	})
	if len(ranges) == 0 || err != nil {
		return nil, err
	}
	err = s.locations.scanLocations(context.Background(), func(_ blob.Ref, stored location) error {
		if stored.pack == row.name.id {
			ranges = slices.DeleteFunc(ranges, func(damaged byteRange) bool { return damaged.start < stored.getEnd() && stored.offset < damaged.end })
		}
		return nil
	})
	return ranges, err
}
