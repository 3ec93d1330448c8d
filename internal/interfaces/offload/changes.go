package offload

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
)

func newCardChangeError(name string) error {
	return fmt.Errorf("%q was added or changed on the card during the offload; run it again", name)
}

func newUnconfirmedError(cause error) error {
	return fmt.Errorf("cannot confirm that the card is unchanged: %w", cause)
}

// checkReadsUncached withholds the verdict if the card may have been read only once.
func (j *job) checkReadsUncached(context.Context) error {
	index := slices.IndexFunc(j.card.files, func(file *cardFile) bool { return file.cacheErr != nil })
	if index < 0 || j.options.AcceptsCachedReads {
		return nil
	}
	return fmt.Errorf("the card is saved, but its second read may have come from a cache: %w; get read access to that device, "+
		"or eject the card, insert it and run again with --accept-cached-reads", j.card.files[index].cacheErr)
}

func (j *job) checkListingUnchanged(ctx context.Context) error {
	_, err := j.rescanCard(ctx)
	return err
}

// rescanCard fails if the card has an entry that the first scan lacks, or has with another size or mtime.
func (j *job) rescanCard(ctx context.Context) (*card, error) {
	current, err := scanCard(ctx, j.options.CardDirectory)
	if err != nil {
		return nil, newUnconfirmedError(err)
	}
	for _, file := range current.files {
		if earlier := j.card.filesByName[file.name]; earlier == nil || earlier.size != file.size || earlier.isSymlink != file.isSymlink || !earlier.modTime.Equal(file.modTime) {
			return nil, newCardChangeError(file.name)
		}
	}
	for _, name := range current.directoryNames {
		if _, isKnown := j.card.directoryTimes[name]; !isKnown {
			return nil, newCardChangeError(name)
		}
	}
	if len(current.peerNames) > 0 { // checkNoPeerDirectory has found none in the first scan.
		return nil, newCardChangeError(current.peerNames[0])
	}
	return current, nil
}

// checkContentUnchanged also finds a write that kept the size and the mtime. It hashes each file again
// unless its ctime rules that out, which it cannot on FAT and exFAT.
func (j *job) checkContentUnchanged(ctx context.Context) error {
	current, err := j.rescanCard(ctx)
	if err != nil {
		return err
	}
	files := slices.DeleteFunc(current.files, func(file *cardFile) bool {
		return file.changeTime.Equal(j.card.filesByName[file.name].changeTime) && (file.isSymlink || platform.HasReliableChangeTime(file.localPath))
	})
	if len(files) == 0 {
		return nil
	}
	if err := j.hashFiles(ctx, "checking the card for changes", files); err != nil {
		return newUnconfirmedError(err)
	}
	for _, file := range files {
		if file.digests[mhl.XXH64] != j.card.filesByName[file.name].digests[mhl.XXH64] {
			return newCardChangeError(file.name)
		}
	}
	return j.checkListingUnchanged(ctx)
}

// hashFiles sets the digests of files.
func (j *job) hashFiles(ctx context.Context, description string, files []*cardFile) (err error) {
	if len(files) == 0 {
		return nil
	}
	addBytes, finish := j.options.Observer.StartPhase(ctx, description, len(files), sumSizes(files))
	defer finish()
	buffer := make([]byte, comparisonBufferSize)
	for index := 0; index < len(files) && err == nil; index++ {
		files[index].digests, err = files[index].computeDigests(ctx, j.newHasher(files[index]), buffer, addBytes)
	}
	return err
}

func (f *cardFile) computeDigests(ctx context.Context, hasher mhl.Hasher, buffer []byte, addBytes func(int64)) (mhl.Digests, error) {
	member, err := f.openMember()
	if err != nil {
		return nil, err
	}
	defer member.Content.Close()
	for ctx.Err() == nil {
		byteCount, err := io.CopyBuffer(hasher, io.LimitReader(member.Content, int64(len(buffer))), buffer)
		if err != nil || byteCount == 0 {
			return hasher.ComputeDigests(), err
		}
		addBytes(byteCount)
	}
	return nil, context.Cause(ctx)
}
