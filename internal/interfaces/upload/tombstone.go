package upload

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// Beyond either bound the oldest records become tombstones, those of fully saved uploads first.
	maxRecordCount       = 200
	maxRecordedFileCount = 2 * MaxFileCount
	// maxTombstoneDirectories bounds the directories whose moves a tombstone follows.
	maxTombstoneDirectories = 16
)

// expireRecords replaces the records that exceed the bounds, except added, by tombstones. Placeholders are as small as those.
func (r *Registry) expireRecords(added *record) {
	isCandidate := func(other *record) bool { return other != added && !other.IsPlaceholder && !other.IsTombstone }
	others := r.listRecords(func(other *record) bool { return isCandidate(other) && !other.isSaved() })
	others = append(others, r.listRecords(func(other *record) bool { return isCandidate(other) && !slices.Contains(others, other) })...)
	fileCount := len(added.Files)
	for index, other := range others {
		var err error
		switch fileCount += len(other.Files); {
		case index+1 < maxRecordCount && fileCount <= maxRecordedFileCount:
		case len(other.Files) == 0:
			err = r.forgetRecords(other.ID)
		default:
			err = r.replaceRecord(other, other.buildTombstone())
		}
		if err != nil {
			r.options.Logger.Error("expire the record of an upload", "id", other.ID, "error", err)
		}
	}
}

func (r *record) buildTombstone() declaration {
	tombstone := r.declaration
	tombstone.IsTombstone, tombstone.Digest, tombstone.Files = true, r.computeContentDigest(), nil
	tombstone.Directories = map[string]blob.Ref{"": r.Directories[""]}
	for index := 0; index < len(r.Files) && len(tombstone.Directories) < maxTombstoneDirectories; index++ {
		parent := slashpath.GetParent(r.Files[index].Path)
		tombstone.Directories[parent] = r.Directories[parent]
	}
	return tombstone
}

// computeContentDigest hashes the paths and the saved refs of the original's files.
func (r *record) computeContentDigest() blob.Ref {
	var encoded []byte
	for _, file := range r.listOriginalRefs() {
		encoded = fmt.Appendf(encoded, "%q %s\n", file.path, file.ref)
	}
	return blob.ComputeRef(encoded)
}
