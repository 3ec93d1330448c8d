package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

// PutOptions are the options of PutFile.
type PutOptions struct {
	// Base is the claim of the version that the content was made from. Only that version is superseded.
	Base string
	// ModTime defaults to the peer's current time. One before the year 1678 or after 2262 is clamped.
	ModTime    time.Time
	Executable bool
	// Symlink saves a symlink whose target is the content.
	Symlink bool
	// Size is 0 or the exact length of the content. An io.WriterTo whose Len method confirms it gets the connection.
	Size int64
}

// PutFile streams content to remotePath and returns once it is durable. If content fails, nothing is saved.
// Like net/http, it closes content if that is an io.Closer.
func (c *Client) PutFile(ctx context.Context, remotePath string, content io.Reader, options PutOptions) (apitype.Entry, error) {
	query := url.Values{}
	setOption(query, "base", options.Base)
	if !options.ModTime.IsZero() {
		setTimeOption(query, "mtime", time.Unix(0, units.ConvertToUnixNano(options.ModTime)))
	}
	setOption(query, "executable", options.Executable)
	setOption(query, "symlink", options.Symlink)
	request, err := c.newRequest(ctx, http.MethodPut, "/v1/files/"+remotePath, query, content)
	if err != nil {
		return apitype.Entry{}, err
	}
	if options.Size > 0 && content != nil {
		request.ContentLength, request.Body, request.GetBody = options.Size, newSizedBody(request.Body, content, options.Size), nil
	}
	return receiveJSON[apitype.Entry](c, request)
}

// ReadOptions are the options of OpenFile.
type ReadOptions struct {
	// Wait is the maximum time to wait for incomplete content.
	Wait time.Duration
	// Previous selects the last complete version if the current one is incomplete.
	Previous bool
	// Version is the claim of a version from the history.
	Version string
	// Offset and Length select a byte range. A Length of 0 reads to the end.
	Offset, Length int64
	// Sidecars is only for OpenFile. apitype.SidecarsApply excludes a byte range.
	Sidecars apitype.SidecarMode
}

func (o ReadOptions) encodeQuery() url.Values {
	query := url.Values{}
	setOption(query, "wait", o.Wait)
	setOption(query, "previous", o.Previous)
	setOption(query, "version", o.Version)
	return query
}

// File is a stream of one version's bytes. Read fails, and never returns io.EOF, if the peer aborts the response.
type File struct {
	io.ReadCloser
	// Size is the length of the stream.
	Size  int64
	Ref   string
	Claim string
	// IsPrevious reports that this is an older version because the current one is incomplete.
	IsPrevious bool
	// IsImage reports that this is a SQLite database with its stored log or journal applied. Ref is then empty.
	IsImage      bool
	IsExecutable bool
	IsSymlink    bool
	ModTime      time.Time
}

// OpenFile starts to read the file, or the symlink's target, at remotePath. The caller closes the result.
func (c *Client) OpenFile(ctx context.Context, remotePath string, options ReadOptions) (*File, error) {
	if options.Sidecars == apitype.SidecarsApply && (options.Offset != 0 || options.Length != 0) {
		return nil, apitype.CodeInvalid.Errorf("option Sidecars %q excludes Offset and Length", options.Sidecars)
	}
	query := options.encodeQuery()
	setOption(query, "sidecars", options.Sidecars)
	request, err := c.newRequest(ctx, http.MethodGet, "/v1/files/"+remotePath, query, nil)
	if err != nil {
		return nil, err
	}
	if options.Length != 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", options.Offset, options.Offset+options.Length-1))
	} else if options.Offset != 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", options.Offset))
	}
	response, err := c.sendRequest(request) //nolint:bodyclose // The caller closes the File.
	if err != nil {
		return nil, err
	}
	modTime, err := time.Parse(time.RFC3339, response.Header.Get(apitype.HeaderModTime))
	if err != nil {
		response.Body.Close()
		return nil, fmt.Errorf("response header %s: %w", apitype.HeaderModTime, err)
	}
	return &File{
		ReadCloser:   response.Body,
		Size:         response.ContentLength,
		Ref:          strings.Trim(response.Header.Get("ETag"), `"`),
		Claim:        response.Header.Get(apitype.HeaderClaim),
		IsPrevious:   response.Header.Get(apitype.HeaderPrevious) == "true",
		IsImage:      response.Header.Get(apitype.HeaderImage) == "true",
		IsExecutable: response.Header.Get(apitype.HeaderExecutable) == "true",
		IsSymlink:    response.Header.Get(apitype.HeaderSymlink) == "true",
		ModTime:      modTime,
	}, nil
}

// ReadFile is OpenFile for a file that fits in memory.
func (c *Client) ReadFile(ctx context.Context, remotePath string, options ReadOptions) ([]byte, error) {
	file, err := c.OpenFile(ctx, remotePath, options)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// DeleteOptions are the options of Delete.
type DeleteOptions struct {
	// Recursive allows deleting a directory that has children.
	Recursive bool
	// Base is the claim of the only version to delete.
	Base string
	// Permanode makes the delete fail if remotePath lists another entry.
	Permanode string
	// Sidecars, if it is apitype.SidecarsIgnore, allows deleting the log or the journal that a listed database needs.
	Sidecars apitype.SidecarMode
}

// Delete deletes the entry at remotePath. Its versions stay in the history.
func (c *Client) Delete(ctx context.Context, remotePath string, options DeleteOptions) (apitype.Mutation, error) {
	query := url.Values{}
	setOption(query, "recursive", options.Recursive)
	setOption(query, "sidecars", options.Sidecars)
	setOption(query, "permanode", options.Permanode)
	setOption(query, "base", options.Base)
	return callRoute[apitype.Mutation](ctx, c, http.MethodDelete, "/v1/files/"+remotePath, query, nil)
}

// GetBlob returns the verified bytes of the blob with the hexadecimal ref.
func (c *Client) GetBlob(ctx context.Context, ref string) ([]byte, error) {
	stream, err := c.openStream(ctx, http.MethodGet, "/v1/blobs/"+ref, nil, nil)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return io.ReadAll(stream)
}
