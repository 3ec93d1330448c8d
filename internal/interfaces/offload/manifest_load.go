package offload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
)

var errNotOnCard = errors.New("it is in a manifest but not on the card")

// scope is a directory that has an ASC MHL history or, if it is the root, gets one.
type scope struct {
	// prefix is the directory's relative path with a final slash, or "" for the root.
	prefix  string
	history *mhl.History
	// isExtended is set if an earlier run has appended generations to the card's chain.
	isExtended bool
	// chainEntry is the stored chain file if isExtended.
	chainEntry apitype.Entry
	// manifest is the generation of this run.
	manifest mhl.Manifest
}

// cutChainPath returns the prefix of the scope whose chain file is name.
func cutChainPath(name string) (prefix string, isChain bool) {
	prefix, isChain = strings.CutSuffix(name, mhl.ChainPath)
	return prefix, isChain && (prefix == "" || strings.HasSuffix(prefix, "/"))
}

// findScope returns the innermost scope that contains name.
func (j *job) findScope(name string) *scope {
	for _, candidate := range slices.Backward(j.scopes[1:]) {
		if strings.HasPrefix(name, candidate.prefix) {
			return candidate
		}
	}
	return j.scopes[0]
}

func (j *job) isExtendedChain(name string) bool {
	_, isChain := cutChainPath(name)
	return isChain && j.findScope(name).isExtended
}

// loadManifests assigns the records of all histories and stand-alone manifests to the card's files.
// A manifest's paths only select among the scanned files, so none can lead outside the card.
func (j *job) loadManifests(ctx context.Context) error {
	j.scopes = []*scope{{}}
	for _, file := range j.card.files {
		if prefix, isChain := cutChainPath(file.name); isChain && prefix != "" {
			j.scopes = append(j.scopes, &scope{prefix: prefix})
		}
	}
	slices.SortFunc(j.scopes, func(left, right *scope) int { return cmp.Compare(left.prefix, right.prefix) })
	isChained, isHashFormat := map[string]bool{}, map[mhl.Format]bool{mhl.XXH64: true}
	for _, current := range j.scopes {
		current.history = mhl.NewHistory()
	}
	for _, current := range j.scopes {
		if err := j.loadHistory(ctx, current); err != nil {
			return err
		}
		for _, generation := range current.history.Chain {
			isChained[current.getManifestName(generation.Path)] = true
		}
		maps.Copy(isHashFormat, current.history.DirectoryFormats)
	}
	j.hashFormats = slices.Collect(maps.Keys(isHashFormat))
	for _, file := range j.card.files {
		// macOS stores extended attributes in files with the prefix "._".
		if strings.EqualFold(path.Ext(file.name), ".mhl") && !strings.HasPrefix(path.Base(file.name), "._") && !isChained[file.name] {
			if err := j.loadStandaloneManifest(file.name); err != nil {
				return err
			}
		}
	}
	j.addIgnorePatterns()
	return nil
}

func (s *scope) getManifestName(fileName string) string {
	return s.prefix + mhl.DirectoryName + "/" + fileName
}

func (j *job) loadHistory(ctx context.Context, current *scope) error {
	data, err := j.readCardManifest(current.prefix + mhl.ChainPath)
	if err != nil {
		return err
	}
	chain, err := mhl.ParseChain(data)
	if err != nil && data != nil {
		return fmt.Errorf(`cannot extend the malformed chain file %q; save the card with "pmesh put --copies": %w`, current.prefix+mhl.ChainPath, err)
	}
	if data != nil { // An extended chain is not compared with the stored one, which would set its digests.
		hasher := mhl.NewHasher(nil, mhl.XXH64)
		_, _ = hasher.Write(data) // A hash accepts every write.
		j.card.filesByName[current.prefix+mhl.ChainPath].digests = hasher.ComputeDigests()
	}
	for _, generation := range chain {
		name := current.getManifestName(generation.Path)
		if data, err = j.readCardManifest(name); err != nil {
			return err
		}
		if err := current.history.LoadGeneration(generation, data); err != nil {
			j.addMismatch(name, err)
		}
	}
	for _, filePath := range slices.Sorted(maps.Keys(current.history.Records)) {
		if !current.history.IsIgnored(filePath, false) {
			j.assignRecords(current.prefix+filePath, current.history.Records[filePath]...)
		}
	}
	for _, directoryPath := range slices.Sorted(maps.Keys(current.history.Directories)) {
		if !current.history.IsIgnored(directoryPath, true) {
			j.requireDirectory(current.prefix + directoryPath)
		}
	}
	for _, manifestPath := range slices.Sorted(maps.Keys(current.history.References)) {
		if !current.history.IsIgnored(path.Dir(path.Dir(manifestPath)), true) {
			if err := j.checkReference(current.prefix+manifestPath, current.history.References[manifestPath]); err != nil {
				return err
			}
		}
	}
	return j.loadStoredGenerations(ctx, current)
}

// checkReference requires the manifest of a nested history. It alone tells which files that directory must have.
func (j *job) checkReference(name, expectedC4 string) error {
	switch data, err := j.readCardManifest(name); {
	case err != nil:
		return err
	case data == nil:
		j.addMismatch(name, errors.New("another manifest references it, but it is not on the card"))
	case mhl.ComputeC4(data) != expectedC4:
		j.addMismatch(name, fmt.Errorf("its C4 id is %s, but the manifest that references it has %.128s", mhl.ComputeC4(data), expectedC4))
	}
	return nil
}

// loadStoredGenerations continues the card's history with the generations of earlier runs. It fails
// if the stored history is that of another card.
func (j *job) loadStoredGenerations(ctx context.Context, current *scope) error {
	chainName, history := current.prefix+mhl.ChainPath, current.history
	data, err := j.readStoredManifest(ctx, chainName)
	if data == nil || err != nil {
		return err
	}
	chain, err := mhl.ParseChain(data)
	if err != nil || !chain.HasPrefix(history.Chain) {
		return j.newCollisionError(chainName)
	}
	cardRecords := maps.Clone(history.Records)
	for _, generation := range chain[len(history.Chain):] {
		name := current.getManifestName(generation.Path)
		if data, err = j.readStoredManifest(ctx, name); err == nil {
			err = history.LoadGeneration(generation, data)
		}
		if err != nil {
			return fmt.Errorf("manifest %q: %w", j.getRemotePath(name), err)
		}
		j.requireFile(name, j.storedEntries[name], false)
		current.isExtended, current.chainEntry = true, j.storedEntries[chainName]
	}
	for filePath, records := range history.Records {
		if err := j.assignStoredRecords(current.prefix+filePath, records[min(len(cardRecords[filePath]), len(records)):]); err != nil {
			return err
		}
	}
	return nil
}

// loadStandaloneManifest loads a legacy manifest, or an ASC MHL manifest that is in no chain.
func (j *job) loadStandaloneManifest(name string) error {
	data, err := j.readCardManifest(name)
	if err != nil {
		return err
	}
	manifest, err := mhl.ParseManifest(data)
	if err != nil {
		j.addMismatch(name, err)
	}
	directory := path.Dir(name)
	if path.Base(directory) == mhl.DirectoryName {
		if directory = path.Dir(directory); j.card.filesByName[path.Join(directory, mhl.ChainPath)] == nil {
			j.addMismatch(name, errors.New("the chain file of its history is not on the card"))
		}
	}
	for _, reference := range manifest.References {
		if err := j.checkReference(path.Join(directory, reference.Path), reference.C4); err != nil {
			return err
		}
	}
	for _, record := range manifest.Directories {
		j.requireDirectory(path.Join(directory, record.Path))
	}
	for _, record := range manifest.Records {
		if name := path.Join(directory, record.Path); record.Action == mhl.ActionFailed {
			j.assignRecords(name) // Its hashes are not those of the original, but the file must be there.
		} else {
			j.assignRecords(name, record)
		}
	}
	return nil
}

func (j *job) requireDirectory(name string) {
	if _, isOnCard := j.card.directoryTimes[name]; !isOnCard && name != "." && !j.card.isSkipped(name) {
		j.addMismatch(name, errNotOnCard)
	}
}

func (j *job) assignRecords(name string, records ...mhl.Record) {
	switch file := j.card.filesByName[name]; {
	case file == nil && j.card.isSkipped(name):
	case file == nil:
		j.addMismatch(name, errNotOnCard)
	case file.hashedFile == nil:
		j.addMismatch(name, errors.New("it is a symlink that leads to no file of the card, so the bytes in the manifest are not saved"))
	default:
		if file.records = append(file.records, records...); file.isSymlink {
			file.hashedFile.linkRecords = append(file.hashedFile.linkRecords, records...)
		}
	}
}

// readCardManifest returns a manifest or chain file of the card, or nil if there is none.
func (j *job) readCardManifest(name string) ([]byte, error) {
	file := j.card.filesByName[name]
	if file == nil {
		return nil, nil
	}
	return readManifest(name, file.size, func() (io.ReadCloser, error) {
		member, err := file.openMember()
		return member.Content, err
	})
}

// readStoredManifest is readCardManifest for the remote directory.
func (j *job) readStoredManifest(ctx context.Context, name string) ([]byte, error) {
	return j.readStoredEntry(ctx, name, j.storedEntries[name])
}

func (j *job) readStoredEntry(ctx context.Context, name string, entry apitype.Entry) ([]byte, error) {
	if entry.Type != apitype.TypeFile {
		return nil, nil
	}
	return readManifest(name, entry.Size, func() (io.ReadCloser, error) { return j.openStored(ctx, entry) })
}

func readManifest(name string, size int64, open func() (io.ReadCloser, error)) ([]byte, error) {
	if size > mhl.MaxFileSize {
		return nil, errcode.TooLarge.Errorf("manifest %q has %d bytes; the limit is %d", name, size, mhl.MaxFileSize)
	}
	content, err := open()
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}
