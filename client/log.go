package client

import (
	"context"
	"net/url"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
)

// LogQuery selects the changes that satisfy every field that is not zero.
type LogQuery struct {
	// Since and Until are inclusive, and apply to the author's clock.
	Since, Until time.Time
	Member       string
	// Limit is the maximum number of changes in the page. The default is 100, and the peer returns at most 10,000.
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
}

// GetLog returns a page of the changes at or below the remote path scope, or in all subscribed projects if scope is empty.
func (c *Client) GetLog(ctx context.Context, scope string, query LogQuery) (apitype.LogPage, error) {
	values := url.Values{}
	setTimeOption(values, "since", query.Since)
	setTimeOption(values, "until", query.Until)
	setOption(values, "member", query.Member)
	setOption(values, "limit", query.Limit)
	setOption(values, "cursor", query.Cursor)
	return getJSON[apitype.LogPage](ctx, c, "/v1/log/"+scope, values)
}

// DiffOptions selects the versions that GetDiff compares. Each is a claim from the file's history.
type DiffOptions struct {
	// Version is the old side. The default is the other side of a conflict, or else the previous version.
	Version string
	// NewVersion is the new side. The default is the current version.
	NewVersion string
	// Limit is the maximum number of lines in the hunks. The default is a million.
	Limit int
	// Wait is the maximum duration of the fetch of each version. The default is 30 seconds.
	Wait string
}

// GetDiff compares two versions of the file at remotePath by lines.
func (c *Client) GetDiff(ctx context.Context, remotePath string, options DiffOptions) (apitype.Diff, error) {
	values := url.Values{}
	setOption(values, "version", options.Version)
	setOption(values, "new_version", options.NewVersion)
	setOption(values, "limit", options.Limit)
	setOption(values, "wait", options.Wait)
	return getJSON[apitype.Diff](ctx, c, "/v1/diff/"+remotePath, values)
}
