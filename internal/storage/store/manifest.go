package store

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const (
	manifestMagic    = "PMESHMF"
	manifestFileName = "manifest"
)

type manifestEntry struct {
	// intactLength is the length of a prefix that was durable and had no torn write.
	intactLength int64
	// isClosed marks a pack that had a torn or failed write. Nothing is appended to it, and the bytes
	// from closedLength on are ignored.
	isClosed     bool
	closedLength int64
}

// manifest lists the packs of the small pack class and all closed packs. It is kept beside the packs so that
// a loss of claims is detectable without the index. The blobs are recoverable without it.
type manifest struct {
	directory *packDirectory
	wasLost   bool // the file was missing or damaged at Open

	mutex   sync.Mutex
	entries map[packName]manifestEntry
	isDirty bool
}

func readManifest(directory *packDirectory) (*manifest, error) {
	lost := &manifest{directory: directory, entries: map[packName]manifestEntry{}, wasLost: true, isDirty: true}
	var data []byte
	err := retryAfterMediumError(func() error {
		file, err := directory.fs.Open(directory.joinPath(manifestFileName))
		if err != nil {
			return err
		}
		defer file.Close()
		data, err = io.ReadAll(file)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || platform.IsMediumError(err) {
		return lost, nil
	} else if err != nil {
		return nil, err
	}
	entries, err := decodeManifest(data)
	if errors.Is(err, codec.ErrMalformed) {
		return lost, nil
	} else if err != nil {
		return nil, err
	}
	return &manifest{directory: directory, entries: entries, isDirty: data[len(manifestMagic)] != formatVersion}, nil
}

func decodeManifest(data []byte) (map[packName]manifestEntry, error) {
	body, err := decodeEnvelope(manifestMagic, data)
	if err != nil {
		return nil, err
	}
	entries := map[packName]manifestEntry{}
	decoder := codec.NewDecoder(body)
	for decoder.Len() > 0 {
		pack := readPackName(decoder)
		entries[pack] = manifestEntry{intactLength: readInteger(decoder), isClosed: decoder.ReadBool(), closedLength: readInteger(decoder)}
	}
	return entries, decoder.Finish()
}

func encodeManifest(entries map[packName]manifestEntry) []byte {
	var body []byte
	for _, pack := range slices.SortedFunc(maps.Keys(entries), comparePackNames) {
		entry := entries[pack]
		body = appendIntegers(appendPackName(body, pack), entry.intactLength)
		body = appendIntegers(codec.AppendBool(body, entry.isClosed), entry.closedLength)
	}
	return encodeEnvelope(manifestMagic, body)
}

func (m *manifest) getEntry(pack packName) manifestEntry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.entries[pack]
}

// wasCompacted reports whether the manifest lists a later pack but not this one of the small pack class.
func (m *manifest) wasCompacted(pack packName) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, isListed := m.entries[pack]
	for other := range m.entries {
		if comparePackNames(other, pack) > 0 {
			return !isListed
		}
	}
	return false
}

// setEntry ignores a bulk pack that is not closed, so the manifest does not grow with bulk content.
func (m *manifest) setEntry(pack packName, entry manifestEntry) {
	if pack.packClass == PackClassBulk && !entry.isClosed {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if previous, isListed := m.entries[pack]; !isListed || previous != entry {
		m.entries[pack], m.isDirty = entry, true
	}
}

func (m *manifest) removeEntry(pack packName) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isListed := m.entries[pack]; isListed {
		delete(m.entries, pack)
		m.isDirty = true
	}
}

// save makes the changes durable, if there are any. After a failure the next call writes a new file.
func (m *manifest) save() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isDirty || m.directory.isReadOnly {
		return nil
	}
	err := replaceFile(m.directory.fs, m.directory.joinPath(manifestFileName), encodeManifest(m.entries))
	m.isDirty = err != nil
	return err
}
