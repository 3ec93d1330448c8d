package peer

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

func FuzzParseInviteToken(f *testing.F) {
	f.Add(inviteToken{secret: claim.Nonce{1}, addresses: []string{"127.0.0.1:1", "[::1]:2"}}.encodeText())
	f.Fuzz(func(t *testing.T, text string) {
		if expected, err := parseInviteToken(text); err == nil {
			if actual, err := parseInviteToken(expected.encodeText()); err != nil || !bytes.Equal(expected.encodeBytes(), actual.encodeBytes()) {
				t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
			}
		}
	})
}

func FuzzDecodeJoinRequest(f *testing.F) {
	f.Add(encodeJoinRequest(claim.Nonce{1}, " cafe\u0301"))
	f.Fuzz(func(t *testing.T, request []byte) {
		if secret, expected, err := decodeJoinRequest(request); err == nil {
			if _, actual, err := decodeJoinRequest(encodeJoinRequest(secret, expected)); err != nil || actual != expected {
				t.Fatalf("expected %q, actual %q, error %v", expected, actual, err)
			}
		}
	})
}

func FuzzLoadInviteTable(f *testing.F) {
	for _, seed := range []string{"null", "{", `{"` + claim.DeviceID{}.String() + `": {"uses": -1, "devices": null}}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, invitesFileName), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if table, err := loadInviteTable(directory); err == nil {
			if _, err := table.takeUse(claim.Nonce{}, claim.DeviceID{}, nil, time.Time{}); err == nil {
				t.Fatal("expected an unknown secret to be refused")
			}
		}
	})
}

func TestSnapshotFileCoversWaitingSaversWithOneWrite(t *testing.T) {
	const latestVersion = 100
	writeCount := 0
	file := snapshotFile{path: filepath.Join(t.TempDir(), "state"), encode: func() ([]byte, uint64, error) {
		writeCount++
		return nil, latestVersion, nil
	}}
	for version := range uint64(latestVersion) {
		if err := file.saveVersion(version + 1); err != nil || writeCount != 1 {
			t.Fatalf("expected 1 write, actual %d, error %v", writeCount, err)
		}
	}
}

func TestInviteThatAMailProgramWrappedAndQuotedParses(t *testing.T) {
	expected := inviteToken{addresses: []string{"192.0.2.1:7000"}}
	text := expected.encodeText()
	actual, err := parseInviteToken("> > " + text[:60] + "\r\n> > " + text[60:] + "\r\n>\r\n")
	if err != nil || !bytes.Equal(expected.encodeBytes(), actual.encodeBytes()) {
		t.Fatalf("expected %v, actual %v, error %v", expected, actual, err)
	}
}
