package api

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// eventQueueCapacity is the number of events that a client may fall behind before it loses some.
const eventQueueCapacity = 1 << 16

func (s *Server) parseEventFilter(call *call) (filter event.Filter, err error) {
	options := call.parseQuery()
	if options.err != nil {
		return filter, options.err
	}
	knownTypes := []event.Type{event.Applied, event.Readable, event.TreeComplete, event.Type(apitype.EventLost)}
	for _, name := range options.values["type"] {
		if !slices.Contains(knownTypes, event.Type(name)) {
			return filter, errcode.Invalid.Errorf("parameter type is %.80q, not one of %v", name, knownTypes)
		}
		filter.Types = append(filter.Types, event.Type(name))
	}
	if filter.Types == nil {
		filter.Types = knownTypes
	}
	if options.values.Has("project") {
		filter.Project, err = s.peer.ResolveProject(call.ctx, options.values.Get("project"))
	}
	return filter, err
}

func (s *Server) streamEvents(call *call) error {
	filter, err := s.parseEventFilter(call)
	if err != nil {
		return err
	}
	subscription := s.peer.Bus().Subscribe(filter, eventQueueCapacity)
	defer subscription.Close()
	call.writer.Header().Set("Content-Type", "text/event-stream")
	controller := http.NewResponseController(call.writer)
	for _, err = call.Write(nil); err == nil && call.request.Method != http.MethodHead; {
		if err := controller.Flush(); err != nil {
			return err
		}
		select {
		case <-call.ctx.Done():
			return nil
		case <-s.stopping:
			return nil
		case <-subscription.Ready():
			err = s.writeQueuedEvents(call, subscription)
		}
	}
	return err
}

func (s *Server) writeQueuedEvents(call *call, subscription *event.Subscription) (err error) {
	const eventSize, maxBufferSize = 320, 64 << 10
	events, hasOverflowed := subscription.TakeEvents()
	if hasOverflowed {
		events = append(events, event.Event{Type: event.Type(apitype.EventLost), Time: time.Now()})
	}
	buffer := make([]byte, 0, min(eventSize*len(events), maxBufferSize))
	var projectName []byte
	for index := range events {
		if index == 0 || events[index].Project != events[index-1].Project {
			project, _ := s.peer.Catalog().GetProject(events[index].Project)
			if projectName, err = json.Marshal(project.Name); err != nil {
				return err
			}
		}
		buffer = appendEvent(buffer, &events[index], projectName)
		if index == len(events)-1 || len(buffer) > maxBufferSize-eventSize {
			if _, err := call.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	return nil
}

// appendEvent appends a server-sent event whose data is an apitype.Event. It avoids the reflection
// and the allocations of encoding/json, because a catch-up causes an event for every claim.
func appendEvent(buffer []byte, source *event.Event, projectName json.RawMessage) []byte {
	buffer = append(append(buffer, "event: "...), source.Type...)
	buffer = append(append(buffer, "\ndata: {\"type\":\""...), source.Type...)
	buffer = append(append(buffer, `","project":`...), projectName...)
	buffer = appendRefField(buffer, `,"claim":"`, source.Claim)
	buffer = appendRefField(buffer, `,"author":"`, blob.Ref(source.Author))
	buffer = appendRefField(buffer, `,"ref":"`, source.Root.Ref)
	buffer = strconv.AppendInt(append(buffer, `,"time_unix_ns":`...), source.Time.UnixNano(), 10)
	return append(buffer, "}\n\n"...)
}

func appendRefField(buffer []byte, prefix string, ref blob.Ref) []byte {
	if ref.IsZero() {
		return buffer
	}
	return append(hex.AppendEncode(append(buffer, prefix...), ref[:]), '"')
}
