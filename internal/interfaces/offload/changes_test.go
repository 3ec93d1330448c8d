package offload_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWriteThatKeepsTheSizeAndMtimeIsUnsafe(t *testing.T) {
	t.Parallel()
	for name, createDirectory := range map[string]func(*testing.T) string{
		"with ctimes": (*testing.T).TempDir,
		"exFAT":       func(t *testing.T) string { return testutil.MountExFATDisk(t).Directory },
	} {
		t.Run(name, func(t *testing.T) {
			server, options := startPeer(t), createCard(t, nil)
			options.CardDirectory = createDirectory(t)
			writeClip := func(content string) {
				writeFiles(t, options.CardDirectory, fileMap{"C001.mov": content})
				testutil.RequireNoError(t, os.Chtimes(filepath.Join(options.CardDirectory, "C001.mov"), time.Unix(1e9, 0), time.Unix(1e9, 0)))
			}
			writeFiles(t, options.CardDirectory, fileMap{}.addHistory("", ""))
			writeClip("clip")
			for range 2 {
				options.Observer = hooks{"copies": func() { writeClip("clip") }}
				requireSafe(t, server, options)
			}
			options.Observer = hooks{"copies": func() { writeClip("clop") }}
			requireUnsafe(t, server, options, "added or changed")
		})
	}
}

func TestNewDirectoryOnTheCardIsUnsafe(t *testing.T) {
	server, options := startPeer(t), createCard(t, fileMap{"C001.mov": "clip"})
	options.Observer = hooks{"copies": func() { testutil.RequireNoError(t, os.Mkdir(filepath.Join(options.CardDirectory, "NEW"), 0o755)) }}
	requireUnsafe(t, server, options, `"NEW" was added`)
}

func TestSecondReadBypassesTheCacheOfTheBlockDevice(t *testing.T) {
	const content = "the bytes of the first read"
	server, options, disk := startPeer(t), createCard(t, nil), testutil.MountExFATDisk(t)
	options.CardDirectory = disk.Directory
	writeFiles(t, disk.Directory, fileMap{"C001.mov": content})
	testutil.RunProgram(t, "sync", filepath.Join(disk.Directory, "C001.mov"))
	options.Observer = hooks{"reading back": func() { disk.ZeroOnMedium(t, []byte(content)) }}
	requireUnsafe(t, server, options, "differs from a second read")
}
