package store

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const (
	manifestMagic    = "PMESHMF"
	manifestFileName = "manifest"
	// lastSequenceVersion is the first format in which the manifest has the last sequence and isClosedByReplay.
	lastSequenceVersion = 3
	// reservedSequenceCount stands for the sequences of the packs that were removed under an earlier format.
	reservedSequenceCount = 1 << 16
)

type manifestEntry struct {
	// intactLength is the length of a prefix that was durable and had no torn write.
	intactLength int64
	// isClosed marks a pack that had a torn or failed write. Nothing is appended to it, and the bytes
	// from closedLength on are ignored.
	isClosed     bool
	closedLength int64
	// isClosedByReplay is set if a replay found no record beyond closedLength. A complete copy of the pack may have some.
	isClosedByReplay bool
}

// manifest lists the packs of the small pack class and all closed packs. It is kept beside the packs so that
// a loss of claims is detectable without the index. The blobs are recoverable without it.
type manifest struct {
	directory *packDirectory
	wasLost   bool // the file was missing or damaged at Open

	mutex sync.Mutex
	manifestContents
	isDirty bool
}

type manifestContents struct {
	// lastSequence keeps the sequence of a removed or missing pack from being used again.
	lastSequence uint32
	entries      map[packName]manifestEntry
}

func readManifest(directory *packDirectory) (*manifest, error) {
	loaded := &manifest{directory: directory}
	data, err := directory.readFile(manifestFileName)
	if err == nil {
		loaded.manifestContents, err = decodeManifest(data)
	}
	if errors.Is(err, fs.ErrNotExist) || platform.IsMediumError(err) || errors.Is(err, codec.ErrMalformed) {
		loaded.manifestContents, loaded.wasLost = manifestContents{entries: map[packName]manifestEntry{}}, true
	} else if err != nil {
		return nil, err
	}
	if !loaded.wasLost && data[len(manifestMagic)] < lastSequenceVersion {
		packs, err := directory.listPacks()
		if err != nil {
			return nil, err
		}
		for _, pack := range packs {
			loaded.lastSequence = max(loaded.lastSequence, pack.id.sequence+reservedSequenceCount)
		}
	}
	loaded.isDirty = loaded.wasLost || data[len(manifestMagic)] != formatVersion
	directory.lastSequence.Store(loaded.lastSequence)
	return loaded, nil
}

func decodeManifest(data []byte) (contents manifestContents, err error) {
	body, err := decodeEnvelope(manifestMagic, data)
	if err != nil {
		return contents, err
	}
	contents.entries = map[packName]manifestEntry{}
	decoder, hasLastSequence := codec.NewDecoder(body), data[len(manifestMagic)] >= lastSequenceVersion
	if hasLastSequence {
		contents.lastSequence = uint32(decoder.ReadBounded(math.MaxUint32))
	}
	for decoder.Len() > 0 {
		pack := readPackName(decoder)
		entry := manifestEntry{intactLength: readInteger(decoder), isClosed: decoder.ReadBool(), closedLength: readInteger(decoder)}
		entry.isClosedByReplay = hasLastSequence && decoder.ReadBool()
		contents.entries[pack] = entry
	}
	return contents, decoder.Finish()
}

func encodeManifest(contents manifestContents) []byte {
	body := appendIntegers(nil, int64(contents.lastSequence))
	for _, pack := range slices.SortedFunc(maps.Keys(contents.entries), comparePackNames) {
		entry := contents.entries[pack]
		body = appendIntegers(appendPackName(body, pack), entry.intactLength)
		body = codec.AppendBool(appendIntegers(codec.AppendBool(body, entry.isClosed), entry.closedLength), entry.isClosedByReplay)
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

// removeEntry also reserves the sequence of pack.
func (m *manifest) removeEntry(pack packName) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isListed := m.entries[pack]; isListed {
		delete(m.entries, pack)
		m.isDirty = true
	}
	m.isDirty = m.isDirty || pack.id.sequence > m.lastSequence
}

// reserveSequence makes the next save record that the sequence of pack is used.
func (m *manifest) reserveSequence(pack packName) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isDirty = m.isDirty || pack.id.sequence > m.lastSequence
}

// save makes the changes durable, if there are any. After a failure the next call writes a new file.
func (m *manifest) save() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isDirty || m.directory.isReadOnly {
		return nil
	}
	m.lastSequence = m.directory.lastSequence.Load()
	err := replaceFile(m.directory.fs, m.directory.joinPath(manifestFileName), encodeManifest(m.manifestContents))
	m.isDirty = err != nil
	return err
}
