package runner

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The server answers two probes. Like the kernel of a killed process, it then accepts three more without answering.
func TestOutageStartsAtTheLastAnsweredProbe(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	var killTime history.Time
	var server sync.WaitGroup
	server.Go(func() {
		defer listener.Close()
		for index := range 5 {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			if index < 2 {
				killTime = history.Now()
				_, _ = http.ReadRequest(bufio.NewReader(connection))
				_, _ = io.WriteString(connection, "HTTP/1.0 200 OK\r\n\r\n")
			}
			connection.Close()
		}
	})
	actual, err := waitForRefusal(t.Context(), listener.Addr().String())
	server.Wait()
	testutil.RequireNoError(t, err)
	if actual > killTime {
		t.Errorf("expected a time up to %d, actual %d", killTime, actual)
	}
}
