package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"github.com/permanode-mesh/pmesh/apitype"
)

// LockFile takes the lock of the file at remotePath, or of the bundle that contains it. It fails with apitype.CodeLocked
// if another device holds it. If no other device answers, the lock is saved and the result is not Confirmed.
func (c *Client) LockFile(ctx context.Context, remotePath string) (apitype.FileLock, error) {
	return callRoute[apitype.FileLock](ctx, c, http.MethodPut, "/v1/locks/"+remotePath, nil, nil)
}

// UnlockFile ends the peer's lock, or with isForced that of any device. The result has no Claim if there was no lock.
func (c *Client) UnlockFile(ctx context.Context, remotePath string, isForced bool) (apitype.Mutation, error) {
	query := url.Values{"force": {strconv.FormatBool(isForced)}}
	return callRoute[apitype.Mutation](ctx, c, http.MethodDelete, "/v1/locks/"+remotePath, query, nil)
}

// ListLocks yields the locks at or below scope, or those of all subscribed projects if it is empty.
func (c *Client) ListLocks(ctx context.Context, scope string) iter.Seq2[apitype.FileLock, error] {
	return streamList[apitype.FileLock](ctx, c, "/v1/locks/"+scope, nil)
}
