package offload

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
)

func (j *job) newOtherCardError(name string) error {
	return errcode.Conflict.Errorf("%q holds another card, whose manifest lists %q; give each card its own directory", j.options.RemotePath, name)
}

// assignStoredRecords requires the file that records of the project's manifests describe. checkStoredRecords compares them.
func (j *job) assignStoredRecords(name string, records []mhl.Record) error {
	switch file := j.card.filesByName[name]; {
	case len(records) == 0:
	case file == nil || file.hashedFile == nil:
		return j.newOtherCardError(name)
	default:
		file.hashedFile.storedRecords = append(file.hashedFile.storedRecords, records...)
	}
	return nil
}

// loadOtherHistories assigns the records of the stored histories that the card lacks: those in its directories, and those above RemotePath.
func (j *job) loadOtherHistories(ctx context.Context) error {
	var directories []string
	for _, name := range j.card.directoryNames {
		if chainName := name + "/" + mhl.ChainPath; j.storedEntries[chainName].Ref != "" && j.card.filesByName[chainName] == nil {
			directories = append(directories, j.getRemotePath(name))
		}
	}
	for ancestor := slashpath.GetParent(j.options.RemotePath); ancestor != "" && len(j.storedEntries) > 0; ancestor = slashpath.GetParent(ancestor) {
		directories = append(directories, ancestor)
	}
	for _, directory := range directories {
		history, err := j.readStoredHistory(ctx, directory)
		if err != nil {
			return err
		}
		for _, filePath := range slices.Sorted(maps.Keys(history.Records)) {
			if name, isWithin := strings.CutPrefix(directory+"/"+filePath, j.options.RemotePath+"/"); isWithin {
				if err := j.assignStoredRecords(name, history.Records[filePath]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// readStoredHistory returns the history of a remote directory. Its absent and malformed files contribute no records.
func (j *job) readStoredHistory(ctx context.Context, directory string) (*mhl.History, error) {
	readFile := func(name string) ([]byte, error) {
		entry, err := j.api.GetEntry(ctx, directory+"/"+name, client.ListOptions{Limit: 1})
		if err != nil && !errors.Is(err, errcode.NotFound) {
			return nil, err
		}
		return j.readStoredEntry(ctx, directory+"/"+name, entry)
	}
	data, err := readFile(mhl.ChainPath)
	history := mhl.NewHistory()
	chain, _ := mhl.ParseChain(data)
	for index := 0; index < len(chain) && err == nil; index++ {
		data, err = readFile(mhl.DirectoryName + "/" + chain[index].Path)
		_ = history.LoadGeneration(chain[index], data)
	}
	return history, err
}

// checkStoredRecords fails if a manifest of the project has other bytes under a name of the card. It hashes the
// files that have such a record but have not been compared, because they were moved, deleted or are not on this device.
func (j *job) checkStoredRecords(ctx context.Context) error {
	files := slices.DeleteFunc(slices.Clone(j.card.files), func(file *cardFile) bool { return len(file.storedRecords) == 0 })
	unhashed := slices.DeleteFunc(slices.Clone(files), func(file *cardFile) bool { return file.digests != nil })
	if err := j.hashFiles(ctx, "comparing files with the stored manifests", unhashed); err != nil {
		return err
	}
	for _, file := range files {
		if slices.ContainsFunc(file.storedRecords, func(record mhl.Record) bool { return record.VerifyFile(file.size, file.digests) != nil }) {
			return j.newOtherCardError(file.name)
		}
	}
	return nil
}
