package fetch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/delta"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxDeltaBlobCount bounds the new and the replaced blobs of a section.
	maxDeltaBlobCount = 1024
	// maxConcurrentDeltaCount bounds the encodings, the urgent decodings and the others, each of which may hold
	// several times delta.MaxInputSize.
	maxConcurrentDeltaCount = 2
	// minDeltaLimit is the length up to which a delta is used however little it saves.
	minDeltaLimit = 16 << 10
	// A tree delta has one section for nodes and one for chunks.
	nodeSection, chunkSection, sectionCount = 0, 1, 2
)

var (
	// deltaMarker starts a body that holds a tree delta as its second item. It is an empty blob, which no tree
	// has. By itself it says that the source has the root blob but no body that is short enough.
	deltaMarker = make([]byte, blobHeaderSize)

	errNoDelta = errors.New("the tree is not available as a delta")
)

// IsDelta reports whether the body of a tree is a delta rather than blobs.
func IsDelta(body []byte) bool { return bytes.HasPrefix(body, deltaMarker) }

// deltaState bounds and shares the work on deltas.
type deltaState struct {
	encodeSemaphore, decodeSemaphore, urgentDecodeSemaphore chan struct{}

	cache deltaCache
}

func newDeltaState() *deltaState {
	newSemaphore := func() chan struct{} { return make(chan struct{}, maxConcurrentDeltaCount) }
	return &deltaState{encodeSemaphore: newSemaphore(), decodeSemaphore: newSemaphore(), urgentDecodeSemaphore: newSemaphore()}
}

// acquireDecoder waits for the turn to decode a delta. release may be called repeatedly.
func (d *deltaState) acquireDecoder(isUrgent bool) (release func()) {
	semaphore := d.decodeSemaphore
	if isUrgent {
		semaphore = d.urgentDecodeSemaphore
	}
	semaphore <- struct{}{}
	return sync.OnceFunc(func() { <-semaphore })
}

// getDelta returns a body with the blobs that a tree has beyond base, or nil. All requesters share one encoding.
func (b *blobStore) getDelta(key treeKey, base tree.Root) []byte {
	return b.deltas.cache.getBody(deltaKey{key, base.Ref}, func() ([]byte, error) { return b.encodeTreeDelta(key, base) })
}

// treeDifference holds, for each section and in file order, the blobs that only one of two trees has.
type treeDifference struct{ added, replaced [sectionCount][]tree.Root }

// compareTrees descends only into the subtrees that differ, so its cost follows the change and not the file's size.
func (b *blobStore) compareTrees(key treeKey, base tree.Root) (difference treeDifference, err error) {
	root := key.root
	levels, results := [2][]tree.Root{{root}, {base}}, [2]*[sectionCount][]tree.Root{&difference.added, &difference.replaced}
	for depth := int(max(root.Depth, base.Depth)); depth >= 0; depth-- {
		levels = [2][]tree.Root{subtractRoots(levels[0], levels[1]), subtractRoots(levels[1], levels[0])}
		section := chunkSection
		if depth > 0 {
			section = nodeSection
		}
		for side, level := range levels {
			if len(level) == 0 || int(level[0].Depth) < depth {
				continue
			}
			if results[side][section] = append(results[side][section], level...); len(results[side][section]) > maxDeltaBlobCount {
				return difference, delta.ErrTooLarge
			}
			if depth == 0 && sumSizes(level) > delta.MaxInputSize {
				return difference, delta.ErrTooLarge
			} else if depth == 0 {
				continue
			}
			if levels[side], err = b.readChildren(key.project, level); err != nil {
				return difference, err
			}
		}
	}
	// A node of a bundle's tree can also be one of its leaves, and a body has each blob once.
	nodeRefs := tree.ListRefs(difference.added[nodeSection])
	difference.added[chunkSection] = slices.DeleteFunc(difference.added[chunkSection], func(leaf tree.Root) bool { return slices.Contains(nodeRefs, leaf.Ref) })
	return difference, nil
}

func subtractRoots(roots, others []tree.Root) []tree.Root {
	isOther := make(map[tree.Root]bool, len(others))
	for _, other := range others {
		isOther[other] = true
	}
	return slices.DeleteFunc(slices.Clone(roots), func(root tree.Root) bool { return isOther[root] })
}

// encodeTreeDelta returns delta.ErrTooLarge if the delta would exceed maxWholeTreeSize, or would save too little to be worth
// its dependence on the base.
func (b *blobStore) encodeTreeDelta(key treeKey, base tree.Root) ([]byte, error) {
	b.deltas.encodeSemaphore <- struct{}{}
	defer func() { <-b.deltas.encodeSemaphore }()
	difference, err := b.compareTrees(key, base)
	if err != nil {
		return nil, err
	}
	var item []byte
	maxChunkDeltaSize := int(min(max(sumSizes(difference.added[chunkSection])*3/4, minDeltaLimit), maxWholeTreeSize))
	for index, maxSize := range [sectionCount]int{nodeSection: maxWholeTreeSize, chunkSection: maxChunkDeltaSize} {
		section := deltaSection{baseRefs: tree.ListRefs(difference.replaced[index])}
		baseData, _, err := b.concatenateBlobs(key.project, section.baseRefs)
		if err != nil {
			return nil, err
		}
		var targetData []byte
		if targetData, section.sizes, err = b.concatenateBlobs(key.project, tree.ListRefs(difference.added[index])); err != nil {
			return nil, err
		}
		if section.encoded, err = delta.Encode(baseData, targetData, maxSize); err != nil {
			return nil, err
		}
		item = section.appendTo(item)
	}
	if len(item) > maxWholeTreeSize {
		return nil, delta.ErrTooLarge
	}
	return append(binary.BigEndian.AppendUint32(slices.Clone(deltaMarker), uint32(len(item))), item...), nil
}

// concatenateBlobs reads stored blobs of at most delta.MaxInputSize bytes in all.
func (b *blobStore) concatenateBlobs(project claim.ProjectID, refs []blob.Ref) (data []byte, sizes []int, err error) {
	if last := b.store.Codec().GetLastBase(); len(refs) == 1 && refs[0] == last.Ref {
		if _, isStored, _ := b.selectStore(project).Stat(last.Ref); isStored { // The read below reports an error.
			return last.Data, []int{len(last.Data)}, nil
		}
	}
	parts, totalSize := make([][]byte, len(refs)), 0
	for index, ref := range refs {
		if parts[index], err = b.selectStore(project).Read(ref); err != nil {
			return nil, nil, err
		}
		if sizes, totalSize = append(sizes, len(parts[index])), totalSize+len(parts[index]); totalSize > delta.MaxInputSize {
			return nil, nil, delta.ErrTooLarge
		}
	}
	if len(parts) == 1 {
		return parts[0], sizes, nil
	}
	return slices.Concat(parts...), sizes, nil
}

// deltaSection is a delta from the concatenated blobs baseRefs to new blobs of the given sizes.
type deltaSection struct {
	baseRefs []blob.Ref
	sizes    []int
	encoded  []byte
}

func (s deltaSection) appendTo(item []byte) []byte {
	item = binary.AppendUvarint(item, uint64(len(s.baseRefs)))
	for _, ref := range s.baseRefs {
		item = append(item, ref[:]...)
	}
	item = binary.AppendUvarint(item, uint64(len(s.sizes)))
	for _, size := range s.sizes {
		item = binary.AppendUvarint(item, uint64(size))
	}
	return codec.AppendBytes(item, s.encoded)
}

// readDeltaSection accepts new blobs of at most maxSize bytes in all.
func readDeltaSection(decoder *codec.Decoder, maxSize int64) deltaSection {
	section := deltaSection{baseRefs: make([]blob.Ref, decoder.ReadBounded(maxDeltaBlobCount))}
	for index := range section.baseRefs {
		section.baseRefs[index] = decoder.ReadRef()
	}
	section.sizes = make([]int, decoder.ReadBounded(maxDeltaBlobCount))
	for index := range section.sizes {
		size := decoder.ReadBounded(maxSize)
		section.sizes[index], maxSize = int(size), maxSize-size
	}
	section.encoded = decoder.ReadBytes()
	return section
}

// decodeTreeDelta returns the verified records of each section of a body for which IsDelta holds. The error is
// errNoDelta if body has no delta or a blob of its base is absent, and otherwise errUnrequestedBytes.
func (b *blobStore) decodeTreeDelta(key treeKey, body []byte) (records []store.Record, err error) {
	items, err := readBodyBlobs(body)
	if err == nil && len(items) == 1 {
		return nil, errNoDelta
	} else if err != nil || len(items) != 2 || items[1].IsCompressed || len(items[1].Data) > maxWholeTreeSize {
		return nil, errUnrequestedBytes
	}
	decoder := codec.NewDecoder(items[1].Data)
	sections := []deltaSection{readDeltaSection(decoder, maxDeltaBlobCount*maxNodeSize), readDeltaSection(decoder, min(key.root.Size, delta.MaxInputSize))}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnrequestedBytes, err)
	}
	var received []compression.Payload
	var baseData []byte // That of the chunks is the last.
	for _, section := range sections {
		if baseData, _, err = b.concatenateBlobs(key.project, section.baseRefs); err != nil {
			return nil, fmt.Errorf("%w: %w", errNoDelta, err)
		}
		targetSize := 0
		for _, size := range section.sizes {
			targetSize += size
		}
		target, err := delta.Decode(baseData, section.encoded, targetSize)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errUnrequestedBytes, err)
		}
		for _, size := range section.sizes {
			received, target = append(received, compression.Payload{Data: target[:size:size]}), target[size:]
		}
	}
	records, isWhole, err := b.verifyTreeBlobs(key.root, received, 2*delta.MaxInputSize)
	if err != nil || len(records) == 0 {
		return nil, cmp.Or(err, errUnrequestedBytes)
	}
	chunks := sections[chunkSection]
	if len(chunks.baseRefs) != 1 || len(chunks.sizes) != 1 {
		return records, nil
	}
	if isWhole && key.root.Depth == 0 && len(body) <= MaxInlineSize && len(sections[nodeSection].baseRefs) == 0 {
		b.deltas.cache.putBody(deltaKey{key, chunks.baseRefs[0]}, slices.Clone(body)) // The neighbors are about to ask for it.
	}
	b.compressVersion(key.project, &records[len(records)-1], compression.Version{Ref: chunks.baseRefs[0], Data: baseData})
	return records, nil
}

// compressVersion spares the store most of the compression of a chunk that is one of a series of similar versions.
func (b *blobStore) compressVersion(project claim.ProjectID, record *store.Record, base compression.Version) {
	located, err := b.selectStore(project).LocateBlobs([]blob.Ref{base.Ref})
	if err != nil {
		return // The write reports it.
	}
	version := compression.Version{Ref: record.Ref, Data: record.Data}
	if payload := b.store.Codec().CompressVersion(version, base, int(located[0].StoredSize())); payload != nil {
		record.Data, record.IsCompressed = payload, true
	}
}
