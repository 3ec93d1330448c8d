// Package platform holds the file and socket rules that differ between Unix and Windows.
// journal/library-review.md has the reasons and the sources.
package platform

import "time"

// maxRetryDelay makes RetryWhileInUse wait for about two seconds in all.
const maxRetryDelay = 1024 * time.Millisecond

// File is an open file or directory of the operating system.
type File interface {
	Fd() uintptr
	Sync() error
}

// RetryWhileInUse repeats a rename or a removal that Windows refuses because another program, such as
// a virus scanner, has the file open. Elsewhere it calls operation once.
func RetryWhileInUse(operation func() error) error {
	for delay := time.Millisecond; ; delay *= 2 {
		if err := operation(); !isInUse(err) || delay > maxRetryDelay {
			return err
		}
		time.Sleep(delay)
	}
}
