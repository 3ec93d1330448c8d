package localfs_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestNewVersionTakesOnlyTheSpaceOfItsChanges(t *testing.T) {
	disk, template := testutil.MountCloningDisk(t), testutil.GenerateBytes(1, 20<<20)
	directory, err := localfs.Open(disk.Directory)
	testutil.RequireNoError(t, err)
	defer directory.Close()
	writeFile := func(name string, expected []byte) (usedBytes int64) {
		freeBefore, _ := directory.GetFreeBytes()
		testutil.RequireNoError(t, localfs.WriteFile(directory, name, localfs.WriteOptions{Size: int64(len(expected)), Template: "template"}, func(output io.Writer) error {
			_, err := io.CopyBuffer(output, io.LimitReader(bytes.NewReader(expected), 1<<30), make([]byte, 999_999))
			return err
		}))
		for name, expected := range map[string][]byte{name: expected, "template": template} {
			if actual, err := os.ReadFile(filepath.Join(disk.Directory, name)); !bytes.Equal(expected, actual) {
				t.Fatalf("%s has the wrong content, with error %v", name, err)
			}
		}
		freeAfter, _ := directory.GetFreeBytes()
		return freeBefore - freeAfter
	}
	writeFile("template", template)
	for name, version := range map[string][]byte{
		"zeroed":    slices.Concat(template[:5<<20], make([]byte, 1<<20), template[6<<20:]),
		"appended":  slices.Concat(template, []byte("more"), make([]byte, 1<<20)),
		"truncated": template[:17<<20+1],
	} {
		if usedBytes := writeFile(name, version); usedBytes > 2<<20 {
			t.Errorf("the %s version takes %d bytes, expected at most 2 MiB", name, usedBytes)
		}
	}
	writeFile("unrelated", testutil.GenerateBytes(2, 18<<20))
}
