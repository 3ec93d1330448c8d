package localtree

import (
	"io"
)

const (
	// uploadWriteSize replaces the 32 KiB in which net/http copies a body, with several system calls each time.
	uploadWriteSize = 512 << 10
	// copiedTailSize exceeds the socket buffers. sendfile queues references to a file's pages, so the receiver
	// must have read them before the final check that the file is unchanged.
	copiedTailSize = 64 << 20
	// progressStepSize is the number of bytes of one sendfile call.
	progressStepSize = 8 << 20
)

// Upload is a member's content on its way to a socket. AddProgress receives the counts of sent bytes.
type Upload struct {
	Content     io.Reader
	AddProgress func(byteCount int64)
}

func (u Upload) Read(buffer []byte) (int, error) {
	count, err := u.Content.Read(buffer)
	u.AddProgress(int64(count))
	return count, err
}

// Len returns the number of bytes that remain of a content from OpenFile, which never exceeds it, and otherwise -1.
func (u Upload) Len() int {
	if file, isFile := u.Content.(*sourceFile); isFile {
		return int(file.remaining)
	}
	return -1
}

// WriteTo implements io.WriterTo. If the content is from OpenFile and output is a TCP connection,
// the kernel sends all but the file's end without copying it, unless the file has changed recently.
func (u Upload) WriteTo(output io.Writer) (totalCount int64, err error) {
	file, isFile := u.Content.(*sourceFile)
	buffer := make([]byte, uploadWriteSize)
	for isFile && !file.isRecent && file.remaining > copiedTailSize {
		// The hash precedes the send, so the second read of checkUnchanged differs from it after any write between them.
		step := io.NewSectionReader(file.file, file.info.Size()-file.remaining, min(progressStepSize, file.remaining-copiedTailSize))
		hashedCount, err := io.CopyBuffer(file.hasher, step, buffer)
		if err != nil {
			return totalCount, err
		}
		count, err := io.Copy(output, io.LimitReader(file.file, hashedCount))
		file.remaining, totalCount = file.remaining-count, totalCount+count
		u.AddProgress(count)
		if err != nil {
			return totalCount, err
		}
		if count == 0 {
			break // Read reports that the file has shrunk.
		}
	}
	// The wrappers hide the methods with which io.CopyBuffer would bypass the buffer.
	count, err := io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{u}, buffer)
	return totalCount + count, err
}
