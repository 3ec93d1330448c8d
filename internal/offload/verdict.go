package offload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/errcode"
)

// requireFile adds a stored file to the verdict. The peer saves one that this run did not save again, so that it
// survives a delete that has yet to arrive.
func (j *job) requireFile(name string, entry apitype.Entry, isSavedByThisRun bool) {
	file := apitype.DeclaredFile{Path: name, Size: entry.Size, ModTime: entry.ModTime, Ref: entry.Ref}
	if isSavedByThisRun {
		file.Claim = entry.Claim
	}
	j.requiredFiles[name] = file
}

// waitForVerdict declares the upload only after all checks of the card have passed, so that no other client of the
// peer can call a card safe that this command would not.
func (j *job) waitForVerdict(ctx context.Context) error {
	for _, file := range j.card.files {
		if _, isReplacedChain := j.requiredFiles[file.name]; !isReplacedChain {
			j.requireFile(file.name, file.storedEntry, file.isImported)
		}
	}
	declared, err := j.api.DeclareUpload(ctx, apitype.UploadDeclaration{
		Path: j.options.RemotePath, Source: j.options.CardDirectory, CopyCount: j.options.CopyCount, Directories: j.card.directoryNames,
		Files: slices.SortedFunc(maps.Values(j.requiredFiles), func(a, b apitype.DeclaredFile) int { return strings.Compare(a.Path, b.Path) }),
	})
	var verdict apitype.Verdict
	if err == nil {
		verdict, err = j.api.WaitForVerdict(ctx, declared.ID, true, func(verdict apitype.Verdict) { j.options.Observer.ReportCopies(verdict.Copies) })
	}
	if errors.Is(err, errcode.Conflict) {
		return fmt.Errorf(`a file was replaced or deleted during the offload; see "pmesh history" and "pmesh conflicts": %w`, err)
	}
	if err != nil {
		return err
	}
	if err := j.checkCardUnchanged(ctx); err != nil {
		return errors.Join(err, j.api.ForgetUpload(ctx, declared.ID))
	}
	j.result.SafeToErase, j.result.Copies = verdict.SafeToErase, verdict.Copies
	return nil
}
