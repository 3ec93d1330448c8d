package offload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

const (
	comparisonBufferSize  = 2 << 20
	comparisonConcurrency = 4
)

var errDifferentContent = errors.New("the contents differ")

// transferFiles makes the store hold every file of the card, and compares each with the card. It
// compares the existing files first, so it writes nothing into the directory of a different card.
func (j *job) transferFiles(ctx context.Context) error {
	existing, missing, err := j.partitionFiles()
	if err != nil {
		return err
	}
	if err := j.compareFiles(ctx, "comparing files that are already stored", existing, j.newCollisionError); err != nil {
		return err
	}
	if err := j.checkStoredRecords(ctx); err != nil {
		return err
	}
	if err := j.importFiles(ctx, missing); err != nil {
		return err
	}
	if err := j.refreshListing(ctx); err != nil {
		return err
	}
	for _, file := range missing {
		file.isImported = true
	}
	return j.compareFiles(ctx, "reading back", missing, func(name string) error {
		return fmt.Errorf("%q differs from a second read of the card; check the card and its reader, and offload to a new directory", j.getRemotePath(name))
	})
}

// partitionFiles counts an incomplete file as missing, because importing equal bytes completes it.
func (j *job) partitionFiles() (existing, missing []*cardFile, err error) {
	for _, name := range j.card.directoryNames {
		if entry, isListed := j.storedEntries[name]; isListed && entry.Type != apitype.TypeDirectory {
			return nil, nil, j.newCollisionError(name)
		}
	}
	for _, file := range j.card.listStoredFiles() {
		switch entry, isListed := j.storedEntries[file.name]; {
		case j.isExtendedChain(file.name):
		case isListed && (entry.Type == apitype.TypeDirectory || (!file.isSymlink && file.sidecars == nil && entry.Size != file.size)):
			return nil, nil, j.newCollisionError(file.name)
		case entry.Complete:
			existing = append(existing, file)
		default:
			missing = append(missing, file)
		}
	}
	return existing, missing, nil
}

// importFiles first sends the files that are listed but incomplete, which only the import can compare with the card.
func (j *job) importFiles(ctx context.Context, files []*cardFile) error {
	var listedOpeners, openers []tarstream.Opener
	for _, name := range j.card.directoryNames {
		if _, isListed := j.storedEntries[name]; !isListed {
			openers = append(openers, func() (tarstream.Member, error) { return tarstream.Member{Name: name, IsDirectory: true}, nil })
		}
	}
	for _, file := range files {
		if _, isListed := j.storedEntries[file.name]; isListed {
			listedOpeners = append(listedOpeners, file.listOpeners(true)...)
		} else {
			openers = append(openers, file.listOpeners(false)...)
		}
	}
	if j.result.ImportedCount = len(files); len(listedOpeners)+len(openers) == 0 {
		return nil
	}
	addBytes, finish := j.options.Observer.StartPhase(ctx, "importing", len(files), sumSizes(files))
	defer finish()
	if len(listedOpeners) > 0 {
		if err := j.addMembers(ctx, listedOpeners, addBytes); err != nil || len(openers) == 0 {
			return err
		}
	}
	if err := j.createDestination(ctx); err != nil {
		return err
	}
	return j.addMembers(ctx, openers, addBytes)
}

// compareFiles returns newDifferenceError for a file whose stored bytes differ.
func (j *job) compareFiles(ctx context.Context, description string, files []*cardFile, newDifferenceError func(name string) error) error {
	if len(files) == 0 {
		return nil
	}
	addBytes, finish := j.options.Observer.StartPhase(ctx, description, len(files), sumSizes(files))
	defer finish()
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(comparisonConcurrency)
	for _, file := range files {
		workers.Go(func() error {
			err := ctx.Err()
			if err == nil {
				err = j.compareFile(ctx, file, addBytes)
			}
			if errors.Is(err, errDifferentContent) {
				return newDifferenceError(file.name)
			}
			return err
		})
	}
	return workers.Wait()
}

// compareFile hashes a file in the pass that compares it, so its digests hold for the card and the store.
func (j *job) compareFile(ctx context.Context, file *cardFile, addBytes func(int64)) error {
	entry := j.storedEntries[file.name]
	if entry.Ref == "" {
		return j.newConcurrentChangeError(file.name)
	}
	member, err := file.openOnMedium()
	if err != nil {
		return err
	}
	defer member.Content.Close()
	if member.Size != entry.Size || member.IsSymlink != (entry.Type == apitype.TypeSymlink) {
		return errDifferentContent
	}
	stored, err := j.openStored(ctx, entry)
	if err != nil {
		return newReadBackError(file.name, err)
	}
	defer stored.Close()
	hasher := j.newHasher(file)
	if err := compareContent(member, io.TeeReader(stored, hasher), addBytes); err != nil {
		return err
	}
	if file.storedEntry = entry; file.sidecars == nil {
		file.digests = hasher.ComputeDigests()
	}
	return nil
}

// newHasher computes the formats of the new generation and of all records of file.
func (j *job) newHasher(file *cardFile) mhl.Hasher {
	return mhl.NewHasher(slices.Concat(file.records, file.linkRecords, file.storedRecords), j.hashFormats...)
}

func newReadBackError(name string, cause error) error {
	return fmt.Errorf("cannot read %q back from the store; another run imports it again if it is damaged: %w", name, cause)
}

func compareContent(member tarstream.Member, stored io.Reader, addBytes func(int64)) error {
	bufferSize := min(member.Size, comparisonBufferSize)
	expected, actual := make([]byte, bufferSize), make([]byte, bufferSize)
	for remaining := member.Size; remaining > 0; remaining -= bufferSize {
		length := min(remaining, bufferSize)
		if _, err := io.ReadFull(member.Content, expected[:length]); err != nil {
			return err
		}
		if _, err := io.ReadFull(stored, actual[:length]); err != nil {
			return newReadBackError(member.Name, err)
		}
		if !bytes.Equal(expected[:length], actual[:length]) {
			return errDifferentContent
		}
		addBytes(length)
	}
	return nil
}
