package state

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// writeFormat1 writes records of epoch zero. A path that ends in a slash is a directory.
func writeFormat1(t *testing.T, statePath string, header format1Header, paths ...string) {
	database, err := bbolt.Open(statePath, 0o600, nil)
	testutil.RequireNoError(t, err)
	defer database.Close()
	testutil.RequireNoError(t, database.Update(func(tx *bbolt.Tx) error {
		records, recordsErr := tx.CreateBucket([]byte(format1RecordBucket))
		headers, headersErr := tx.CreateBucket([]byte(format1HeaderBucket))
		_, indexErr := tx.CreateBucket([]byte(format1IndexBucket))
		encoded, err := json.Marshal(header)
		err = cmp.Or(recordsErr, headersErr, indexErr, err, headers.Put([]byte(headerKey), encoded))
		for _, path := range paths {
			kind := localfs.KindFile
			if trimmed, isDirectory := strings.CutSuffix(path, "/"); isDirectory {
				path, kind = trimmed, localfs.KindDirectory
			}
			parent, name := slashpath.Split(path)
			data := tree.AppendRoot(append(codec.AppendBytes(nil, name), make([]byte, 64)...), tree.ComputeChunkRoot([]byte(path)))
			data = append(binary.AppendUvarint(append(data, byte(kind)), 7), make([]byte, 5*8+5)...)
			err = cmp.Or(err, records.Put([]byte(parent+"\x00"+name), appendChecksum([]byte(path), data)))
		}
		return err
	}))
}

func TestUncertaintiesOfFormat1BecomeDoubts(t *testing.T) {
	for name, test := range map[string]struct {
		header           format1Header
		expectedRecovery Recovery
		expected         map[string]Doubt
	}{
		"clean stop": {expected: map[string]Doubt{"day": DoubtNone, "x": DoubtNone, "y": DoubtNone}},
		"kill": {
			header:           format1Header{PreviousMarker: "previous", Doubts: map[string]int{"y": format1DoubtWritten}},
			expectedRecovery: RecoveryJoined, expected: map[string]Doubt{"day": DoubtLocation, "x": DoubtLocation, "y": DoubtContent},
		},
		"restored directory": {
			header:           format1Header{Epoch: 1, Doubts: map[string]int{"day": format1DoubtRestored}},
			expectedRecovery: RecoveryRestored, expected: map[string]Doubt{"day": DoubtContent, "x": DoubtContent, "y": DoubtNone},
		},
		"restored folder": {
			header:           format1Header{Epoch: 1, Doubts: map[string]int{"": format1DoubtRestored}},
			expectedRecovery: RecoveryRestored, expected: map[string]Doubt{"day": DoubtContent, "x": DoubtContent, "y": DoubtContent},
		},
	} {
		t.Run(name, func(t *testing.T) {
			statePath := filepath.Join(t.TempDir(), "state")
			writeFormat1(t, statePath, test.header, "day/", "day/x", "y")
			testutil.RequireNoError(t, openStore(t, statePath).Close())
			store, actual := openStore(t, statePath), map[string]Doubt{}
			for record := range store.ScanRecords {
				actual[record.Name] = record.Doubt
			}
			testutil.RequireEqual(t, test.expected, actual)
			testutil.RequireEqual(t, test.expectedRecovery, store.Header.Recovery)
			testutil.RequireEqual(t, []string{"x"}, listNames(store.ListChildren(store.ListDirectories()[0].ID, 10)))
		})
	}
}
