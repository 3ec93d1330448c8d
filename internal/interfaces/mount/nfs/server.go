// Package nfs serves the drive over NFS 4.0 (RFC 7530), for macOS without a kernel extension. Unlike version 3, that
// has OPEN and CLOSE, so the drive knows when a save is complete and which version a program has loaded.
//
// Its only client is the kernel of this machine, on a socket that only the user can open. So the server checks no
// credentials, and no lease expires. It keeps no replies: an OPEN, CLOSE or lock that is sent again has the same effect.
package nfs

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
	"github.com/buildbarn/go-xdr/pkg/rpcserver"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

// Server is one mount.
type Server struct {
	drive     *adapter.Drive
	logger    *slog.Logger
	startTime time.Time
	// instanceID is part of every file handle and verifier, so those of an earlier process are refused.
	instanceID uint64
	// pathMutex is write-locked by the rename of a directory, and read-locked by each other request that names a path.
	pathMutex sync.RWMutex

	// mutex guards the fields below, and those of nodes that name no other guard. It is not held during a request to the peer.
	mutex       sync.Mutex
	lastID      uint64
	root        *node
	directories map[uint64]*node
	// files and openFiles have nodes by their FileID. A client looks up the name again if its file is in neither.
	files     *simplelru.LRU[uint64, *node]
	openFiles map[uint64]*node
	opens     map[stateKey]*openState
	lockers   map[stateKey]*locker
	snapshots *simplelru.LRU[uint64, *snapshot]
}

// NewServer returns a server of attached.
func NewServer(attached *adapter.Drive, logger *slog.Logger) *Server {
	s := &Server{
		drive: attached, logger: logger, startTime: time.Now(), instanceID: rand.Uint64(),
		directories: map[uint64]*node{}, openFiles: map[uint64]*node{}, opens: map[stateKey]*openState{}, lockers: map[stateKey]*locker{},
	}
	s.files, _ = simplelru.NewLRU[uint64, *node](maxFileCount, nil) // It fails only for a size below 1.
	s.snapshots, _ = simplelru.NewLRU[uint64, *snapshot](maxSnapshotCount, nil)
	s.root = s.addDirectoryLocked(nil, "")
	return s
}

// Serve answers the connections of listener until that is closed. It then closes them, and waits for their requests.
func (s *Server) Serve(listener net.Listener) {
	answerCall := nfsv4.NewNfs4ProgramService(program{s})
	server := rpcserver.NewServer(map[uint32]rpcserver.Service{
		nfsv4.NFS4_PROGRAM_PROGRAM_NUMBER: func(ctx context.Context, version, procedure uint32, arguments io.ReadCloser, newReply func(int) io.Writer) (rpcv2.AcceptedReplyData, error) {
			reply, err := answerCall(ctx, version, procedure, arguments, newReply)
			if err != nil {
				// An error would close the connection, and the client would send the call again for ever.
				s.logger.Error("cannot decode an NFS call, which may have a name that is not UTF-8", "error", err)
				reply = &rpcv2.AcceptedReplyData_default{Stat: rpcv2.GARBAGE_ARGS}
			}
			return reply, nil
		},
	}, rpcserver.AllowAuthenticator)
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		connection, err := listener.Accept()
		if err != nil {
			if !errors.Is(err, net.ErrClosed) {
				s.logger.Error("cannot accept an NFS connection", "error", err)
			}
			return
		}
		connections.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { connection.Close() })()
			_ = server.HandleConnection(connection, connection) // The client connects again.
		})
	}
}

func (s *Server) getVerifier() (verifier nfsv4.Verifier4) {
	binary.BigEndian.PutUint64(verifier[:], s.instanceID)
	return verifier
}

// status is the result of an operation.
type status = nfsv4.Nfsstat4

const statusOK = nfsv4.NFS4_OK

var statuses = map[syscall.Errno]status{
	0: statusOK, syscall.ENOENT: nfsv4.NFS4ERR_NOENT, syscall.EEXIST: nfsv4.NFS4ERR_EXIST, syscall.ENOTDIR: nfsv4.NFS4ERR_NOTDIR,
	syscall.EISDIR: nfsv4.NFS4ERR_ISDIR, syscall.ENOTEMPTY: nfsv4.NFS4ERR_NOTEMPTY, syscall.EXDEV: nfsv4.NFS4ERR_XDEV,
	syscall.EPERM: nfsv4.NFS4ERR_PERM, syscall.EINVAL: nfsv4.NFS4ERR_INVAL, syscall.ENAMETOOLONG: nfsv4.NFS4ERR_NAMETOOLONG,
	syscall.EFBIG: nfsv4.NFS4ERR_FBIG, syscall.ENOSPC: nfsv4.NFS4ERR_NOSPC, syscall.EACCES: nfsv4.NFS4ERR_ACCESS,
	syscall.ESTALE: nfsv4.NFS4ERR_STALE, syscall.EROFS: nfsv4.NFS4ERR_ROFS,
}

func convertErrno(errno syscall.Errno) status {
	if converted, isKnown := statuses[errno]; isKnown {
		return converted
	}
	return nfsv4.NFS4ERR_IO
}
