package store

import (
	"github.com/permanode-mesh/pmesh/internal/base/pipeline"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
)

const (
	// compressionBytesPerWorker is the amount of compression that is worth a goroutine.
	compressionBytesPerWorker = 128 << 10
	// maxCompressorCount bounds the encoders of a pack class, each of which takes up to 6 MB.
	maxCompressorCount = 8
)

// Payload returns the data of the record together with its encoding.
func (r Record) Payload() compression.Payload {
	return compression.Payload{Data: r.Data, IsCompressed: r.IsCompressed}
}

// Codec returns the store's encoders and decoders, for others that handle its payloads.
func (s *Store) Codec() *compression.Codec { return s.directory.codec }

// compressEntries compresses the plain content among entries, where that saves space. It follows
// deduplication, so a stored blob costs no attempt. The caller calls release once it no longer uses their data.
func (s *Store) compressEntries(entries []entry) (release func()) {
	var candidates []*entry
	var byteCount int
	for i := range entries {
		if entry := &entries[i]; entry.Kind == KindContent && !entry.IsCompressed {
			candidates, byteCount = append(candidates, entry), byteCount+len(entry.Data)
		}
	}
	_ = pipeline.ProcessInParallel(candidates, min(byteCount/compressionBytesPerWorker, maxCompressorCount), func(part []*entry) error {
		for _, entry := range part {
			if compressed := s.Codec().Compress(entry.Data); compressed != nil {
				entry.Data, entry.IsCompressed = compressed, true
			}
		}
		return nil
	})
	return func() {
		for _, entry := range candidates {
			if entry.IsCompressed {
				compression.Release(entry.Data)
			}
		}
	}
}
