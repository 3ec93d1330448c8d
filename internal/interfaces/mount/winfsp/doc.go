// Package winfsp serves the drive through cgofuse, which on Windows calls WinFsp without cgo. With the build tag
// cgofuse it also builds on Linux, on libfuse, so that the tests of the drive can run against it.
//
// That interface names files by their paths, and the system keeps one size for each. So a name keeps its file for as
// long as any program has that open, and only then shows a version from elsewhere.
package winfsp
