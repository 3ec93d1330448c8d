package api

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/permanode-mesh/pmesh/apitype"
)

const listBufferSize = 32 << 10

// call is one authorized request and its response.
type call struct {
	ctx     context.Context
	request *http.Request
	// operand is the unescaped path after the route's pattern.
	operand string
	query   url.Values
	// preconditions is nil for an unconditional request, and once those of a read have been evaluated.
	preconditions *preconditions

	writer http.ResponseWriter
	// status is sent by the first Write, so that an error before the first byte can still be reported.
	status     int
	hasStarted bool
	// skippedProjects follows the items of streamJSON.
	skippedProjects []apitype.SkippedProject
}

func (c *call) isRead() bool {
	return c.request.Method == http.MethodGet || c.request.Method == http.MethodHead
}

// checkRead evaluates the preconditions of a read, once.
func (c *call) checkRead(current validators) error {
	pending := c.preconditions
	c.preconditions = nil
	return pending.checkTarget(current)
}

// Write writes to the response body. The first call fails if a precondition of a read does.
func (c *call) Write(data []byte) (int, error) {
	if !c.hasStarted {
		if c.isRead() {
			if err := c.checkRead(validators{exists: true, entityTag: c.writer.Header().Get("ETag")}); err != nil {
				return 0, err
			}
		}
		c.hasStarted = true
		c.writer.WriteHeader(c.status)
	}
	return c.writer.Write(data)
}

func (c *call) writeBody(contentType string, body []byte) error {
	c.writer.Header().Set("Content-Type", contentType)
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, err := c.Write(body)
	return err
}

func writeJSON[Response any](call *call, response Response) error {
	body, err := json.Marshal(response)
	if err != nil {
		return err
	}
	return call.writeBody("application/json", append(body, '\n'))
}

// respond adapts a function that writes the response itself.
func respond(serve func(*call) error) handler { return handler{serve: serve} }

// respondJSON adapts a function that returns the response.
func respondJSON[Response any](handle func(*call) (Response, error)) handler {
	return respond(func(call *call) error {
		response, err := handle(call)
		if err != nil {
			return err
		}
		return writeJSON(call, response)
	})
}

// exchangeJSON adapts a function that takes the decoded request body and returns the response.
func exchangeJSON[Request, Response any](handle func(*call, Request) (Response, error)) handler {
	return respondJSON(func(call *call) (response Response, err error) {
		request, err := readJSON[Request](call)
		if err != nil {
			return response, err
		}
		return handle(call, request)
	}).withBody()
}

// streamJSON adapts a function that emits any number of items. The response is {"field": [items]}.
func streamJSON[Item any](field string, handle func(call *call, emit func(Item) error) error) handler {
	return respond(func(call *call) error {
		call.writer.Header().Set("Content-Type", "application/json")
		output := bufio.NewWriterSize(call, listBufferSize)
		encoder, separator := json.NewEncoder(output), ""
		fmt.Fprintf(output, "{%q:[", field)
		err := handle(call, func(item Item) error {
			fmt.Fprint(output, separator)
			separator = ","
			return encoder.Encode(item)
		})
		if err != nil {
			return err
		}
		if fmt.Fprint(output, "]"); len(call.skippedProjects) > 0 {
			fmt.Fprint(output, `,"skipped_projects":`)
			if err := encoder.Encode(call.skippedProjects); err != nil {
				return err
			}
		}
		fmt.Fprintln(output, "}")
		return output.Flush()
	})
}

// adaptHandler adapts a standard handler.
func adaptHandler(handle http.HandlerFunc) handler {
	return respond(func(call *call) error {
		handle(call.writer, call.request)
		return nil
	})
}
