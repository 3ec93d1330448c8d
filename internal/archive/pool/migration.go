package pool

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// Storage format 3 had one log for each host, and its rows have epochs where generations are now.
const (
	tableFormat3Logs    = 0x73 // host key -> position, complete epoch, summary, paused projects, silence, last contact
	tableFormat3Records = 0x74
)

// convertFormat3Logs keeps the entries of each host counting until its first new snapshot has ended. Hosts upgrade one
// by one, and the first would otherwise copy everything that the others hold.
func convertFormat3Logs(index *pebble.DB, projects []catalog.Project) (err error) {
	batch := index.NewBatch()
	defer batch.Close()
	scanErr := indexrow.Scan(index, []byte{tableFormat3Logs}, func(key, value []byte) bool {
		host := placement.HostKey(binary.BigEndian.Uint64(key[1:]))
		state, log := decodeFormat3Log(value)
		err = errors.Join(err, batch.Set(encodeHostKey(host), state.encode(), nil))
		for _, project := range projects {
			if project.IsHosted {
				err = errors.Join(err, batch.Set(logKey{computeProjectKey(project.ID), host}.encode(tableLogs), log.encode(), nil))
			}
		}
		return err == nil
	})
	if err = errors.Join(err, scanErr); err != nil || batch.Empty() {
		return err
	}
	for _, project := range projects {
		if !project.IsHosted {
			err = errors.Join(err, deleteProjectRows(batch, project.ID))
		}
	}
	if err := errors.Join(err, batch.DeleteRange([]byte{tableFormat3Logs}, []byte{tableFormat3Records + 1}, nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func decodeFormat3Log(value []byte) (state hostState, log holdingLog) {
	const maxPausedCount = 64
	decoder := codec.NewDecoder(value)
	log = holdingLog{generation: readPosition(decoder).epoch, completeGeneration: decoder.ReadUvarint(), hasEntries: true}
	for _, field := range []*int64{&state.roomBytes, &state.usedBytes, &state.reservedBytes, &state.treeCount} {
		*field = decoder.ReadBounded(catalog.MaxCapacityBytes)
	}
	for range decoder.ReadBounded(maxPausedCount) {
		decoder.ReadUint64()
	}
	state.link = placement.LinkUnknown
	state.readPresence(decoder)
	return state, log
}
