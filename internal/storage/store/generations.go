package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// generationSpacing separates the packs that share a sequence, so that their compactions never change their order.
const generationSpacing = 1 << 20

// replacedPack is the row of tableReplacedPack: the pack that the last compaction has freed.
type replacedPack struct {
	name packName
	size int64
}

func (t *locationTable) readReplacedPack() (replaced replacedPack, err error) {
	if t.index == nil {
		return replaced, nil
	}
	err = t.scanRows(context.Background(), tableReplacedPack, func(_, value []byte) error {
		decoder := codec.NewDecoder(value)
		replaced = replacedPack{readPackName(decoder), readInteger(decoder)}
		return decoder.Finish()
	})
	return replaced, err
}

// selectPacks handles the sequences that have several packs, as after an interrupted compaction or a restore over
// the directory. It leaves to resumeWriting the removal of a pack that the index records as replaced, or that has no
// record of its own. It returns the others in order, after giving those of one sequence distant generations.
func (s *Store) selectPacks(packs []packName) (selected []packName) {
	replaced, _ := s.locations.readReplacedPack() // Without the row the pack is kept.
	for len(packs) > 0 {
		count := 1
		for count < len(packs) && packs[count].id.sequence == packs[0].id.sequence {
			count++
		}
		kept, existing := packs[:count], packs[:count]
		if packs = packs[count:]; count > 1 {
			kept = s.omitSuperseded(kept, replaced)
		}
		for i := 1; i < len(kept); i++ {
			if previous := kept[i-1].id.generation; kept[i].id.generation < previous+generationSpacing/2 {
				kept[i] = s.changeGeneration(kept[i], previous+generationSpacing, existing)
			}
		}
		selected = append(selected, kept...)
	}
	return selected
}

// omitSuperseded returns those of the packs of one sequence that are needed, in order.
func (s *Store) omitSuperseded(packs []packName, replaced replacedPack) (kept []packName) {
	matchesIndex := true
	for _, row := range s.locations.packs {
		if row.name.id.sequence == packs[0].id.sequence {
			if slices.Contains(packs, row.name) {
				kept = append(kept, row.name)
			}
			matchesIndex = matchesIndex && slices.Contains(packs, row.name) && s.hasIndexedRecords(row)
		}
	}
	for _, pack := range packs {
		switch {
		case slices.Contains(kept, pack):
		case matchesIndex && replaced == replacedPack{pack, s.recovery.sizes[pack]}, len(kept) > 0 && s.isRedundant(pack, kept):
			s.recovery.superseded = append(s.recovery.superseded, pack)
			s.manifest.removeEntry(pack)
		default:
			kept = append(kept, pack)
		}
	}
	slices.SortStableFunc(kept, comparePackNames)
	return kept
}

// isRedundant reports whether all of pack is readable, and others have each of its intact records.
func (s *Store) isRedundant(pack packName, others []packName) bool {
	type recordKey struct {
		key  blobKey
		kind Kind
	}
	counts := map[recordKey]int{} // Equal decisions are distinct records.
	countRecords := func(scanned packName, increment int) error {
		return s.openReplayWindow(scanned, s.getReplayEnd(scanned)).scanSpans(packHeaderSize, func(current *span) error {
			if !current.header.isLayout() && current.isIntact() {
				counts[recordKey{current.header.getKey(), current.header.kind}] += increment
			}
			return nil
		})
	}
	err := cmp.Or(s.recovery.statErrors[pack], countRecords(pack, 1))
	for _, other := range others {
		err = errors.Join(err, countRecords(other, -1))
	}
	for _, count := range counts {
		if count > 0 {
			return false
		}
	}
	return err == nil && len(s.getSalvageReader(pack).badSectors) == 0
}

// changeGeneration renames pack. The record checksums do not depend on the generation. It avoids the names in existing,
// which may include another copy of pack that an earlier start has renamed.
func (s *Store) changeGeneration(pack packName, generation uint32, existing []packName) packName {
	renamed := pack
	renamed.id.generation = generation
	for slices.Contains(existing, renamed) {
		renamed.id.generation++
	}
	s.recovery.newNames[pack] = renamed
	s.logger.Warn("keeping several packs of one sequence", "pack", pack, "new_name", renamed)
	s.closeHandles(pack)
	s.disks.assignPack(renamed, s.disks.findAdded(pack))
	s.getDirectory(pack).renamePack(pack, renamed)
	return renamed
}

// readKnownSequence returns the value of tableKnownSequence, or 0.
func (t *locationTable) readKnownSequence() (uint32, error) {
	value, isPresent, err := indexrow.Read(t.index.db, []byte{tableKnownSequence})
	if !isPresent {
		return 0, err
	}
	return uint32(readInteger(codec.NewDecoder(value))), nil
}

func (t *locationTable) raiseKnownSequence(writer pebble.Writer, sequence uint32) error {
	known, err := t.readKnownSequence()
	if err != nil || sequence <= known {
		return err
	}
	return writer.Set([]byte{tableKnownSequence}, appendIntegers(nil, int64(sequence)), pebble.NoSync)
}

// hasReturnedBulkPack reports whether an unindexed bulk pack with records is too old for a crash to explain it. It may
// have blobs that the owners' tables record as erased.
func (s *Store) hasReturnedBulkPack(packs []packName) bool {
	sequence, err := s.locations.readKnownSequence()
	return err != nil || slices.ContainsFunc(packs, func(pack packName) bool {
		_, isIndexed := s.locations.getPack(pack.id)
		return !isIndexed && pack.packClass == PackClassBulk && pack.id.sequence <= sequence && s.getReplayEnd(pack) > packHeaderSize
	})
}
