package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	minCopiesPollInterval = 20 * time.Millisecond
	maxCopiesPollInterval = time.Second
	// keeperTimeout is how long WaitForCopies waits for the subscriptions of enough keepers to arrive.
	keeperTimeout = 5 * time.Second
	// maxPagePathBytes keeps a request below the API's limit of 1 MiB, although JSON can take six bytes for one.
	maxPagePathBytes = 100 << 10
)

// CopiesOptions modifies CountCopies and WaitForCopies.
type CopiesOptions struct {
	// Minimum, if positive, stops asking further devices about a file once it has that many copies.
	Minimum int
	// Verify makes every counted device read and hash its copy again.
	Verify bool
}

// CountCopies asks the peer and the project's keepers which of the files at or below remotePath they hold.
func (c *Client) CountCopies(ctx context.Context, remotePath string, options CopiesOptions) (apitype.Copies, error) {
	query := url.Values{}
	setOption(query, "minimum", options.Minimum)
	setOption(query, "verify", options.Verify)
	return getJSON[apitype.Copies](ctx, c, "/v1/copies/"+remotePath, query)
}

// WaitForCopies returns once every file at or below remotePath has options.Minimum copies. With
// options.Verify they are verified once all have arrived. reportProgress gets each earlier count.
// The error has the code "incomplete" if too few devices keep the project.
func (c *Client) WaitForCopies(ctx context.Context, remotePath string, options CopiesOptions, reportProgress func(apitype.Copies)) (apitype.Copies, error) {
	return pollCopies(ctx, options.Verify, reportProgress, func(verifies bool) (apitype.Copies, error) {
		return c.CountCopies(ctx, remotePath, CopiesOptions{Minimum: options.Minimum, Verify: verifies})
	})
}

// CountVersionCopies is CountCopies for the versions that writes returned, so later changes of their
// paths do not affect it. It sends as many requests as the versions need.
func (c *Client) CountVersionCopies(ctx context.Context, request apitype.VersionCopiesRequest) (total apitype.Copies, err error) {
	for remaining := request.Versions; ; {
		pageLength := measurePage(remaining)
		request.Versions, remaining = remaining[:pageLength], remaining[pageLength:]
		page, err := sendJSON[apitype.Copies](ctx, c, http.MethodPost, "/v1/copies", request)
		if total = mergeCopies(total, page); err != nil || len(remaining) == 0 {
			return total, err
		}
	}
}

// WaitForVersionCopies is WaitForCopies for the versions of request.
func (c *Client) WaitForVersionCopies(ctx context.Context, request apitype.VersionCopiesRequest, reportProgress func(apitype.Copies)) (apitype.Copies, error) {
	return pollCopies(ctx, request.Verify, reportProgress, func(verifies bool) (apitype.Copies, error) {
		request.Verify = verifies
		return c.CountVersionCopies(ctx, request)
	})
}

// measurePage returns how many of versions fit one request.
func measurePage(versions []apitype.SavedVersion) (length int) {
	for pathBytes := 0; length < min(len(versions), apitype.MaxRequestVersions) && pathBytes < maxPagePathBytes; length++ {
		pathBytes += len(versions[length].Path)
	}
	return length
}

func mergeCopies(total, page apitype.Copies) apitype.Copies {
	if total.FileCount == 0 {
		return page
	}
	total.CopyCount, total.MaxCopyCount, total.Fingerprint = min(total.CopyCount, page.CopyCount), max(total.MaxCopyCount, page.MaxCopyCount), ""
	total.FileCount += page.FileCount
	total.ByteCount += page.ByteCount
	total.BelowMinimumCount += page.BelowMinimumCount
	total.BelowMinimum = append(total.BelowMinimum, page.BelowMinimum[:min(len(page.BelowMinimum), apitype.MaxListedCopies-len(total.BelowMinimum))]...)
	total.Versions = append(total.Versions, page.Versions...)
	for _, device := range page.Devices {
		index := slices.IndexFunc(total.Devices, func(other apitype.DeviceCopies) bool { return other.DeviceID == device.DeviceID })
		if index < 0 {
			total.Devices = append(total.Devices, device)
			continue
		}
		merged := &total.Devices[index]
		merged.FileCount, merged.ByteCount, merged.Reason = merged.FileCount+device.FileCount, merged.ByteCount+device.ByteCount, cmp.Or(device.Reason, merged.Reason)
		merged.Cause = cmp.Or(device.Cause, merged.Cause)
	}
	return total
}

func pollCopies(ctx context.Context, verifies bool, reportProgress func(apitype.Copies), countCopies func(verifies bool) (apitype.Copies, error)) (apitype.Copies, error) {
	startTime := time.Now()
	for interval := minCopiesPollInterval; ; interval = min(2*interval, maxCopiesPollInterval) {
		copies, err := countCopies(false)
		if err == nil && copies.BelowMinimumCount == 0 && verifies {
			reportProgress(copies)
			copies, err = countCopies(true)
		}
		switch {
		case errors.Is(err, errcode.CatchingUp):
		case err != nil || copies.BelowMinimumCount == 0:
			return copies, err
		case copies.MaxCopyCount < copies.Minimum && time.Since(startTime) > keeperTimeout:
			return copies, newTooFewKeepersError(copies)
		default:
			reportProgress(copies)
		}
		if timing.Sleep(ctx, interval) != nil {
			return copies, cmp.Or(err, context.Cause(ctx))
		}
	}
}

// SummarizeCopies returns the subscribed projects that are below min_copies.
func (c *Client) SummarizeCopies(ctx context.Context) (apitype.CopiesSummary, error) {
	return getJSON[apitype.CopiesSummary](ctx, c, "/v1/copies", nil)
}

// EvictPath frees the peer's copy of a file or directory. The error has the code "conflict" unless
// min_copies other devices verify theirs.
func (c *Client) EvictPath(ctx context.Context, remotePath string) (apitype.Eviction, error) {
	return sendJSON[apitype.Eviction](ctx, c, http.MethodPost, "/v1/evict", apitype.PathRequest{Path: remotePath})
}

// FetchPath reverses EvictPath and returns once the files are complete on the peer.
func (c *Client) FetchPath(ctx context.Context, remotePath string) (apitype.FetchResult, error) {
	return sendJSON[apitype.FetchResult](ctx, c, http.MethodPost, "/v1/fetch", apitype.PathRequest{Path: remotePath})
}

// PinPath makes the peer hold the current files at or below remotePath, later ones included. They arrive in the background.
func (c *Client) PinPath(ctx context.Context, remotePath string) (apitype.PinResult, error) {
	return sendJSON[apitype.PinResult](ctx, c, http.MethodPost, "/v1/pin", apitype.PathRequest{Path: remotePath})
}

// UnpinPath ends the pins at or below remotePath, and returns the remaining ones. It frees nothing by itself.
func (c *Client) UnpinPath(ctx context.Context, remotePath string) (apitype.PinList, error) {
	return sendJSON[apitype.PinList](ctx, c, http.MethodPost, "/v1/unpin", apitype.PathRequest{Path: remotePath})
}

// ListPins returns the peer's pins.
func (c *Client) ListPins(ctx context.Context) (apitype.PinList, error) {
	return getJSON[apitype.PinList](ctx, c, "/v1/pins", nil)
}

// DropProject ends the peer's subscription to a project and frees its content, on EvictPath's condition.
func (c *Client) DropProject(ctx context.Context, name string) (apitype.Eviction, error) {
	return callRoute[apitype.Eviction](ctx, c, http.MethodPost, "/v1/drop/"+name, nil, nil)
}

// DiscardProject is DropProject, except that a peer without write access also frees the work that it could not send.
func (c *Client) DiscardProject(ctx context.Context, name string) (apitype.Eviction, error) {
	return callRoute[apitype.Eviction](ctx, c, http.MethodPost, "/v1/drop/"+name, url.Values{"discard": {"true"}}, nil)
}

// ReclaimSpace frees the space of aborted writes, and of evicted files that were read again and that another device confirms.
func (c *Client) ReclaimSpace(ctx context.Context) (apitype.Eviction, error) {
	return callRoute[apitype.Eviction](ctx, c, http.MethodPost, "/v1/reclaim", nil, nil)
}

// ReclaimCache is ReclaimSpace that also frees the cached files of followed projects.
func (c *Client) ReclaimCache(ctx context.Context) (apitype.Eviction, error) {
	return callRoute[apitype.Eviction](ctx, c, http.MethodPost, "/v1/reclaim", url.Values{"cache": {"true"}}, nil)
}

// VerifyStore makes the peer hash everything that it stores and repair what is damaged.
func (c *Client) VerifyStore(ctx context.Context, request apitype.VerifyRequest) (apitype.VerifyReport, error) {
	return sendJSON[apitype.VerifyReport](ctx, c, http.MethodPost, "/v1/verify", request)
}

// CompareContent counts the blobs of project that only the peer or only device holds. It reads no blob.
func (c *Client) CompareContent(ctx context.Context, project, device string) (apitype.ContentDifference, error) {
	return sendJSON[apitype.ContentDifference](ctx, c, http.MethodPost, "/v1/compare", apitype.CompareRequest{Project: project, Device: device})
}
