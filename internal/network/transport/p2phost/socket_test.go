package p2phost

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"golang.org/x/sync/errgroup"
)

func connectSockets(t *testing.T) (client, server *Socket) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	admitConn := func(conn net.Conn, err error) *Socket {
		if err != nil {
			t.Fatal(err)
		}
		socket := newSocket(conn, &byteCounters{}, func() {})
		socket.Admit()
		t.Cleanup(func() { _ = socket.Close() })
		return socket
	}
	return admitConn(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())), admitConn(listener.Accept())
}

func writeAsBatch(socket *Socket, data []byte) error {
	socket.startBatch(len(data))
	_, err := socket.Write(data)
	return errors.Join(err, socket.flushBatch())
}

func TestSocketKeepsTheOrderOfLargeAndSmallWrites(t *testing.T) {
	client, server := connectSockets(t)
	source := rand.NewChaCha8([32]byte{1})
	expected := make([]byte, 32<<20)
	_, _ = source.Read(expected)
	var writer errgroup.Group
	writer.Go(func() error {
		defer client.Close()
		rest := expected
		for len(rest) > MaxWriteSize {
			size := []int{1, 5000, MaxWriteSize, MaxWriteSize}[source.Uint64()%4]
			if err := writeAsBatch(client, rest[:size]); err != nil {
				return err
			}
			rest = rest[size:]
		}
		_, err := client.Write(rest)
		return err
	})
	var actual []byte
	buffer := make([]byte, 1<<10)
	var err error
	for index := 0; err == nil; index++ {
		server.expectedSize = index % 3 * MaxWriteSize
		var count int
		count, err = server.Read(buffer)
		actual = append(actual, buffer[:count]...)
	}
	if writeErr := writer.Wait(); writeErr != nil || !errors.Is(err, io.EOF) || !bytes.Equal(expected, actual) {
		t.Fatalf("expected the %d written bytes and EOF, actual %d bytes, read error %v, write error %v", len(expected), len(actual), err, writeErr)
	}
}

func TestClosingASocketFailsItsQueuedWrites(t *testing.T) {
	client, server := connectSockets(t)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for data := make([]byte, MaxWriteSize); err == nil; {
			err = writeAsBatch(client, data)
		}
		return err
	})
	_, err := server.Read(make([]byte, 1))
	if err := errors.Join(err, client.Close()); err != nil {
		t.Fatal(err)
	}
	if actual := writer.Wait(); !errors.Is(actual, net.ErrClosed) {
		t.Fatalf("expected %v, actual %v", net.ErrClosed, actual)
	}
}
