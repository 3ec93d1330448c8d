package tarstream

import "io"

// ProgressWriter writes to Output and passes the size of each write to AddProgress.
type ProgressWriter struct {
	Output      io.Writer
	AddProgress func(byteCount int64)
}

// Write implements io.Writer.
func (w ProgressWriter) Write(data []byte) (int, error) {
	count, err := w.Output.Write(data)
	w.AddProgress(int64(count))
	return count, err
}
