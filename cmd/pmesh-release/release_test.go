package main

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"testing"
	"testing/fstest"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSelectVersion(t *testing.T) {
	checkout := fstest.MapFS{"CHANGELOG.md": {Data: []byte("# Changelog\r\n## Unreleased\r\n## 1.10.0\r\n## 1.9.0\r\n")}}
	for requested, expected := range map[string]string{"": "1.10.0", "v2.0.0-rc.1": "2.0.0-rc.1"} {
		actual, err := selectVersion(checkout, requested)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, actual)
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, options := range map[string]releaseOptions{
		`--version is "1.0.0 beta"`:     {version: "1.0.0 beta"},
		`--platforms has "macos/arm64"`: {platforms: []string{"macos/arm64"}},
	} {
		testutil.RequireContains(t, fmt.Sprint(buildRelease(t.Context(), options)), expected)
	}
}

func TestZipHasItsFiles(t *testing.T) {
	data, err := encodeZip([]file{{path: "pmesh/docs/cli.md", data: []byte("manual")}})
	testutil.RequireNoError(t, err)
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	testutil.RequireNoError(t, err)
	actual, err := fs.ReadFile(archive, "pmesh/docs/cli.md")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "manual", string(actual))
}
