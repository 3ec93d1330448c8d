package drive

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
	"net/rpc"
	"sync"
)

// codec is that of net/rpc, except that the data of a write follows its request unencoded. That saves gob's two copies
// and two allocations, which took more time than writing the file.
type codec struct {
	connection io.ReadWriteCloser
	input      *bufio.Reader
	output     *bufio.Writer
	decoder    *gob.Decoder
	// outputMutex guards output and encoder.
	outputMutex sync.Mutex
	encoder     *gob.Encoder
}

// writeHeader precedes the data of a WriteRequest.
type writeHeader struct {
	HandleID       uint64
	Offset, Length int64
}

// A write of over minPooledSize bytes gets a buffer of pooledBufferSize, which is the greatest that Linux sends.
const minPooledSize, pooledBufferSize = 32 << 10, 1 << 20

var writeBuffers = sync.Pool{New: func() any { return new([pooledBufferSize]byte) }}

func newCodec(connection io.ReadWriteCloser) *codec {
	const bufferSize = 32 << 10
	c := &codec{connection: connection, input: bufio.NewReaderSize(connection, bufferSize), output: bufio.NewWriterSize(connection, bufferSize)}
	c.decoder, c.encoder = gob.NewDecoder(c.input), gob.NewEncoder(c.output)
	return c
}

// NewClient returns the client of an adapter on connection, which Serve has at its other end.
func NewClient(connection io.ReadWriteCloser) *rpc.Client {
	return rpc.NewClientWithCodec(newCodec(connection))
}

func (c *codec) writeMessage(header, body any, data []byte) (err error) {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if err = c.encoder.Encode(header); err == nil {
		err = c.encoder.Encode(body)
	}
	if err == nil {
		_, err = c.output.Write(data)
	}
	if err == nil {
		return c.output.Flush()
	}
	c.connection.Close() // The stream may end within a message.
	return err
}

func (c *codec) WriteRequest(header *rpc.Request, body any) error {
	if write, isWrite := body.(WriteRequest); isWrite {
		return c.writeMessage(header, writeHeader{HandleID: write.HandleID, Offset: write.Offset, Length: int64(len(write.Data))}, write.Data)
	}
	return c.writeMessage(header, body, nil)
}

func (c *codec) ReadRequestHeader(header *rpc.Request) error { return c.decoder.Decode(header) }

func (c *codec) ReadRequestBody(body any) error {
	write, isWrite := body.(*WriteRequest)
	if !isWrite {
		return c.decoder.Decode(body)
	}
	var header writeHeader
	if err := c.decoder.Decode(&header); err != nil {
		return err
	}
	write.HandleID, write.Offset = header.HandleID, header.Offset
	switch {
	case header.Length < 0 || header.Length > MaxIOSize:
		c.connection.Close()
		return fmt.Errorf("a write has %d bytes, and the limit is %d", header.Length, MaxIOSize)
	case header.Length > minPooledSize && header.Length <= pooledBufferSize:
		write.Data = writeBuffers.Get().(*[pooledBufferSize]byte)[:header.Length]
	default:
		write.Data = make([]byte, header.Length)
	}
	_, err := io.ReadFull(c.input, write.Data)
	return err
}

// releaseData takes the Data of a WriteRequest that ReadRequestBody has filled.
func releaseData(data []byte) {
	if cap(data) == pooledBufferSize {
		writeBuffers.Put((*[pooledBufferSize]byte)(data[:pooledBufferSize]))
	}
}

func (c *codec) WriteResponse(header *rpc.Response, body any) error {
	return c.writeMessage(header, body, nil)
}

func (c *codec) ReadResponseHeader(header *rpc.Response) error { return c.decoder.Decode(header) }

func (c *codec) ReadResponseBody(body any) error { return c.decoder.Decode(body) }

func (c *codec) Close() error { return c.connection.Close() }
