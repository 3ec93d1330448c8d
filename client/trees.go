package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/permanode-mesh/pmesh/apitype"
)

// PutTree saves the members of a tar stream below the directory remotePath. After an error, some whole files
// may have been saved. Like net/http, it closes archive if that is an io.Closer.
func (c *Client) PutTree(ctx context.Context, remotePath string, archive io.Reader) (apitype.ImportResult, error) {
	return c.ImportTree(ctx, remotePath, archive, ImportOptions{})
}

// AddTree is PutTree, except that it fails with the code "conflict" instead of replacing different content.
func (c *Client) AddTree(ctx context.Context, remotePath string, archive io.Reader) (apitype.ImportResult, error) {
	return c.ImportTree(ctx, remotePath, archive, ImportOptions{IsExclusive: true})
}

// ImportOptions modifies ImportTree.
type ImportOptions struct {
	// IsExclusive selects the behavior of AddTree.
	IsExclusive bool
	// ListsVersions makes the result list the version of each saved file.
	ListsVersions bool
	// IsBundle means that the tree is a whole bundle. It then replaces all members of a bundle at remotePath.
	IsBundle bool
	// IsPartial continues past the entries that the peer refuses, and lists them in the result.
	IsPartial bool
	// Evicts makes the peer free the earlier files of the archive when it needs space, and wait for their confirmations.
	Evicts bool
	// CopyCount keeps the peer from freeing a file by itself until that many other devices confirm it.
	CopyCount int
}

// ImportTree is PutTree with options.
func (c *Client) ImportTree(ctx context.Context, remotePath string, archive io.Reader, options ImportOptions) (apitype.ImportResult, error) {
	query := url.Values{}
	setOption(query, "exclusive", options.IsExclusive)
	setOption(query, "bundle", options.IsBundle)
	setOption(query, "partial", options.IsPartial)
	setOption(query, "evict", options.Evicts)
	setOption(query, "copies", options.CopyCount)
	setOption(query, "versions", options.ListsVersions)
	return callRoute[apitype.ImportResult](ctx, c, http.MethodPut, "/v1/trees/"+remotePath, query, archive)
}

// Tree is a tar stream of a directory's descendants in depth-first order. Read fails if the peer aborts it.
type Tree struct {
	io.ReadCloser
	// Size is the total size of the files when the stream started.
	Size int64
	// IsBundle reports that the directory is a bundle.
	IsBundle bool
	// IsPrevious reports that the directory is at or in an earlier version of a bundle, because the current one is incomplete.
	IsPrevious bool
	// UnavailableCount is the number of files and bundles that the stream of OpenPartialTree is known to lack.
	UnavailableCount int
}

// OpenTree starts to read the directory remotePath, with options.Wait, options.Previous and, in a bundle, options.Version.
// The caller closes the result.
func (c *Client) OpenTree(ctx context.Context, remotePath string, options ReadOptions) (*Tree, error) {
	return c.openTree(ctx, remotePath, options.encodeQuery())
}

// OpenPartialTree is OpenTree, except that the stream has an error record for each file or bundle that cannot be read,
// and continues. The reader must interpret those records, which docs/api.md describes.
func (c *Client) OpenPartialTree(ctx context.Context, remotePath string, options ReadOptions) (*Tree, error) {
	query := options.encodeQuery()
	setOption(query, "partial", true)
	return c.openTree(ctx, remotePath, query)
}

func (c *Client) openTree(ctx context.Context, remotePath string, query url.Values) (*Tree, error) {
	request, err := c.newRequest(ctx, http.MethodGet, "/v1/trees/"+remotePath, query, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	size, err := strconv.ParseInt(response.Header.Get(apitype.HeaderTreeSize), 10, 64)
	if err != nil {
		response.Body.Close()
		return nil, fmt.Errorf("response header %s: %w", apitype.HeaderTreeSize, err)
	}
	unavailableCount, _ := strconv.Atoi(response.Header.Get(apitype.HeaderUnavailableCount)) // It is absent without partial=true.
	return &Tree{
		ReadCloser: response.Body, Size: size, UnavailableCount: unavailableCount,
		IsBundle: response.Header.Get(apitype.HeaderBundle) == "true", IsPrevious: response.Header.Get(apitype.HeaderPrevious) == "true",
	}, nil
}
