package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
)

// Writer appends records to a history. It is safe for concurrent use. Flush reports the first error.
//
// Hundreds of peers report the same claims and list the same entries, so each distinct claim and child
// entry is written once and then referenced by id.
type Writer struct {
	mutex    sync.Mutex
	output   *bufio.Writer
	err      error
	claimIDs map[string]int32
	entryIDs map[string]int
}

// NewWriter returns a Writer that has written header.
func NewWriter(output io.Writer, header Header) *Writer {
	writer := &Writer{output: bufio.NewWriterSize(output, 1<<20), claimIDs: map[string]int32{}, entryIDs: map[string]int{}}
	writer.WriteRecord(Record{Header: &header})
	return writer
}

// WriteRecord appends record, which must not be a Claim or an Entry.
func (w *Writer) WriteRecord(record Record) {
	if record.Request != nil && len(record.Request.Children) > 0 {
		request := *record.Request
		for _, child := range request.Children {
			request.ChildIDs = append(request.ChildIDs, w.internEntry(child))
		}
		request.Children, record.Request = nil, &request
	}
	line, err := json.Marshal(record)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appendLineLocked(line, err)
}

// WriteEvents appends events of peer, which must not be empty and must all have the same type.
func (w *Writer) WriteEvents(peer int, events []apitype.Event) {
	batch := EventBatch{Peer: peer, Type: events[0].Type, Base: Time(events[0].TimeUnixNano / 1000)}
	w.mutex.Lock()
	for _, event := range events {
		id, isDefined := w.claimIDs[event.Claim]
		if !isDefined {
			id = int32(len(w.claimIDs))
			w.claimIDs[event.Claim] = id
			w.appendLineLocked(json.Marshal(Record{Claim: &Claim{Ref: event.Claim, Project: event.Project}}))
		}
		batch.ClaimIDs = append(batch.ClaimIDs, id)
		batch.Offsets = append(batch.Offsets, Time(event.TimeUnixNano/1000)-batch.Base)
	}
	w.mutex.Unlock()
	w.WriteRecord(Record{Events: &batch})
}

// Flush writes the buffered records.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.err, w.output.Flush())
}

func (w *Writer) internEntry(entry *apitype.Entry) int {
	line, err := json.Marshal(Record{Entry: entry})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	id, isDefined := w.entryIDs[string(line)]
	if !isDefined {
		id = len(w.entryIDs)
		w.entryIDs[string(line)] = id
		w.appendLineLocked(line, err)
	}
	return id
}

func (w *Writer) appendLineLocked(line []byte, err error) {
	if err == nil {
		_, err = w.output.Write(append(line, '\n'))
	}
	w.err = cmp.Or(w.err, err)
}
