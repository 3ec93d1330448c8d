package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
)

// ListOptions select one page of a directory's children.
type ListOptions struct {
	// Limit is the page size. 0 selects the peer's default.
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
	// Prefix limits the listing to the children whose name starts with it, and their conflict copies.
	Prefix string
	// Deleted lists the deleted children instead of the current ones.
	Deleted bool
	// Wait is the maximum time to wait for the project to catch up.
	Wait time.Duration
}

// GetEntry returns the entry at remotePath. A directory comes with one page of its children.
func (c *Client) GetEntry(ctx context.Context, remotePath string, options ListOptions) (apitype.Entry, error) {
	query := url.Values{}
	setOption(query, "limit", options.Limit)
	setOption(query, "cursor", options.Cursor)
	setOption(query, "prefix", options.Prefix)
	setOption(query, "deleted", options.Deleted)
	setOption(query, "wait", options.Wait)
	return getJSON[apitype.Entry](ctx, c, "/v1/entries/"+remotePath, query)
}

// ListEntries iterates over all children of a directory, one page at a time. For a file it yields the
// file itself. An error is the last element. It has the code "conflict" if another entry takes the path meanwhile.
func (c *Client) ListEntries(ctx context.Context, remotePath string, options ListOptions) iter.Seq2[apitype.Entry, error] {
	return func(yield func(apitype.Entry, error) bool) {
		var firstPage apitype.Entry
		for pageOptions := options; ; {
			page, err := c.GetEntry(ctx, remotePath, pageOptions)
			if firstPage.Type == "" {
				firstPage = page
			} else if err == nil && !page.IsSameDirectory(firstPage) {
				page, err = apitype.Entry{}, apitype.CodeConflict.Errorf("directory %q was replaced while it was listed; list it again", remotePath)
			}
			if err != nil || page.Type != apitype.TypeDirectory {
				yield(page, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if pageOptions.Cursor = page.NextCursor; page.NextCursor == "" {
				return
			}
		}
	}
}

// CreateDirectory creates the directory remotePath and its missing parents. An existing directory is no error.
func (c *Client) CreateDirectory(ctx context.Context, remotePath string) (apitype.Mutation, error) {
	return callRoute[apitype.Mutation](ctx, c, http.MethodPut, "/v1/directories/"+remotePath, nil, nil)
}

// UpdateMetadata changes the tags and attributes of the entry at remotePath.
func (c *Client) UpdateMetadata(ctx context.Context, remotePath string, update apitype.MetadataUpdate) (apitype.Mutation, error) {
	return sendJSON[apitype.Mutation](ctx, c, http.MethodPatch, "/v1/entries/"+remotePath, update)
}

// Move renames the entry at the remote path source to destination, which may be in another project.
func (c *Client) Move(ctx context.Context, source, destination string) (apitype.Mutation, error) {
	return c.MoveEntry(ctx, apitype.MoveRequest{Source: source, Destination: destination})
}

// MoveEntry is Move with the options of a request.
func (c *Client) MoveEntry(ctx context.Context, request apitype.MoveRequest) (apitype.Mutation, error) {
	return sendJSON[apitype.Mutation](ctx, c, http.MethodPost, "/v1/move", request)
}

// GetHistory returns the versions that remotePath has had, and the values that its attributes have had.
func (c *Client) GetHistory(ctx context.Context, remotePath string) (apitype.History, error) {
	return getJSON[apitype.History](ctx, c, "/v1/history/"+remotePath, nil)
}

// ListHistory returns the versions that remotePath has had, newest first.
func (c *Client) ListHistory(ctx context.Context, remotePath string) ([]apitype.Version, error) {
	history, err := c.GetHistory(ctx, remotePath)
	return history.Versions, err
}
