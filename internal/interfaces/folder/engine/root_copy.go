package engine

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// comparedPrefixSize is the number of bytes by which a file with a new mtime is recognized.
const comparedPrefixSize = 256 << 10

// isCopyOfFolder reports whether the root has at least half of a sample from all recorded leaves. Names and sizes
// do not suffice for that, because cameras reuse both.
func (e *Engine) isCopyOfFolder() bool {
	sample, foundCount := e.sampleLeaves(), 0
	for _, record := range sample {
		if e.inspectRecordedDirectory(record.Parent, func(parent localfs.Directory) bool { return e.hasRecordedLeaf(parent, record) }) {
			foundCount++
		}
	}
	return foundCount > 0 && 2*foundCount >= len(sample)
}

// sampleLeaves returns up to twice sampleSize evenly spaced records of leaves that are not empty.
func (e *Engine) sampleLeaves() (sample []*state.Record) {
	index, stride := 0, 1
	for record := range e.state.ScanRecords {
		if record.StatSignature.IsDirectory() || record.IsIgnored || record.StatSignature.Size == 0 {
			continue
		}
		if index%stride == 0 {
			sample = append(sample, record)
		}
		if index++; len(sample) == 2*sampleSize {
			for keptIndex := range sampleSize {
				sample[keptIndex] = sample[2*keptIndex]
			}
			sample, stride = sample[:sampleSize], 2*stride
		}
	}
	return sample
}

// inspectRecordedDirectory is inspectDirectory for the recorded path of the directory id.
func (e *Engine) inspectRecordedDirectory(id state.ID, inspect func(localfs.Directory) bool) bool {
	for isVisited := map[state.ID]bool{}; id != state.RootID; {
		record, inspectChild := e.state.GetRecord(id), inspect
		if record == nil || isVisited[id] {
			return false
		}
		isVisited[id], id = true, record.Parent
		inspect = func(parent localfs.Directory) bool { return e.inspectDirectory(parent, record.LocalName, inspectChild) }
	}
	return inspect(e.root.Directory)
}

// hasRecordedLeaf reports whether parent has the file of record, or the largest member of its bundle.
func (e *Engine) hasRecordedLeaf(parent localfs.Directory, record *state.Record) bool {
	if !record.Content.IsBundle() {
		return e.hasFile(parent, record.LocalName, record.StatSignature, record.Content.Root) || e.hasEarlierVersion(parent, record)
	}
	files := e.options.Units.ListFiles(record.Content)
	if len(files) == 0 {
		return false
	}
	largest := slices.MaxFunc(files, func(a, b bundle.Member) int { return cmp.Compare(a.Content.Root.Size, b.Content.Root.Size) })
	return e.hasFile(parent, record.LocalName+"/"+largest.Path, localfs.StatSignature{Size: largest.Content.Root.Size, ModTime: largest.Content.ModTime}, largest.Content.Root)
}

// hasEarlierVersion is false while the project is catching up.
func (e *Engine) hasEarlierVersion(parent localfs.Directory, record *state.Record) bool {
	const maxVersionCount = 16
	var versions []namespace.Version
	err := e.options.Project.ReadMirror(e.ctx, func(mirror *namespace.Mirror) error {
		versions = mirror.ListVersions([]blob.Ref{record.Permanode})
		return mirror.Err()
	})
	return err == nil && slices.ContainsFunc(versions[:min(len(versions), maxVersionCount)], func(version namespace.Version) bool {
		value := version.Content
		return e.hasFile(parent, record.LocalName, localfs.StatSignature{Size: value.Root.Size, ModTime: value.ModTime}, value.Root)
	})
}

// hasFile reports whether the file at path below parent has the size of expected, and its mtime or the first bytes of root.
func (e *Engine) hasFile(parent localfs.Directory, path string, expected localfs.StatSignature, root tree.Root) bool {
	if name, rest, isNested := strings.Cut(path, "/"); isNested {
		return e.inspectDirectory(parent, name, func(child localfs.Directory) bool { return e.hasFile(child, rest, expected, root) })
	}
	info, err := parent.Stat(path)
	if err != nil || info.Kind != expected.Kind || info.Size != expected.Size {
		return false
	}
	if info.Kind == localfs.KindSymlink || plan.MayHaveCopiedModTime(info.StatSignature, expected.ModTime) {
		return true
	}
	stored, err := e.options.Project.OpenTree(root)
	if err != nil {
		return false
	}
	defer stored.Close()
	expectedPrefix, storedErr := io.ReadAll(io.LimitReader(stored, comparedPrefixSize))
	actualPrefix, err := localfs.ReadOptionalFile(parent, path, comparedPrefixSize)
	return storedErr == nil && err == nil && actualPrefix == string(expectedPrefix)
}
