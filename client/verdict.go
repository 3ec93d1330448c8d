package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
	"unicode/utf8"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// DeclareUpload creates the directories of an upload, and makes the peer durably record what it is to contain.
func (c *Client) DeclareUpload(ctx context.Context, declaration apitype.UploadDeclaration) (apitype.DeclarationResult, error) {
	// Unlike sendJSON, this accepts local names that are not valid UTF-8, because their record keeps the original unsafe to erase.
	body, err := json.Marshal(declaration)
	if err != nil {
		return apitype.DeclarationResult{}, err
	}
	if !utf8.ValidString(declaration.Path) {
		return apitype.DeclarationResult{}, apitype.CodeInvalid.Errorf("path %.200q is not valid UTF-8", declaration.Path)
	}
	return callRoute[apitype.DeclarationResult](ctx, c, http.MethodPost, "/v1/uploads", nil, bytes.NewReader(body))
}

// SendUpload saves declared files from a tar stream whose member names are their declared paths. If the peer
// refuses some, it saves the others, and the error is that of the first. Like net/http, it closes archive if
// that is an io.Closer.
func (c *Client) SendUpload(ctx context.Context, id string, archive io.Reader) (apitype.UploadResult, error) {
	result, err := callRoute[apitype.UploadResult](ctx, c, http.MethodPut, "/v1/uploads/"+id, nil, archive)
	if err == nil && len(result.Failures) > 0 {
		err = fmt.Errorf("save %.200q (failure count: %d): %w", result.Failures[0].Path, len(result.Failures), &result.Failures[0].Error)
	}
	return result, err
}

// ForgetUpload deletes the peer's record of an upload. The saved files stay.
func (c *Client) ForgetUpload(ctx context.Context, id string) error {
	_, err := callRoute[struct{}](ctx, c, http.MethodDelete, "/v1/uploads/"+id, nil, nil)
	return err
}

// GetVerdict says whether the original of an upload can be erased. With verify, devices first read and hash their copies.
func (c *Client) GetVerdict(ctx context.Context, id string, verify bool) (apitype.Verdict, error) {
	query := url.Values{}
	setOption(query, "verify", verify)
	return getJSON[apitype.Verdict](ctx, c, "/v1/uploads/"+id, query)
}

// ListVerdicts returns the verdicts of the peer's uploads that have a file at or below remotePath.
func (c *Client) ListVerdicts(ctx context.Context, remotePath string) (apitype.VerdictList, error) {
	return getJSON[apitype.VerdictList](ctx, c, "/v1/verdicts/"+remotePath, nil)
}

// WaitForVerdict returns once a fully sent upload is safe to erase or, without verify, has enough copies.
// reportProgress gets each earlier verdict. The error has the code "conflict" if a file is unsaved or has
// changed, or if only placeholders withhold the verdict, and "incomplete" if too few devices can hold a copy.
func (c *Client) WaitForVerdict(ctx context.Context, id string, verify bool, reportProgress func(apitype.Verdict)) (apitype.Verdict, error) {
	hasEnoughCopies := func(verdict apitype.Verdict) bool {
		return verdict.Copies.Minimum > 0 && verdict.Copies.BelowMinimumCount == 0
	}
	startTime := time.Now()
	for interval := minCopiesPollInterval; ; interval = min(2*interval, maxCopiesPollInterval) {
		verdict, err := c.GetVerdict(ctx, id, false)
		if err == nil && verify && !verdict.Copies.Verified && hasEnoughCopies(verdict) {
			reportProgress(verdict)
			verdict, err = c.GetVerdict(ctx, id, true)
		}
		switch {
		case err != nil || verdict.SafeToErase || (!verify && hasEnoughCopies(verdict)):
			return verdict, err
		case len(verdict.PlaceholderIDs) > 0:
			return verdict, errcode.Conflict.Errorf("%s", verdict.Reason)
		case verdict.State == apitype.VerdictEmpty || verdict.State == apitype.VerdictPlaceholder:
			return verdict, errcode.Invalid.Errorf("%s", verdict.Reason)
		case verdict.State == apitype.VerdictUnsaved || verdict.State == apitype.VerdictChanged:
			return verdict, errcode.Conflict.Errorf("%s: %.200q", verdict.Reason, verdict.BlockingFiles)
		case verdict.State == apitype.VerdictTooFewCopies && verdict.Copies.MaxCopyCount < verdict.RequiredCopyCount && time.Since(startTime) > keeperTimeout:
			return verdict, newTooFewKeepersError(verdict.Copies)
		}
		reportProgress(verdict)
		if timing.Sleep(ctx, interval) != nil {
			return verdict, context.Cause(ctx)
		}
	}
}

func newTooFewKeepersError(copies apitype.Copies) error {
	for _, device := range copies.Devices {
		if device.Cause == apitype.CauseSameDisk {
			return errcode.Incomplete.Errorf(`%d copies need keepers on more disks: at most %d can exist, because %q %s`,
				copies.Minimum, copies.MaxCopyCount, device.Name, device.Reason)
		}
	}
	return errcode.Incomplete.Errorf(`%d copies need more keepers: at most %d can exist until other devices run "pmesh project keep"`,
		copies.Minimum, copies.MaxCopyCount)
}
