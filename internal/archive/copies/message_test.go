package copies

import (
	"bytes"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

func FuzzDecodeMessages(f *testing.F) {
	f.Add(query{kind: queryProject, fingerprint: blob.Ref{7}}.encode())
	f.Add(query{kind: queryVerified, versions: []Version{{Root: tree.GetEmptyRoot()}, {Root: tree.Root{Depth: 3, Size: tree.MaxFileSize}}}}.encode())
	f.Add(encodeStatuses([]Status{StatusRequired, StatusDiskFull, StatusMissing}))
	f.Add([]byte{7})
	f.Fuzz(func(t *testing.T, expected []byte) {
		if decoded, err := decodeQuery(expected); err == nil {
			if actual := decoded.encode(); !bytes.Equal(expected, actual) || computeQueryTimeout(decoded) < baseQueryTimeout {
				t.Errorf("expected %x, actual %x with the timeout %s", expected, actual, computeQueryTimeout(decoded))
			}
		}
		if statuses, err := decodeStatuses(expected, len(expected)); err == nil {
			for index, actual := range statuses {
				if byte(actual) != expected[index] || (actual.describeShortfall() == shortfall{}) != actual.canConfirm() {
					t.Errorf("expected status %d, actual %d", expected[index], actual)
				}
			}
		}
	})
}
