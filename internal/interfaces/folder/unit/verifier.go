package unit

import (
	"bufio"
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// verifyBlockSize is the number of bytes for which a Verifier keeps a file open.
	verifyBlockSize = 4 << 20
	// verifyPauseFactor times the duration of a block's read passes before the next, in which the drive can be ejected.
	verifyPauseFactor = 4
)

// UnreadLeaf is a leaf that counts as unchanged only by its size and mtime.
type UnreadLeaf struct {
	// Path and LocalPath are relative to the folder, with the names of the project and of the disk.
	Path, LocalPath string
	// WatchLabel is that of its directory.
	WatchLabel    string
	StatSignature localfs.StatSignature
	Root          tree.Root
}

// VerifierOptions configures a Verifier.
type VerifierOptions struct {
	OpenRoot func() (localfs.Directory, error)
	Chunker  *tree.Chunker
	// ReportChange receives each leaf whose bytes differ. The next Handler.Read of it returns them.
	ReportChange func(UnreadLeaf)
}

// Verifier hashes leaves in the background. A disk without a ctime shows nothing else of an edit that has kept the size
// and the mtime while no peer was watching. The order is random, so that short sessions cover all leaves in time.
type Verifier struct {
	handler *Handler
	options VerifierOptions
	wake    workqueue.Signal

	mutex   sync.Mutex
	pending []UnreadLeaf
}

// NewVerifier returns a verifier of the leaves that h reads.
func (h *Handler) NewVerifier(options VerifierOptions) *Verifier {
	return &Verifier{handler: h, options: options, wake: workqueue.NewSignal()}
}

// AddLeaf schedules unread. It is safe for concurrent use.
func (v *Verifier) AddLeaf(unread UnreadLeaf) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.pending = append(v.pending, unread)
	v.wake.Notify()
}

func (v *Verifier) takeLeaf() (unread UnreadLeaf, isPresent bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.pending) == 0 {
		v.pending = nil
		return unread, false
	}
	index, lastIndex := rand.IntN(len(v.pending)), len(v.pending)-1
	unread, v.pending[index] = v.pending[index], v.pending[lastIndex]
	v.pending = v.pending[:lastIndex]
	return unread, true
}

// Run verifies leaves until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.wake:
		}
		buffer := bufio.NewReaderSize(nil, verifyBlockSize)
		for unread, isPresent := v.takeLeaf(); isPresent && ctx.Err() == nil; unread, isPresent = v.takeLeaf() {
			if v.verifyLeaf(ctx, buffer, unread) {
				v.options.ReportChange(unread)
			}
		}
	}
}

// verifyLeaf also removes the cache of a bundle that has changed.
func (v *Verifier) verifyLeaf(ctx context.Context, buffer *bufio.Reader, unread UnreadLeaf) (hasChanged bool) {
	if unread.StatSignature.Kind != localfs.KindUnit {
		return v.hasOtherBytes(ctx, buffer, unread.LocalPath, unread.StatSignature, unread.Root)
	}
	cachePath := v.handler.getCachePath(unread.Path, unread.StatSignature.Inode)
	for memberPath, member := range readCache(cachePath) {
		if v.hasOtherBytes(ctx, buffer, slashpath.Join(unread.LocalPath, memberPath), member.signature, member.content.Root) {
			return os.Remove(cachePath) == nil
		}
	}
	return false
}

// hasOtherBytes is false for a file that cannot be read with signature, because the folder handles each visible change itself.
func (v *Verifier) hasOtherBytes(ctx context.Context, buffer *bufio.Reader, localPath string, signature localfs.StatSignature, expected tree.Root) bool {
	// The value of a database with sidecar files is not that of its bytes.
	if signature.Kind != localfs.KindFile || signature.Signature != 0 || signature.Size == 0 {
		return false
	}
	buffer.Reset(&pacedReader{ctx: ctx, openRoot: v.options.OpenRoot, localPath: localPath, signature: signature})
	builder := tree.NewBuilder(func(tree.Root, []byte) error { return nil })
	if v.options.Chunker.SplitStream(buffer, func(chunk []byte) error { return builder.AddChunk(tree.ComputeChunkRoot(chunk)) }) != nil {
		return false
	}
	actual, err := builder.Finish()
	return err == nil && actual != expected
}

// pacedReader reads a file for as long as it has signature, and has nothing open during the pause after each read.
type pacedReader struct {
	ctx       context.Context
	openRoot  func() (localfs.Directory, error)
	localPath string
	signature localfs.StatSignature
	offset    int64
}

func (r *pacedReader) Read(block []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	startTime := time.Now()
	count, err := r.readBlock(block[:min(len(block), verifyBlockSize)])
	r.offset += int64(count)
	select {
	case <-r.ctx.Done():
	case <-time.After(verifyPauseFactor * time.Since(startTime)):
	}
	return count, err
}

func (r *pacedReader) readBlock(block []byte) (count int, err error) {
	root, err := r.openRoot()
	if err != nil {
		return 0, err
	}
	defer root.Close()
	err = localfs.UseParent(root, r.localPath, func(directory localfs.Directory, name string) error {
		file, err := directory.OpenFile(name)
		if err != nil {
			return err
		}
		defer file.Close()
		if actual, err := file.Stat(); err != nil || actual.StatSignature != r.signature {
			return cmp.Or(err, localfs.ErrChanged)
		}
		count, err = file.ReadAt(block, r.offset)
		return err
	})
	return count, err
}
