package drive

import (
	"net/rpc"
	"sync"
	"time"
)

// handoffDelay is how long a request can keep the later ones of its connection waiting.
const handoffDelay = time.Millisecond

// requestServer answers a request on the goroutine that has read it, and lets another goroutine read on only if that
// takes long. rpc.Server.ServeCodec starts a goroutine for each request, which costs more than most of them.
type requestServer struct {
	server  *rpc.Server
	codec   *codec
	readers sync.WaitGroup
}

// serveRequests returns once the connection of codec has failed and no request is running.
func serveRequests(server *rpc.Server, codec *codec) {
	s := &requestServer{server: server, codec: codec}
	s.readers.Add(1)
	s.readRequests()
	s.readers.Wait()
}

// readRequests calls readers.Done once the connection has failed.
func (s *requestServer) readRequests() {
	for {
		next := &requestCodec{codec: s.codec, server: s}
		_ = s.server.ServeRequest(next) // It has answered the error, or the connection has failed.
		if next.handoff == nil {
			s.readers.Done()
			return
		}
		hasSuccessor := !next.handoff.Stop()
		if s.readers.Done(); hasSuccessor {
			return
		}
	}
}

// requestCodec is the codec for one request.
type requestCodec struct {
	*codec
	server *requestServer
	method string
	// handoff is nil until the request has been read.
	handoff *time.Timer
}

func (c *requestCodec) ReadRequestHeader(header *rpc.Request) error {
	err := c.codec.ReadRequestHeader(header)
	c.method = header.ServiceMethod
	return err
}

func (c *requestCodec) ReadRequestBody(body any) error {
	err, delay := c.codec.ReadRequestBody(body), handoffDelay
	write, isWrite := body.(*WriteRequest)
	if isSlow := c.method == ServiceName+".Read" || c.method == ServiceName+".Sync" || (isWrite && len(write.Data) > minPooledSize); isSlow {
		delay = 0
	}
	c.server.readers.Add(1)
	c.handoff = time.AfterFunc(delay, c.server.readRequests)
	return err
}
