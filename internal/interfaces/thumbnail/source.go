package thumbnail

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// sourceURL is the input of ffmpeg. Its host is never resolved, because the request goes to the proxy.
const sourceURL = "http://source.invalid/"

// sourceProxy is an HTTP proxy on loopback that answers every request with one file. ffmpeg needs to seek, which rules
// out a pipe. The address and its secret are in ffmpeg's environment, which other users cannot read.
type sourceProxy struct {
	server *http.Server
	// environment makes ffmpeg send all HTTP requests to the proxy.
	environment []string
	// mutex is held during each read of the file, so that none outlasts stop.
	mutex sync.Mutex
	file  io.ReaderAt
}

func startSourceProxy(file io.ReaderAt, size int64) (*sourceProxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	credentials := "pmesh:" + rand.Text()
	authorization := []byte("Basic " + base64.StdEncoding.EncodeToString([]byte(credentials)))
	p := &sourceProxy{file: file, environment: []string{"http_proxy=http://" + credentials + "@" + listener.Addr().String()}}
	p.server = &http.Server{ReadHeaderTimeout: programTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Proxy-Authorization")), authorization) != 1 {
			writer.Header().Set("Proxy-Authenticate", `Basic realm="pmesh"`)
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(p, 0, size))
	})}
	go func() { _ = p.server.Serve(listener) }() // A failure shows as that of ffmpeg.
	return p, nil
}

// ReadAt fails after stop.
func (p *sourceProxy) ReadAt(buffer []byte, offset int64) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		return 0, net.ErrClosed
	}
	return p.file.ReadAt(buffer, offset)
}

func (p *sourceProxy) stop() {
	_ = p.server.Close() // No request is still needed.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.file = nil
}
