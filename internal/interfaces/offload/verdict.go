package offload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
)

// declarePlaceholder keeps the peer's verdict for RemotePath unsafe until this run has succeeded. Otherwise the web page
// would show the verdict of an earlier card with the same mount point, or one that precedes the last check of the card.
// After the scan it declares the listing, so that only another run with this card replaces the placeholder.
func (j *job) declarePlaceholder(ctx context.Context) (err error) {
	if err := checkCardExists(j.options.CardDirectory); err != nil {
		return err
	}
	if j.source, err = filepath.Abs(j.options.CardDirectory); err != nil {
		return err
	}
	request := apitype.UploadDeclaration{Path: j.options.RemotePath, Source: j.source, CopyCount: j.options.CopyCount, Placeholder: true}
	if j.card != nil {
		for _, file := range j.card.files {
			request.Listing = append(request.Listing, apitype.OriginalFile{Path: file.name, Size: file.size, ModTime: file.modTime})
		}
	}
	declared, err := j.api.DeclareUpload(ctx, request)
	if err != nil {
		return err
	}
	// The peer has replaced the previous placeholder of this run, unless its directory was moved meanwhile.
	err = j.forgetPlaceholder(ctx)
	j.placeholderID = declared.ID
	return err
}

func (j *job) forgetPlaceholder(ctx context.Context) error {
	if j.placeholderID == "" {
		return nil
	}
	if err := j.api.ForgetUpload(ctx, j.placeholderID); !errors.Is(err, errcode.NotFound) {
		return err
	}
	return nil
}

// createDestination binds the placeholder to the directory at RemotePath before that gets a file, so both move together.
func (j *job) createDestination(ctx context.Context) error {
	if len(j.storedEntries) > 0 {
		return nil
	}
	if _, err := j.api.CreateDirectory(ctx, j.options.RemotePath); err != nil {
		return err
	}
	return j.declarePlaceholder(ctx)
}

// requireFile adds a stored file to the verdict. The peer saves one that this run did not save again, so that it
// survives a delete that has yet to arrive.
func (j *job) requireFile(name string, entry apitype.Entry, isSavedByThisRun bool) {
	file := apitype.DeclaredFile{Path: name, Size: entry.Size, ModTime: entry.ModTime, Ref: entry.Ref, Generated: j.isGenerated(name)}
	if isSavedByThisRun {
		file.Claim = entry.Claim
	}
	j.requiredFiles[name] = file
}

// isGenerated reports whether an offload wrote the stored file: a manifest that the card lacks, or a chain file.
func (j *job) isGenerated(name string) bool {
	return j.card.filesByName[name] == nil || strings.HasSuffix("/"+name, "/"+mhl.ChainPath)
}

// waitForVerdict declares the upload only after all checks of the card have passed, so that no other client of the
// peer can call a card safe that this command would not.
func (j *job) waitForVerdict(ctx context.Context) error {
	for _, file := range j.card.listStoredFiles() {
		if _, isReplacedChain := j.requiredFiles[file.name]; !isReplacedChain {
			j.requireFile(file.name, file.storedEntry, file.isImported)
		}
	}
	declared, err := j.api.DeclareUpload(ctx, apitype.UploadDeclaration{
		Path: j.options.RemotePath, Source: j.source, CopyCount: j.options.CopyCount, Directories: j.card.directoryNames, PlaceholderID: j.placeholderID,
		Files: slices.SortedFunc(maps.Values(j.requiredFiles), func(a, b apitype.DeclaredFile) int { return strings.Compare(a.Path, b.Path) }),
	})
	if err != nil {
		return explainConflict(err)
	}
	verified, err := j.waitForCopies(ctx, declared.ID, true)
	if err != nil {
		return err
	}
	if err := j.checkContentUnchanged(ctx); err != nil {
		return errors.Join(err, j.api.ForgetUpload(ctx, declared.ID))
	}
	verdict, err := j.waitForCopies(ctx, declared.ID, false) // The check may have read the whole card.
	if err != nil {
		return err
	}
	if err := j.forgetPlaceholder(ctx); err != nil {
		return err
	}
	if j.result.Manifest != "" { // The directory may have been renamed during the wait.
		j.result.Manifest = verdict.Path + strings.TrimPrefix(j.result.Manifest, j.options.RemotePath)
	}
	j.result.SafeToErase, j.result.Copies = verified.Copies.Verified, verified.Copies
	return nil
}

func (j *job) waitForCopies(ctx context.Context, uploadID string, needsVerification bool) (apitype.Verdict, error) {
	verdict, err := j.api.WaitForVerdict(ctx, uploadID, needsVerification, func(verdict apitype.Verdict) { j.options.Observer.ReportCopies(verdict.Copies) })
	// A placeholder keeps the verdict of one card from being mistaken for that of another, but this run has read its card.
	if len(verdict.PlaceholderIDs) > 0 {
		return verdict, nil
	}
	return verdict, explainConflict(err)
}

func explainConflict(err error) error {
	if errors.Is(err, errcode.Conflict) {
		return fmt.Errorf(`a file was replaced or deleted during the offload; see "pmesh history" and "pmesh conflicts": %w`, err)
	}
	return err
}
