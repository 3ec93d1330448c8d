package service

import (
	"io"
	"os"
	"path/filepath"
	"sync"
)

const (
	// maxLogSize is the size in bytes above which the log is rotated.
	maxLogSize = 8 << 20
	// logCheckInterval is the number of written bytes between two checks of the size.
	logCheckInterval = 64 << 10
)

// LogWriter passes a peer's log on, and bounds the size of the file LogFileName in its directory.
type LogWriter struct {
	output io.Writer
	path   string

	mutex              sync.Mutex
	uncheckedByteCount int
}

// NewLogWriter returns a writer to output, which may be the log in directory, opened for appending.
func NewLogWriter(directory string, output io.Writer) *LogWriter {
	writer := &LogWriter{output: output, path: filepath.Join(directory, LogFileName)}
	writer.rotateIfLarge()
	return writer
}

// Write implements io.Writer.
func (w *LogWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.uncheckedByteCount += len(data); w.uncheckedByteCount >= logCheckInterval {
		w.uncheckedByteCount = 0
		w.rotateIfLarge()
	}
	return w.output.Write(data)
}

// rotateIfLarge copies and truncates the log. A rename would not redirect the descriptors that launchd and
// the runtime's crash output hold. The log is truncated even if the copy fails, as on a full disk.
func (w *LogWriter) rotateIfLarge() {
	if info, err := os.Stat(w.path); err == nil && info.Size() > maxLogSize {
		_ = w.copyTail(info.Size())
		_ = os.Truncate(w.path, 0)
	}
}

func (w *LogWriter) copyTail(logSize int64) error {
	source, err := os.Open(w.path)
	if err != nil {
		return err
	}
	defer source.Close()
	tail := make([]byte, maxLogSize)
	if _, err := source.ReadAt(tail, logSize-maxLogSize); err != nil {
		return err
	}
	return os.WriteFile(w.path+".1", tail, 0o600)
}
