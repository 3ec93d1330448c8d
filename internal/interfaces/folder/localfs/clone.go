package localfs

import "bytes"

const (
	// minClonedSize is the size from which a clone saves more than its comparison costs.
	minClonedSize  = 16 << 20
	patchBlockSize = 256 << 10
)

// cloneTemplate reports whether the empty file now shares the blocks of options.Template.
func cloneTemplate(directory Directory, file File, options WriteOptions) bool {
	if options.Template == "" || options.Size < minClonedSize {
		return false
	}
	template, err := directory.OpenFile(options.Template)
	if err != nil {
		return false
	}
	defer template.Close()
	cloneBlocks(file, template)
	// A clone that failed part way is a template too.
	info, err := file.Stat()
	return err != nil || info.Size > 0
}

// patchWriter writes only the blocks that differ from those of the file. It compares all bytes, so the result does
// not depend on what the template held.
type patchWriter struct {
	output *sparseWriter
	buffer []byte
}

func (p *patchWriter) Write(data []byte) (int, error) {
	w := p.output
	for rest := data; len(rest) > 0; {
		block := rest[:min(len(rest), patchBlockSize-int(w.offset%patchBlockSize))]
		current := p.buffer[:len(block)]
		if _, err := w.file.ReadAt(current, w.offset); err != nil || !bytes.Equal(current, block) {
			if err := w.writeRun(block); err != nil {
				return len(data) - len(rest), err
			}
		}
		rest, w.offset = rest[len(block):], w.offset+int64(len(block))
	}
	return len(data), nil
}
