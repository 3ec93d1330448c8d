// Package offload copies a camera card into a project and determines whether the card can be erased.
//
// The peer decides the verdict, and this package keeps no state of its own. A run that follows an interrupted one compares the files that are
// already stored with the card and imports the others. It opens the card only for reading.
package offload

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
)

// DefaultCopyCount is the usual Options.CopyCount.
const DefaultCopyCount = apitype.DefaultUploadCopyCount

// maxFileCount leaves room for the manifests in one upload declaration.
const maxFileCount = 240_000

// Observer receives the progress of Run.
type Observer interface {
	// StartPhase announces a pass over fileCount files. addBytes is safe for concurrent use.
	StartPhase(ctx context.Context, description string, fileCount int, byteCount int64) (addBytes func(int64), finish func())
	// ReportCopies receives each count while Run waits for copies.
	ReportCopies(apitype.Copies)
	// ReportWarning receives each skipped directory and each difference from the card's manifests.
	ReportWarning(message string)
}

// Options configures Run.
type Options struct {
	// CardDirectory's contents become the directory RemotePath.
	CardDirectory, RemotePath string
	// PeerDirectory, unless it is empty, must not be on the card.
	PeerDirectory string
	// CopyCount is the number of devices, this one included, that must verify each file.
	CopyCount int
	// AcceptsMismatches continues if the card differs from its own manifests.
	AcceptsMismatches bool
	// AcceptsCachedReads continues if the second read of the card may have come from the cache of its block device.
	AcceptsCachedReads bool
	// ToolVersion is recorded in the manifest.
	ToolVersion string
	Observer    Observer
}

// Result describes a card that is safe to erase.
type Result struct {
	SafeToErase bool  `json:"safe_to_erase"`
	FileCount   int   `json:"file_count"`
	ByteCount   int64 `json:"byte_count"`
	// ImportedCount omits the files that were already stored.
	ImportedCount int `json:"imported_count"`
	// CheckedCount is the number of files that have a record in an earlier manifest.
	CheckedCount int `json:"checked_count"`
	// Mismatches are the accepted differences between the card and its manifests.
	Mismatches []string `json:"mismatches,omitempty"`
	// Manifest is the remote path of the latest manifest. It is empty if manifests ignore all of the card.
	Manifest string         `json:"manifest"`
	Copies   apitype.Copies `json:"copies"`
}

// job is one Run.
type job struct {
	api     *client.Client
	options Options
	creator mhl.Creator
	card    *card
	// source is the absolute path of the card, and placeholderID the id of the peer's record of this run.
	source, placeholderID string
	// storedEntries lists the descendants of RemotePath, by relative path, as of the last refreshListing.
	storedEntries map[string]apitype.Entry
	// scopes has the root and each nested history, parents first.
	scopes []*scope
	// hashFormats are computed for every file and directory: XXH64, and those of earlier directory hashes.
	hashFormats []mhl.Format
	// requiredFiles holds, by relative path, the content that must have its copies.
	requiredFiles map[string]apitype.DeclaredFile
	result        Result
}

// Run offloads a card. It returns no error only if the card is safe to erase.
func Run(ctx context.Context, api *client.Client, options Options) (Result, error) {
	if options.CopyCount < 1 {
		return Result{}, errcode.Invalid.Errorf("copy count %d is not positive", options.CopyCount)
	}
	options.RemotePath = norm.NFC.String(strings.TrimRight(options.RemotePath, "/"))
	j := &job{api: api, options: options, requiredFiles: map[string]apitype.DeclaredFile{}}
	for _, runStep := range []func(context.Context) error{
		j.readCreator, j.declarePlaceholder, j.checkPeerOutsideCard, j.checkCardNotSynced, j.loadCard, j.refreshListing, j.checkNoBundle,
		j.loadManifests, j.loadOtherHistories, j.hashDatabases, j.transferFiles, j.writeManifests,
		j.checkMismatches, j.checkNoPeerDirectory, j.checkReadsUncached, j.checkListingUnchanged, j.waitForVerdict,
	} {
		if err := runStep(ctx); err != nil {
			return Result{}, err
		}
	}
	return j.result, nil
}

func (j *job) readCreator(ctx context.Context) error {
	status, err := j.api.GetStatus(ctx)
	j.creator = mhl.Creator{StartTime: time.Now(), Hostname: status.DeviceName, ToolName: "pmesh", ToolVersion: j.options.ToolVersion}
	return err
}

func (j *job) loadCard(ctx context.Context) (err error) {
	j.card, err = scanCard(ctx, j.options.CardDirectory)
	if j.card != nil && len(j.card.files) > 0 { // The listing of a failed or interrupted scan identifies the card too.
		uncanceled, cancel := context.WithTimeout(context.WithoutCancel(ctx), peerTimeout)
		defer cancel()
		err = cmp.Or(err, j.declarePlaceholder(uncanceled))
	}
	if err != nil {
		return err
	}
	if fileCount := len(j.card.files); fileCount > maxFileCount {
		return errcode.TooLarge.Errorf("the card has %d files; the limit is %d, so offload its directories one by one", fileCount, maxFileCount)
	}
	for _, name := range j.card.skippedNames {
		j.options.Observer.ReportWarning(fmt.Sprintf("skipped the system directory %q", name))
	}
	j.card.groupDatabases()
	j.result.FileCount, j.result.ByteCount = len(j.card.files), sumSizes(j.card.files)
	return nil
}

func (j *job) addMismatch(name string, cause error) {
	message := fmt.Sprintf("MHL check of %.200q failed: %v", name, cause)
	j.result.Mismatches = append(j.result.Mismatches, message)
	j.options.Observer.ReportWarning(message)
}

func (j *job) checkMismatches(context.Context) error {
	if len(j.result.Mismatches) == 0 || j.options.AcceptsMismatches {
		return nil
	}
	return fmt.Errorf("the card is saved, but differs from its MHL manifests (mismatch count: %d); if that is intended, run again with --accept-mismatches",
		len(j.result.Mismatches))
}

// checkNoPeerDirectory withholds the verdict, because a skipped peer directory can have the only copy of keys and files.
func (j *job) checkNoPeerDirectory(context.Context) error {
	if len(j.card.peerNames) == 0 {
		return nil
	}
	return fmt.Errorf("the card is saved without %q, which hold secret keys of pmesh peers; move them off the card and run again", j.card.peerNames)
}
