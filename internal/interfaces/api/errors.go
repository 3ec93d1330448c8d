package api

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

const (
	// maxUnreadBodySize is the size of request body that net/http discards by itself.
	maxUnreadBodySize = 256 << 10
	drainTimeout      = 2 * time.Second
)

// statusError is an error for which HTTP prescribes the status.
type statusError struct {
	error
	status int
	// header has the fields that HTTP prescribes with the status.
	header http.Header
}

func (e statusError) Unwrap() error { return e.error }

func selectStatus(code errcode.Code) int {
	switch code {
	case errcode.Invalid:
		return http.StatusBadRequest
	case errcode.Unauthorized:
		return http.StatusUnauthorized
	case errcode.Forbidden:
		return http.StatusForbidden
	case errcode.NotFound:
		return http.StatusNotFound
	case errcode.Conflict, errcode.NotSubscribed:
		return http.StatusConflict
	case errcode.Locked:
		return http.StatusLocked
	case errcode.TooLarge:
		return http.StatusRequestEntityTooLarge
	case errcode.Incomplete, errcode.CatchingUp:
		return http.StatusServiceUnavailable
	case errcode.UpgradeRequired:
		return http.StatusNotImplemented
	case errcode.DiskFull:
		return http.StatusInsufficientStorage
	}
	return http.StatusInternalServerError
}

func (c *call) writeError(err error) {
	header, code := c.writer.Header(), errcode.Classify(err)
	clear(header)
	setSecurityHeaders(header)
	c.status, c.preconditions = selectStatus(code), nil
	if prescribed, isPrescribed := errors.AsType[statusError](err); isPrescribed {
		c.status = prescribed.status
		maps.Copy(header, prescribed.header)
	}
	if c.status == http.StatusNotModified {
		c.writer.WriteHeader(c.status)
		return
	}
	if code == errcode.Unauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	if c.request.ContentLength < 0 || c.request.ContentLength >= maxUnreadBodySize {
		header.Set("Connection", "close")
		defer c.drainRequest()
	}
	body := apitype.Error{Code: code, Message: err.Error()}
	if detailed, isDetailed := errors.AsType[*apitype.Error](err); isDetailed {
		body.Availability = detailed.Availability
	}
	_ = writeJSON(c, body) // It fails only if the client is gone.
}

// drainRequest sends the response and then discards the request body for a limited time. A client that reads
// only after it has sent everything would otherwise get a connection reset instead of the error.
func (c *call) drainRequest() {
	controller := http.NewResponseController(c.writer)
	if errors.Join(controller.EnableFullDuplex(), controller.Flush(), controller.SetReadDeadline(time.Now().Add(drainTimeout))) == nil {
		_, _ = io.Copy(io.Discard, c.request.Body)
	}
}
