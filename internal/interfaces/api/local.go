package api

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

const maxListedLocalDirectories = 1000

// listLocalDirectory lets the page choose a path, which a browser's own dialogs do not reveal. It starts in the home directory.
func listLocalDirectory(call *call) (listed apitype.LocalDirectory, err error) {
	path := call.query.Get("path")
	if path == "" {
		if path, err = os.UserHomeDir(); err != nil {
			return listed, err
		}
	}
	if !filepath.IsAbs(path) {
		return listed, errcode.Invalid.Errorf("local path %.200q is not absolute", path)
	}
	listed = apitype.LocalDirectory{Path: filepath.Clean(path), Directories: []string{}, Separator: string(filepath.Separator)}
	if parent := filepath.Dir(listed.Path); parent != listed.Path {
		listed.Parent = parent
	}
	entries, err := os.ReadDir(listed.Path)
	if err != nil {
		return listed, errcode.Invalid.Errorf("cannot list local path %.200q: %w", listed.Path, errors.Unwrap(err))
	}
	for _, entry := range entries {
		child := filepath.Join(listed.Path, entry.Name())
		if strings.HasPrefix(entry.Name(), ".") || !leadsToDirectory(child, entry) {
			continue
		}
		if listed.DirectoryCount++; listed.DirectoryCount <= maxListedLocalDirectories {
			listed.Directories = append(listed.Directories, child)
		}
	}
	usage, err := vfs.Default.GetDiskUsage(listed.Path)
	listed.FreeBytes = int64(usage.AvailBytes)
	return listed, err
}

func leadsToDirectory(path string, entry fs.DirEntry) bool {
	if entry.Type()&fs.ModeSymlink == 0 {
		return entry.IsDir()
	}
	target, err := os.Stat(path)
	return err == nil && target.IsDir()
}
