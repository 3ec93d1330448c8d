package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// verificationLifetime is how long a verification supports a safe verdict. A restart ends it too.
	verificationLifetime = time.Hour
	maxBlockingFiles     = 20
	verdictConcurrency   = 16
)

// verification is the latest verification of an upload's copies. The zero value is none.
type verification struct {
	isRunning bool
	endTime   time.Time
	report    apitype.Copies
}

func (r *record) getVerification() verification {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.verification
}

func (r *record) setVerification(value verification) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.verification = value
}

// GetVerdict decides whether the original of an upload can be erased. It can if every declared file is saved, the
// saved content is listed under the file's current name, enough devices have recently read and hashed it, and the
// same devices confirm it now. No placeholder may be at or above a file. With needsVerification they read it for this request.
func (r *Registry) GetVerdict(ctx context.Context, id string, needsVerification bool) (apitype.Verdict, error) {
	upload, err := r.findRecord(id)
	if err != nil {
		return apitype.Verdict{}, err
	}
	if needsVerification {
		if err := r.verifyCopies(ctx, upload); err != nil {
			return apitype.Verdict{}, err
		}
	}
	return r.computeVerdict(ctx, upload)
}

// verifyCopies ends the previous verification, whatever its own outcome.
func (r *Registry) verifyCopies(ctx context.Context, upload *record) error {
	if err := upload.verificationLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer upload.verificationLock.Release(1)
	var result verification
	upload.setVerification(verification{isRunning: true})
	defer func() { upload.setVerification(result) }()
	verdict, versions, err := r.checkFiles(ctx, upload)
	if err != nil || verdict.State != "" {
		return err
	}
	report, err := r.options.Copies.CountVersionCopies(ctx, upload.getProject(), versions, copies.CountOptions{Minimum: upload.CopyCount, NeedsVerification: true})
	if err == nil {
		result = verification{endTime: r.options.Now().Round(0), report: report} // The wall clock also counts a suspension.
	}
	return err
}

func (r *Registry) computeVerdict(ctx context.Context, upload *record) (apitype.Verdict, error) {
	verdict, versions, err := r.checkFiles(ctx, upload)
	if err != nil || verdict.State != "" {
		return verdict, err
	}
	if err := r.options.RequestCopies(ctx, upload.getProject(), versions, upload.CopyCount); err != nil {
		return verdict, err
	}
	verified := upload.getVerification().report
	options := copies.CountOptions{Minimum: upload.CopyCount, PreferredDevices: listConfirmingDevices(verified)}
	report, err := r.options.Copies.CountVersionCopies(ctx, upload.getProject(), versions, options)
	if err == nil && report.BelowMinimumCount == 0 && !includesDevices(report, verified) {
		// Other devices may have answered first, which ends the count.
		var unlimited apitype.Copies
		unlimited, err = r.options.Copies.CountVersionCopies(ctx, upload.getProject(), versions, copies.CountOptions{})
		report.Devices, report.Versions = unlimited.Devices, unlimited.Versions
	}
	if err != nil {
		return verdict, err
	}
	// A count can take seconds, in which a file may change or another verification may fail.
	if verdict, versions, err = r.checkFiles(ctx, upload); err != nil || verdict.State != "" {
		return verdict, err
	}
	latest := upload.getVerification()
	verdict.State, verdict.Reason = classifyCopies(report, latest, r.options.Now())
	verdict.Copies, verdict.Copies.Versions = report, nil
	if verdict.State != apitype.VerdictSafe {
		return verdict, nil
	}
	placeholders, err := r.findPlaceholders(upload.getProject(), versions)
	if err != nil {
		return apitype.Verdict{}, err
	}
	for _, placeholder := range placeholders {
		verdict.PlaceholderIDs = append(verdict.PlaceholderIDs, placeholder.ID)
		verdict.State = apitype.VerdictUnknown
		verdict.Reason = fmt.Sprintf("an upload or offload of %q to the same path is still running, was canceled or has failed", placeholder.Source)
	}
	verdict.SafeToErase, verdict.VerifiedAt, verdict.Copies.Verified = len(placeholders) == 0, latest.endTime.UTC(), true
	return verdict, nil
}

func listConfirmingDevices(report apitype.Copies) (ids []claim.DeviceID) {
	for _, device := range report.Devices {
		if id, err := blob.ParseRef(device.DeviceID); err == nil && device.FileCount > 0 {
			ids = append(ids, claim.DeviceID(id))
		}
	}
	return ids
}

// includesDevices reports whether each device that confirmed a version in earlier confirms it in report.
func includesDevices(report, earlier apitype.Copies) bool {
	for index, version := range earlier.Versions {
		if slices.ContainsFunc(version.DeviceIDs, func(id string) bool { return !slices.Contains(report.Versions[index].DeviceIDs, id) }) {
			return false
		}
	}
	return true
}

// hasNewIncarnation reports whether a device that confirmed a version in earlier has another store incarnation in report.
func hasNewIncarnation(report, earlier apitype.Copies) bool {
	for _, verifier := range earlier.Devices {
		if verifier.FileCount > 0 && slices.ContainsFunc(report.Devices, func(device apitype.DeviceCopies) bool {
			return device.DeviceID == verifier.DeviceID && device.Incarnation != verifier.Incarnation
		}) {
			return true
		}
	}
	return false
}

func classifyCopies(report apitype.Copies, verified verification, now time.Time) (apitype.VerdictState, string) {
	required := english.Plural(report.Minimum, "copy", "copies")
	switch age := now.Sub(verified.endTime); {
	case report.BelowMinimumCount > 0:
		return apitype.VerdictTooFewCopies, fmt.Sprintf("%d of %s confirmed", report.CopyCount, required)
	case verified.isRunning:
		return apitype.VerdictVerifying, "the copies are being verified"
	case age < 0 || age > verificationLifetime:
		return apitype.VerdictUnverified, required + " confirmed, but not verified yet"
	case verified.report.BelowMinimumCount > 0:
		return apitype.VerdictVerificationFailed, fmt.Sprintf("only %d of %s passed the last verification", verified.report.CopyCount, required)
	case !includesDevices(report, verified.report):
		return apitype.VerdictUnverified, "a device that verified its copy no longer confirms it"
	case hasNewIncarnation(report, verified.report):
		return apitype.VerdictUnverified, "a device may have lost data since it verified its copy"
	}
	return apitype.VerdictSafe, required + " of every file verified"
}

// checkFiles returns the saved versions, and a verdict without a State, if all are listed.
func (r *Registry) checkFiles(ctx context.Context, upload *record) (verdict apitype.Verdict, versions []copies.SavedVersion, err error) {
	verdict = apitype.Verdict{ID: upload.ID, Source: upload.Source, DeclaredAt: upload.DeclaredAt, RequiredCopyCount: upload.CopyCount, FileCount: len(upload.Files)}
	if upload.Project.IsZero() {
		verdict.State, verdict.Reason = apitype.VerdictExpired, "the record of the upload is unreadable"
		return verdict, nil, nil
	}
	savedFiles, readyErr := upload.listSaved(), r.options.Syncer.WaitUntilReady(ctx, upload.getProject())
	var unsavedPaths, changedPaths []string
	for index, file := range upload.Files {
		if verdict.ByteCount += file.Size; savedFiles[index].Ref.IsZero() {
			unsavedPaths = append(unsavedPaths, file.Path)
		} else {
			verdict.SavedCount, verdict.SavedBytes = verdict.SavedCount+1, verdict.SavedBytes+file.Size
		}
	}
	err = r.options.Namespace.ReadLocator(upload.getProject(), func(locator namespace.Locator) {
		project, _ := r.options.Catalog.GetProject(upload.getProject())
		if verdict.Path = slashpath.Join(project.Name, upload.locateDestination(locator)); len(unsavedPaths) > 0 {
			return
		}
		for index, saved := range savedFiles {
			if entry, isIntact := upload.findEntry(locator, saved); isIntact {
				versions = append(versions, copies.SavedVersion{Path: slashpath.Join(project.Name, entry.Path), Claim: entry.Claim, Ref: entry.Content.Root.Ref})
			} else {
				changedPaths = append(changedPaths, upload.Files[index].Path)
			}
		}
	})
	total := english.Plural(verdict.FileCount, "file", "")
	switch {
	case upload.IsTombstone:
		verdict.State, verdict.Reason = apitype.VerdictExpired, "this device no longer has the list of the upload's files"
	case upload.IsPlaceholder:
		verdict.State, verdict.Reason = apitype.VerdictPlaceholder, "its upload or offload is still running, was canceled or has failed"
	case verdict.FileCount == 0:
		verdict.State, verdict.Reason = apitype.VerdictEmpty, "the upload has no files"
	case len(unsavedPaths) > 0:
		verdict.State, verdict.Reason = apitype.VerdictUnsaved, fmt.Sprintf("the upload is not finished: %d of %s saved", verdict.SavedCount, total)
		verdict.BlockingFiles = unsavedPaths[:min(len(unsavedPaths), maxBlockingFiles)]
	case errors.Is(readyErr, errcode.CatchingUp):
		verdict.State, verdict.Reason = apitype.VerdictUnknown, "the project is catching up"
	case readyErr != nil:
		err = readyErr
	case len(changedPaths) > 0:
		verdict.State, verdict.Reason = apitype.VerdictChanged, fmt.Sprintf("%d of %s replaced, deleted or in conflict since the upload", len(changedPaths), total)
		verdict.BlockingFiles = changedPaths[:min(len(changedPaths), maxBlockingFiles)]
	}
	return verdict, versions, err
}

func (r *Registry) formatRemotePath(id claim.ProjectID, path string) string {
	project, _ := r.options.Catalog.GetProject(id)
	return slashpath.Join(project.Name, path)
}
