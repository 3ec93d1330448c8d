package client_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
)

type recordingContent struct {
	*strings.Reader
	hasConnection atomic.Bool
}

func (c *recordingContent) WriteTo(output io.Writer) (int64, error) {
	_, isConnection := output.(*net.TCPConn)
	c.hasConnection.CompareAndSwap(false, isConnection)
	return c.Reader.WriteTo(output)
}

func TestContentOfKnownSizeWritesToTheConnection(t *testing.T) {
	const size = 100_000
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		count, _ := io.Copy(io.Discard, request.Body)
		fmt.Fprintf(writer, `{"size":%d}`, count)
	}))
	defer server.Close()
	content := &recordingContent{Reader: strings.NewReader(strings.Repeat("x", size))}
	actual, err := client.New(server.Listener.Addr().String(), "").PutFile(t.Context(), "film/clip", content, client.PutOptions{Size: size})
	if err != nil || actual.Size != size || !content.hasConnection.Load() {
		t.Fatalf("expected %d bytes through WriteTo, actual %d with hasConnection %t and error %v", size, actual.Size, content.hasConnection.Load(), err)
	}
}

func TestContentThatExceedsItsSizeIsNeverSentWhole(t *testing.T) {
	text := strings.Repeat("x", 100_000)
	for _, content := range []io.Reader{strings.NewReader(text), bufio.NewReader(strings.NewReader(text))} {
		results := make(chan error, 1)
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			results <- err
		}))
		t.Cleanup(server.Close)
		_, err := client.New(server.Listener.Addr().String(), "").PutFile(t.Context(), "film/clip", content, client.PutOptions{Size: int64(len(text)) - 1})
		if serverErr := <-results; err == nil || serverErr == nil {
			t.Fatalf("expected errors on both sides, actual %v in the client and %v in the server", err, serverErr)
		}
	}
}
