package compression

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A series is versions of one chunk that arrive within seconds, such as the offline edits of a document. Their payloads
// consist of several independent zstd frames, so that each version compresses only those that it changes.
// journal/version-series.md has the gain, and the cost in space that keeps other blobs in one frame.
const (
	// A version has about framesPerVersion frames, of at least minFrameSize plain bytes.
	framesPerVersion, minFrameSize = 8, 32 << 10
	// A chunk whose frames would take over maxFramedSizePercent of its stored size has matches that are too distant for them.
	maxFramedSizePercent = 120
	// maxSeriesVersionSize and maxRecentVersionCount bound the memory of the remembered frames.
	maxSeriesVersionSize, maxRecentVersionCount = windowSize, 8
)

// Version is the plain bytes of a chunk, with their verified ref.
type Version struct {
	Ref  blob.Ref
	Data []byte
}

// frame is the part of a version from offset to end.
type frame struct {
	offset, end int
	compressed  []byte
}

// CompressVersion returns the payload of a version that differs little from base, if an earlier call has named base in the
// last few seconds. Otherwise it returns nil, and the version is left to Compress. baseStoredSize is the length of the base's payload.
func (c *Codec) CompressVersion(version, base Version, baseStoredSize int) []byte {
	size, frameSize := len(version.Data), max(len(version.Data)/framesPerVersion, minFrameSize)
	if size < 4*frameSize || max(size, len(base.Data)) > maxSeriesVersionSize || !isLikelyCompressible(version.Data) {
		return nil
	}
	previous, isInSeries := c.recentVersions.getVersion(base.Ref)
	next := cachedVersion{ref: version.Ref}
	defer func() { c.recentVersions.putVersions(base, next, previous) }()
	if isInSeries && previous.frames == nil && !previous.needsOneFrame {
		if _, matchedSize := matchFrames(appendEqualFrames(nil, 0, len(base.Data), frameSize), base.Data, version.Data, 0); matchedSize < size/2 {
			return nil
		}
		previous.frames = c.appendCompressedFrames(nil, base.Data, 0, len(base.Data), frameSize)
		if len(encodePayload(previous.frames))*100 > baseStoredSize*maxFramedSizePercent {
			previous.frames, previous.needsOneFrame = nil, true
		}
	}
	matches, matchedSize := matchFrames(previous.frames, base.Data, version.Data, frameSize/2)
	if next.needsOneFrame = previous.needsOneFrame; matchedSize < size/2 {
		return nil
	}
	cursor := 0
	for _, shared := range matches {
		next.frames, cursor = append(c.appendCompressedFrames(next.frames, version.Data, cursor, shared.offset, frameSize), shared), shared.end
	}
	next.frames = c.appendCompressedFrames(next.frames, version.Data, cursor, size, frameSize)
	if payload := encodePayload(next.frames); hasEnoughSaving(len(payload), size) {
		return payload
	}
	return nil
}

// GetLastBase returns the base of the last CompressVersion, or the zero version. Nobody may change its bytes.
func (c *Codec) GetLastBase() Version {
	c.recentVersions.mutex.Lock()
	defer c.recentVersions.mutex.Unlock()
	return c.recentVersions.lastBase
}

func encodePayload(frames []frame) []byte {
	parts := [][]byte{binary.BigEndian.AppendUint32(nil, uint32(frames[len(frames)-1].end))}
	for _, part := range frames {
		parts = append(parts, part.compressed)
	}
	return slices.Concat(parts...)
}

// appendCompressedFrames is appendEqualFrames with the compressed bytes.
func (c *Codec) appendCompressedFrames(frames []frame, plain []byte, offset, end, frameSize int) []frame {
	for _, part := range appendEqualFrames(nil, offset, end, frameSize) {
		part.compressed = c.appendFrame(nil, plain[part.offset:part.end])
		frames = append(frames, part)
	}
	return frames
}

// appendEqualFrames divides the bytes from offset to end into frames of about frameSize.
func appendEqualFrames(frames []frame, offset, end, frameSize int) []frame {
	for remainingCount := max(1, (end-offset+frameSize/2)/frameSize); offset < end; remainingCount-- {
		frames = append(frames, frame{offset: offset, end: offset + (end-offset)/remainingCount})
		offset = frames[len(frames)-1].end
	}
	return frames
}

// matchFrames returns the frames that plain has at the same distance from its start or its end, with their offsets there. It skips those
// below minSize, which would otherwise accumulate in a file that grows.
func matchFrames(baseFrames []frame, base, plain []byte, minSize int) (matches []frame, matchedSize int) {
	cursor := 0
	for _, candidate := range baseFrames {
		expected := base[candidate.offset:candidate.end]
		for _, offset := range []int{candidate.offset, candidate.offset + len(plain) - len(base)} {
			if len(expected) >= minSize && offset >= cursor && offset <= len(plain) && bytes.HasPrefix(plain[offset:], expected) {
				matchedSize, cursor = matchedSize+len(expected), offset+len(expected)
				matches = append(matches, frame{offset: offset, end: cursor, compressed: candidate.compressed})
				break
			}
		}
	}
	return matches, matchedSize
}

// versionCache remembers the last versions of CompressVersion until it has been unused for idleTimeout.
type versionCache struct {
	mutex sync.Mutex
	// versions has the most recently used one last.
	versions []cachedVersion
	lastBase Version
	timer    *time.Timer
}

type cachedVersion struct {
	ref blob.Ref
	// frames is immutable, and nil for a version that has not been divided.
	frames        []frame
	needsOneFrame bool
}

func (v *versionCache) getVersion(ref blob.Ref) (_ cachedVersion, isFound bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, cached := range v.versions {
		if cached.ref == ref {
			return cached, true
		}
	}
	return cachedVersion{ref: ref}, false
}

func (v *versionCache) putVersions(base Version, used ...cachedVersion) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.lastBase = base
	for _, next := range used {
		v.versions = append(slices.DeleteFunc(v.versions, func(cached cachedVersion) bool { return cached.ref == next.ref }), next)
	}
	v.versions = slices.Delete(v.versions, 0, max(0, len(v.versions)-maxRecentVersionCount))
	if v.timer == nil {
		v.timer = time.AfterFunc(idleTimeout, v.clear)
	}
	v.timer.Reset(idleTimeout)
}

func (v *versionCache) clear() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.versions, v.lastBase = nil, Version{}
}
