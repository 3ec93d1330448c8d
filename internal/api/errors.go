package api

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/errcode"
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
	// contentRange is the value of the Content-Range header, if there is one.
	contentRange string
}

func (e statusError) Unwrap() error { return e.error }

func selectStatus(code errcode.Code) int {
	switch code {
	case errcode.Invalid:
		return http.StatusBadRequest
	case errcode.Unauthorized:
		return http.StatusUnauthorized
	case errcode.NotFound:
		return http.StatusNotFound
	case errcode.Conflict, errcode.NotSubscribed:
		return http.StatusConflict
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
	c.status = selectStatus(code)
	if prescribed, isPrescribed := errors.AsType[statusError](err); isPrescribed {
		if c.status = prescribed.status; prescribed.contentRange != "" {
			header.Set("Content-Range", prescribed.contentRange)
		}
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
