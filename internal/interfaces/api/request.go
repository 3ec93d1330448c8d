package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const maxJSONSize = 1 << 20

// readJSON decodes the request body. It refuses unknown fields, so that a misspelled one is not taken for success.
func readJSON[Request any](call *call) (Request, error) {
	return readLargeJSON[Request](call, maxJSONSize)
}

// readLargeJSON is readJSON for a body of up to maxSize bytes, which is a multiple of 1 MiB.
func readLargeJSON[Request any](call *call, maxSize int64) (request Request, err error) {
	var body []byte
	if call.request.ContentLength <= maxSize {
		if body, err = io.ReadAll(io.LimitReader(uploadReader{call.request.Body}, maxSize+1)); err != nil {
			return request, err
		}
	}
	if max(call.request.ContentLength, int64(len(body))) > maxSize {
		return request, errcode.TooLarge.Errorf("the JSON request exceeds the limit of %d bytes (%d MiB)", maxSize, maxSize>>20)
	}
	if !utf8.Valid(body) || hasUnpairedSurrogate(body) {
		return request, errcode.Invalid.Errorf("the JSON request is not valid UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		return request, errcode.Invalid.Errorf("decode the JSON request: %w", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return request, errcode.Invalid.Errorf("the JSON request has data after its first value")
	}
	return request, checkUniqueKeys(json.NewDecoder(bytes.NewReader(body)), false)
}

// jsonEscape matches a surrogate pair, a single surrogate, or the start of any other escape.
var jsonEscape = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|ud[89a-f]..|.)`)

// hasUnpairedSurrogate reports whether body has such an escape, which encoding/json decodes as U+FFFD.
func hasUnpairedSurrogate(body []byte) bool {
	for match := jsonEscape.FindIndex(body); match != nil; match = jsonEscape.FindIndex(body) {
		if match[1]-match[0] == len(`\ud800`) {
			return true
		}
		body = body[match[1]:]
	}
	return false
}

// checkUniqueKeys consumes one valid JSON value, and refuses a repeated key, whose earlier value encoding/json drops.
// That matches field names in any letter case. isMap marks the only object whose keys are not field names.
func checkUniqueKeys(decoder *json.Decoder, isMap bool) error {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	for isSeen := map[string]bool{}; decoder.More(); {
		var key string
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			if key = token.(string); !isMap {
				key = strings.ToLower(strings.ToUpper(key))
			}
			if isSeen[key] {
				return errcode.Invalid.Errorf("the JSON request repeats the key %.80q", token)
			}
			isSeen[key] = true
		}
		if err := checkUniqueKeys(decoder, key == "attributes"); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// parameters collects the errors of parsing a request's options. The caller checks err after the last one.
type parameters struct {
	values url.Values
	err    error
}

func (c *call) parseQuery() *parameters {
	return &parameters{values: c.query}
}

// parseOption parses a query parameter. An absent one gives the zero value.
func parseOption[Value any](p *parameters, name string, parse func(string) (Value, error)) (value Value) {
	if !p.values.Has(name) {
		return value
	}
	value, err := parse(p.values.Get(name))
	if err != nil && p.err == nil {
		p.err = errcode.Invalid.Errorf("parameter %s: %w", name, err)
	}
	return value
}

// parseField parses a string of a JSON request. An empty one gives the zero value.
func parseField[Value any](name, text string, parse func(string) (Value, error)) (value Value, err error) {
	if text == "" {
		return value, nil
	}
	if value, err = parse(text); err != nil {
		err = errcode.Invalid.Errorf("field %s: %w", name, err)
	}
	return value, err
}

// parseID parses the id of a version, a permanode or a subtree. It refuses the zero ref, which stands for an absent option.
func parseID(text string) (blob.Ref, error) {
	id, err := blob.ParseRef(text)
	if err == nil && id.IsZero() {
		err = errors.New("the id consists of zeros")
	}
	return id, err
}

func parseLimit(text string) (int, error) {
	limit, err := strconv.Atoi(strings.TrimSpace(text))
	if (err != nil && !errors.Is(err, strconv.ErrRange)) || limit < 1 {
		return 0, fmt.Errorf("%.80q is not a positive integer", text)
	}
	return limit, nil
}

func parseDeadline(text string) (time.Time, error) {
	timeout, err := units.ParseDuration(text)
	return time.Now().Add(timeout), err
}

func (s *Server) parseTime(text string) (time.Time, error) {
	return units.ParseTime(text, s.peer.Now())
}

func newIntegerParser(maximum int64) func(string) (int64, error) {
	return func(text string) (int64, error) {
		value, err := strconv.ParseInt(text, 10, 64)
		if err != nil || value < 0 || value > maximum {
			return 0, errcode.Invalid.Errorf("%.80q is not an integer from 0 to %d", text, maximum)
		}
		return value, nil
	}
}
