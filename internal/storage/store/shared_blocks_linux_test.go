package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSharedBlocksSurviveCompactionAndRebuildAndIgnoreWritesToTheFile(t *testing.T) {
	for _, isAdded := range []bool{false, true} {
		disk := testutil.MountCloningDisk(t)
		options := Options{Directory: filepath.Join(disk.Directory, "peer"), ReserveBytes: 16 << 20}
		if isAdded {
			options.Directory = t.TempDir()
		}
		f := openFixture(t, options)
		if isAdded {
			_, err := f.AddDisk(disk.Directory)
			testutil.RequireNoError(t, err)
		}
		mounted := &packDirectory{fs: vfs.Default, path: disk.Directory}
		var content []byte
		var records []Record
		for seed := range 24 {
			record := makeRecord(KindContent, seed, 1<<20+977*seed)
			record.FileOffset, record.HasFileOffset = int64(len(content)), true
			content, records = append(content, record.Data...), append(records, record)
		}
		path, garbage := filepath.Join(disk.Directory, "clip"), makeRecord(KindContent, 100, 1<<20)
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		testutil.RequireNoError(t, errors.Join(err, file.Sync()))
		raw, err := file.SyscallConn()
		testutil.RequireNoError(t, err)
		for index, record := range slices.Insert(slices.Clone(records), 1, garbage) {
			testutil.RequireNoError(t, f.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: []Record{record}, IsLocal: index%2 == 0, BypassesCache: index%2 == 1}))
		}
		shareAll := func() (freedBytes int64) {
			for _, record := range records {
				byteCount, err := f.ShareBlocks(record.Ref, raw, record.FileOffset)
				testutil.RequireNoError(t, err)
				freedBytes += byteCount
			}
			return freedBytes
		}
		freeBefore := mounted.getFreeBytes()
		requireEqual(t, "99% of the bytes are shared", true, shareAll() > int64(len(content))*99/100)
		requireEqual(t, "the space is free", true, mounted.getFreeBytes()-freeBefore > int64(len(content))*9/10)

		f.dropRecords(t, garbage)
		for _, expectedCount := range []int{1, 0} {
			report, err := f.CompactAll(t.Context())
			testutil.RequireNoError(t, err)
			requireEqual(t, "compacted packs", expectedCount, report.PackCount)
		}
		testutil.RequireNoError(t, errors.Join(f.Close(), os.RemoveAll(filepath.Join(options.Directory, "index"))))
		f = openFixture(t, options)
		requireEqual(t, "only the last pack is read", true, f.report.ReplayedBytes < 2<<20)
		requireEqual(t, "bytes that are no longer shared", int64(0), shareAll())

		_, err = file.WriteAt(bytes.Repeat([]byte{1}, len(content)/2), 0)
		testutil.RequireNoError(t, errors.Join(err, file.Sync()))
		requireEqual(t, "bytes that are shared with other content", int64(0), shareAll())
		failed, err := f.VerifyBlobs(t.Context(), listRefs(records))
		testutil.RequireNoError(t, err)
		requireEqual(t, "damaged blobs", 0, len(failed))

		f.dropRecords(t, records...)
		_, err = f.CompactAll(t.Context())
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
		requireEqual(t, "bulk packs", false, slices.ContainsFunc(f.locations.listPacks(), func(row packRow) bool { return row.name.packClass == PackClassBulk }))
		actual, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		requireEqual(t, "the file is intact", true, bytes.Equal(content[len(content)/2:], actual[len(content)/2:]))
	}
}
