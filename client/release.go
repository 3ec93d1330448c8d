package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// ReleaseSaved frees the peer's copies of those versions that enough other devices confirm now. It sends as many
// requests as the versions need.
func (c *Client) ReleaseSaved(ctx context.Context, request apitype.ReleaseRequest) (apitype.Release, error) {
	total := apitype.Release{States: []apitype.ReleaseState{}, CanConfirm: true}
	for remaining := request.Versions; len(remaining) > 0; {
		pageLength := measurePage(remaining)
		request.Versions, remaining = remaining[:pageLength], remaining[pageLength:]
		page, err := sendJSON[apitype.Release](ctx, c, http.MethodPost, "/v1/release", request)
		if err != nil {
			return total, err
		}
		total.States, total.FreedBytes = append(total.States, page.States...), total.FreedBytes+page.FreedBytes
		total.RequiredCount, total.CanConfirm = max(total.RequiredCount, page.RequiredCount), total.CanConfirm && page.CanConfirm
		if page.Reason != "" {
			total.Reason = page.Reason
		}
	}
	return total, nil
}

// WaitForRelease repeats ReleaseSaved until every version is confirmed, and returns the number that the peer keeps
// for another reason. reportProgress gets the number of unconfirmed versions after each earlier attempt.
// The error has the code "incomplete" if too few other devices keep or host the project.
func (c *Client) WaitForRelease(ctx context.Context, request apitype.ReleaseRequest, reportProgress func(unconfirmedCount int, reason string)) (keptCount int, err error) {
	startTime := time.Now()
	for interval := minCopiesPollInterval; ; interval = min(2*interval, maxCopiesPollInterval) {
		result, err := c.ReleaseSaved(ctx, request)
		if ctx.Err() != nil {
			return keptCount, context.Cause(ctx)
		}
		var unconfirmed []apitype.SavedVersion
		for index, state := range result.States {
			switch state {
			case apitype.ReleaseUnconfirmed:
				unconfirmed = append(unconfirmed, request.Versions[index])
			case apitype.ReleaseKept:
				keptCount++
			}
		}
		if request.Versions = unconfirmed; len(unconfirmed) == 0 || err != nil {
			return keptCount, err
		}
		if !result.CanConfirm && time.Since(startTime) > keeperTimeout {
			return keptCount, errcode.Incomplete.Errorf(`%d other devices must confirm each file, but fewer keep or host the project; run "pmesh project keep" on them`, result.RequiredCount)
		}
		reportProgress(len(unconfirmed), result.Reason)
		if timing.Sleep(ctx, interval) != nil {
			return keptCount, context.Cause(ctx)
		}
	}
}

// CheckContents counts the copies that the bytes with each of the given refs have in the subscribed projects. It
// sends as many requests as the refs need.
func (c *Client) CheckContents(ctx context.Context, request apitype.CheckRequest) (total apitype.CheckResult, err error) {
	for request.Contents = range slices.Chunk(request.Contents, apitype.MaxCheckedContents) {
		page, err := sendJSON[apitype.CheckResult](ctx, c, http.MethodPost, "/v1/check", request)
		if err != nil {
			return total, err
		}
		total.Contents = append(total.Contents, page.Contents...)
	}
	return total, nil
}
