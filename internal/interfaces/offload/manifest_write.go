package offload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// writeManifests checks the card against its manifests and records the result in a new generation
// of each history. A nested history comes first, because its parent's manifest has its hash.
func (j *job) writeManifests(ctx context.Context) error {
	j.addRecords()
	for _, current := range slices.Backward(j.scopes) {
		if current.manifest.IsEmpty() {
			continue
		}
		if err := j.writeGeneration(ctx, current); err != nil {
			return fmt.Errorf("write the manifest: %w", err)
		}
		latest := current.history.Chain[len(current.history.Chain)-1]
		name := current.getManifestName(latest.Path)
		if j.result.Manifest = j.getRemotePath(name); current.prefix != "" {
			parent := j.findScope(strings.TrimSuffix(current.prefix, "/"))
			parent.manifest.References = append(parent.manifest.References, mhl.Reference{Path: name[len(parent.prefix):], C4: latest.C4})
		}
	}
	return nil
}

// addRecords gives each file and directory a record in the innermost history that contains it. The directory of a
// nested history has one in its parent, and is the root of its own.
func (j *job) addRecords() {
	hashers := map[string]*mhl.DirectoryHasher{}
	for _, name := range append([]string{"."}, j.card.directoryNames...) {
		hashers[name] = mhl.NewDirectoryHasher(j.hashFormats)
	}
	for _, file := range j.card.files {
		if j.verifyRecords(file); file.hashedFile != nil && !j.isIgnored(file.name, false) {
			j.findScope(file.name).addRecord(file)
			hashers[path.Dir(file.name)].AddChild(path.Base(file.name), file.hashedFile.digests, file.hashedFile.digests)
		}
	}
	for _, name := range slices.Backward(j.card.directoryNames) {
		if j.isIgnored(name, true) {
			continue
		}
		parent := j.findScope(name)
		record := mhl.DirectoryRecord{Path: name[len(parent.prefix):], ModTime: j.card.directoryTimes[name]}
		record.Content, record.Structure = hashers[name].ComputeDigests()
		parent.manifest.Directories = append(parent.manifest.Directories, record)
		hashers[path.Dir(name)].AddChild(path.Base(name), record.Content, record.Structure)
	}
	for _, current := range j.scopes {
		current.manifest.Root.Content, current.manifest.Root.Structure = hashers[path.Clean(current.prefix)].ComputeDigests()
	}
}

func (j *job) verifyRecords(file *cardFile) {
	if len(file.records) > 0 {
		j.result.CheckedCount++
	}
	for _, record := range file.records {
		if err := record.VerifyFile(file.hashedFile.size, file.hashedFile.digests); err != nil {
			file.hasMismatch = true
			j.addMismatch(file.name, err)
			return
		}
	}
}

func (s *scope) addRecord(file *cardFile) {
	record := mhl.Record{Path: file.name[len(s.prefix):], Size: &file.hashedFile.size, ModTime: file.hashedFile.modTime, Digests: file.hashedFile.digests}
	switch {
	case file.hasMismatch:
		record.Action = mhl.ActionFailed
	case len(s.history.Records[record.Path]) > 0:
		record.Action = mhl.ActionVerified
	default:
		record.Action = mhl.ActionOriginal
	}
	s.manifest.Records = append(s.manifest.Records, record)
}

// writeGeneration saves the manifest and then the chain, unless an earlier run has saved the same hashes.
func (j *job) writeGeneration(ctx context.Context, current *scope) error {
	chainName := current.prefix + mhl.ChainPath
	if current.isExtended && current.history.IsLatest(current.manifest) {
		j.requireFile(chainName, current.chainEntry, false)
		return nil
	}
	if err := j.saveManifest(ctx, current); err != nil {
		return err
	}
	data, err := current.history.Chain.Encode()
	switch {
	case err != nil:
		return err
	case current.isExtended:
		return j.replaceFile(ctx, chainName, data, current.chainEntry.Version)
	case j.card.filesByName[chainName] != nil:
		return j.replaceFile(ctx, chainName, data, j.card.filesByName[chainName].storedEntry.Version)
	}
	return j.addFile(ctx, chainName, data)
}

// saveManifest extends the chain in memory. It reuses the manifest of a run that ended before it saved the chain.
func (j *job) saveManifest(ctx context.Context, current *scope) error {
	directory := current.getManifestName("")
	for name, entry := range j.storedEntries {
		if fileName, isChild := strings.CutPrefix(name, directory); isChild && current.history.IsNextName(fileName) {
			data, err := j.readStoredManifest(ctx, name)
			if err != nil {
				return err
			}
			if current.history.AdoptManifest(current.manifest, fileName, data) {
				j.requireFile(name, entry, false)
				return nil
			}
		}
	}
	fileName, data, err := current.history.AppendManifest(current.manifest, path.Base(j.getRemotePath(current.prefix)), j.creator)
	if err != nil {
		return err
	}
	return j.addFile(ctx, directory+fileName, data)
}

func (j *job) addFile(ctx context.Context, name string, data []byte) error {
	open := func() (tarstream.Member, error) {
		return tarstream.Member{Name: name, ModTime: j.creator.StartTime, Size: int64(len(data)), Content: io.NopCloser(bytes.NewReader(data))}, nil
	}
	if err := j.addMembers(ctx, []tarstream.Opener{open}, func(int64) {}); err != nil {
		return err
	}
	entry, err := j.api.GetEntry(ctx, j.getRemotePath(name), client.ListOptions{})
	j.requireFile(name, entry, true)
	return err
}

// replaceFile supersedes only the version baseVersion, which stays in the file's history.
func (j *job) replaceFile(ctx context.Context, name string, data []byte, baseVersion string) error {
	entry, err := j.api.PutFile(ctx, j.getRemotePath(name), bytes.NewReader(data), client.PutOptions{Base: baseVersion})
	j.requireFile(name, entry, true)
	return err
}
