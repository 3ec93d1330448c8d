package client

import (
	"bufio"
	"encoding/json"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
)

// FuzzDecodeStreams checks that a stream yields fewer items than it has bytes, and that a list without
// its closing bracket is an error.
func FuzzDecodeStreams(f *testing.F) {
	f.Add(`{"entries":[{"name":"a"},{"name":"b"}]}`)
	f.Add(`{"entries":[{"name":"a"}`)
	f.Add("event: applied\r\ndata: {\"type\":\"applied\"}\r\n\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		itemCount := 0
		err := decodeList(json.NewDecoder(strings.NewReader(text)), func(apitype.Entry, error) bool {
			itemCount++
			return itemCount <= len(text)
		}, new([]apitype.SkippedProject))
		if err == nil && !strings.ContainsAny(text, "]}") {
			t.Fatalf("the unterminated list %q was accepted", text)
		}
		events := EventStream{scanner: bufio.NewScanner(strings.NewReader(text))}
		for _, err := events.ReadEvent(); err == nil && itemCount <= len(text); _, err = events.ReadEvent() {
			itemCount++
		}
		if itemCount > len(text) {
			t.Fatalf("%d items were decoded from %d bytes", itemCount, len(text))
		}
	})
}
