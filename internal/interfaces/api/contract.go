package api

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/web"
)

// maxEmptyBodySize bounds the body of a request that takes none: white space, or an empty JSON value.
const maxEmptyBodySize = 64

// handler answers a call, and declares the parts of a request that it reads. checkRequest refuses every other
// part before serve runs, so no route acts on a request that it has understood only in part.
type handler struct {
	// serve's error is sent as JSON or, once the response has started, aborts the connection.
	serve func(*call) error
	// parameters are the names of the query parameters. repeatableParameters may occur several times.
	parameters, repeatableParameters []string
	readsBody                        bool
	// checksPreconditions is set for a mutation that passes call.preconditions to its write.
	checksPreconditions bool
}

func (h handler) withQuery(names ...string) handler {
	h.parameters = names
	return h
}

func (h handler) withRepeatable(names ...string) handler {
	h.repeatableParameters = names
	return h
}

func (h handler) withBody() handler {
	h.readsBody = true
	return h
}

func (h handler) withPreconditions() handler {
	h.checksPreconditions = true
	return h
}

// checkRequest fills call.query and call.preconditions, or returns an error for a part that h would ignore.
func (h handler) checkRequest(call *call) (err error) {
	if call.query, err = h.checkQuery(call); err != nil {
		return err
	}
	if err := h.checkBody(call.request); err != nil {
		return err
	}
	if call.preconditions, err = parsePreconditions(call.request.Header, call.isRead()); err != nil || call.isRead() {
		return err
	}
	for _, name := range []string{"Content-Range", "Range", "If-Range", "If-Modified-Since"} {
		if call.request.Header[name] != nil {
			return errcode.Invalid.Errorf("header %s is not supported with the method %s", name, call.request.Method)
		}
	}
	if call.preconditions != nil && !h.checksPreconditions {
		return call.preconditions.refuseMutation()
	}
	return nil
}

func (h handler) checkQuery(call *call) (url.Values, error) {
	query, err := url.ParseQuery(call.request.URL.RawQuery)
	if err != nil {
		return nil, errcode.Invalid.Errorf("query string: %w", err)
	}
	if call.isRead() && isSignable(call.request.URL.Path) {
		query.Del(web.SignatureParameter)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		isRepeatable := slices.Contains(h.repeatableParameters, name)
		switch {
		case !isRepeatable && !slices.Contains(h.parameters, name):
			known := strings.Join(slices.Concat(h.parameters, h.repeatableParameters), ", ")
			if known == "" {
				known = "no parameter"
			}
			return nil, errcode.Invalid.Errorf("parameter %.80q is unknown; this route takes %s", name, known)
		case !isRepeatable && len(query[name]) > 1:
			return nil, errcode.Invalid.Errorf("parameter %s is given %d times, but takes one value", name, len(query[name]))
		case slices.Contains(query[name], ""):
			return nil, errcode.Invalid.Errorf("parameter %s is empty; give it a value or omit it", name)
		}
	}
	return query, nil
}

func (h handler) checkBody(request *http.Request) error {
	for _, coding := range request.Header.Values("Content-Encoding") {
		if coding != "" && !strings.EqualFold(coding, "identity") {
			return statusError{
				status: http.StatusUnsupportedMediaType, header: http.Header{"Accept-Encoding": {"identity"}},
				error: errcode.Invalid.Errorf("header Content-Encoding is %.80q; send the body without an encoding", coding),
			}
		}
	}
	if h.readsBody || request.ContentLength == 0 {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(uploadReader{request.Body}, maxEmptyBodySize+1))
	if err == nil && (len(body) > maxEmptyBodySize || !slices.Contains([]string{"", "{}", "null"}, string(bytes.TrimSpace(body)))) {
		return errcode.Invalid.Errorf("%s %.200q takes no request body", request.Method, request.URL.Path)
	}
	return err
}
