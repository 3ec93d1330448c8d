package localfs

import "os"

// HasWriter is File.HasWriter for a file that the caller has opened for reading.
func HasWriter(file *os.File) bool { return osFile{File: file}.HasWriter() }
