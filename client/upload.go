package client

import (
	"context"
	"errors"
	"io"
	"net"
)

// sizedBody is a request body of known length whose WriteTo method may write to the connection itself.
type sizedBody struct {
	io.ReadCloser
	io.WriterTo
}

// newSizedBody returns the request body for content, which body reads and closes. The peer saves the first size
// bytes as soon as it has them, so content must be known not to exceed size before those are sent.
func newSizedBody(body io.ReadCloser, content io.Reader, size int64) io.ReadCloser {
	if writer, isSized := content.(interface {
		io.WriterTo
		Len() int
	}); isSized && int64(writer.Len()) == size {
		return sizedBody{body, writer}
	}
	return &checkedBody{ReadCloser: body, remaining: size}
}

// checkedBody fails, instead of returning its last bytes, if more follow.
type checkedBody struct {
	io.ReadCloser
	remaining int64
}

func (b *checkedBody) Read(buffer []byte) (int, error) {
	if b.remaining == 0 {
		return 0, io.EOF
	}
	count, err := b.ReadCloser.Read(buffer[:min(int64(len(buffer)), b.remaining)])
	if int64(count) == b.remaining && err == nil {
		if _, err = io.ReadFull(b.ReadCloser, make([]byte, 1)); err == nil {
			err = errors.New("the content is longer than PutOptions.Size")
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	b.remaining -= int64(count)
	return count, err
}

// uploadConn calls the WriteTo method of a sizedBody, which net/http hides behind an io.LimitedReader.
// That method can then use sendfile.
type uploadConn struct{ net.Conn }

func dialUploadConn(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Control: disableLoopbackPacing}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return uploadConn{conn}, nil
}

func (c uploadConn) ReadFrom(source io.Reader) (int64, error) {
	if limited, isLimited := source.(*io.LimitedReader); isLimited {
		if body, isSized := limited.R.(sizedBody); isSized {
			source = body
		}
	}
	return io.Copy(c.Conn, source)
}
