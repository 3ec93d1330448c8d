package p2phost

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawStream reads and writes a non-blocking socket without telling the Go scheduler. An ordinary system
// call wakes the runtime's monitor thread of an idle process, which then polls several times. That costs
// about as much as handling a short message. journal/wake-up-cost.md has the measurements.
type rawStream struct {
	conn net.Conn
	raw  syscall.RawConn
}

func newSocketStream(conn net.Conn) io.ReadWriter {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return rawStream{conn: conn, raw: raw}
		}
	}
	return conn
}

// transferBytes makes one read or write call that succeeds, and lets await wait for the socket in between.
func transferBytes(await func(func(uintptr) bool) error, trap uintptr, buffer []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := await(func(descriptor uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			count, _, errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		}
		return errno != syscall.EAGAIN
	})
	if err != nil {
		return 0, err
	} else if errno != 0 {
		return 0, os.NewSyscallError("socket", errno)
	}
	return int(count), nil
}

func (s rawStream) Read(buffer []byte) (int, error) {
	count, err := transferBytes(s.raw.Read, syscall.SYS_READ, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (s rawStream) Write(data []byte) (int, error) {
	count, err := transferBytes(s.raw.Write, syscall.SYS_WRITE, data)
	if err != nil || count == len(data) {
		return count, err
	}
	restCount, err := s.conn.Write(data[count:])
	return count + restCount, err
}
