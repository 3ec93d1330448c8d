package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

func writeConfigText(t *testing.T, text string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, FileName), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestSaveAndLoadPreserveEveryValue(t *testing.T) {
	directory := t.TempDir()
	expected := Config{Listen: "[::]:0", API: "localhost:80", MinCopies: 3, RepairAfter: 90 * time.Minute, PurgeDelay: 48 * time.Hour, ReserveBytes: 1<<30 + 1, UploadLimit: 2_500_000, DownloadLimit: 16_007,
		PublicAddress: "203.0.113.5:7440", Paused: true}
	if err := Save(directory, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := Load(directory); err != nil || actual != expected {
		t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
	}
}

func TestLoadAcceptsEquivalentSpellings(t *testing.T) {
	expected := NewDefault()
	expected.MDNS, expected.ReserveBytes = false, 2_000_000
	for _, text := range []string{
		"mdns = false\nreserve = \"2MB\"",
		"\ufeff# comment\r\n  mdns=false # comment\r\n\r\n'reserve' = ' 2.0 mb '\r\n",
		"reserve = 2_000_000\nmdns = \"False\"\n",
	} {
		if actual, err := Load(writeConfigText(t, text)); err != nil || actual != expected {
			t.Errorf("%q: expected %+v, actual %+v, error %v", text, expected, actual, err)
		}
	}
}

func TestLoadNamesLineAndCause(t *testing.T) {
	for line, expected := range map[string]string{
		`lisen = ":1"`:          `unknown key "lisen"`,
		`[limits]`:              `unknown table "limits"`,
		`mdns = true`:           `key "mdns" is set twice`,
		`min_copies = 0`:        `min_copies: value "0"`,
		`reserve = -1`:          `reserve: size "-1"`,
		`reserve = "1,5 GB"`:    `reserve: size "1,5 GB"`,
		`reserve = 2GB`:         `"reserve = 2GB" is not valid TOML`,
		`api = "a:70000"`:       `api: address "a:70000"`,
		`listen = [":1"]`:       `listen: expected a single value`,
		`upload_limit = "4bps"`: `upload_limit: rate "4bps"`,
		`purge_delay = "6m"`:    `purge_delay: value "6m" may mean minutes or months`,
		`repair_after = "1m"`:   `repair_after: value "1m" may mean minutes or months`,
		`api =`:                 `"api =" is not valid TOML`,
	} {
		_, actual := Load(writeConfigText(t, "mdns = true\n\n"+line))
		if !errors.Is(actual, errcode.Invalid) || !strings.Contains(actual.Error(), "line 3: "+expected) {
			t.Errorf("%q: expected an error with %q, actual %v", line, expected, actual)
		}
	}
}

func TestErrorNamesUTF16(t *testing.T) {
	if _, actual := Load(writeConfigText(t, "\xff\xfem\x00d\x00n\x00s\x00")); actual == nil || !strings.Contains(actual.Error(), "UTF-16") {
		t.Errorf("expected an error that names UTF-16, actual %v", actual)
	}
}

func TestUpdatePreservesCommentsAndSpellings(t *testing.T) {
	directory := writeConfigText(t, "# note\nmdns = true # LAN\nreserve='5gb'\nmin_copies = 2")
	if err := Update(directory, func(c *Config) { c.MinCopies = 0 }); !errors.Is(err, errcode.Invalid) {
		t.Fatalf("min_copies 0: expected errcode.Invalid, actual %v", err)
	}
	if err := Update(directory, func(c *Config) { c.MDNS, c.MinCopies, c.UploadLimit = false, 10, 20_000 }); err != nil {
		t.Fatal(err)
	}
	actual, err := os.ReadFile(filepath.Join(directory, FileName))
	expectedPrefix, expectedSuffix := "# note\nmdns = false # LAN\nreserve='5gb'\nmin_copies = 10\n", "\nupload_limit = \"20 kB/s\"\n"
	if err != nil || !strings.HasPrefix(string(actual), expectedPrefix) || !strings.HasSuffix(string(actual), expectedSuffix) {
		t.Fatalf("expected %q ... %q, actual %q, error %v", expectedPrefix, expectedSuffix, actual, err)
	}
}

func TestParseRate(t *testing.T) {
	for text, expected := range map[string]int64{
		" OFF ": 0, "0": 0, "2.5 MB/s": 2_500_000, "2.5mb/s": 2_500_000, "2.5MBps": 2_500_000, "1MiB": 1 << 20,
		"20 Mbit/s": 2_500_000, "20mbps": 2_500_000, "20 Mb/s": 2_500_000,
	} {
		if actual, err := ParseRate(text); err != nil || actual != expected {
			t.Errorf("%q: expected %d, actual %d, error %v", text, expected, actual, err)
		}
	}
}

func TestReadAPIAddressPrefersRecordedAddress(t *testing.T) {
	directory := writeConfigText(t, `api = "0.0.0.0:7000"`)
	for _, expected := range []string{"127.0.0.1:7000", "127.0.0.2:4321"} {
		if actual, err := ReadAPIAddress(directory); err != nil || actual != expected {
			t.Fatalf("expected %q, actual %q, error %v", expected, actual, err)
		}
		if err := RecordAPIAddress(directory, "127.0.0.2:4321"); err != nil {
			t.Fatal(err)
		}
	}
}

func FuzzParseDocument(f *testing.F) {
	for _, seed := range []string{"", "mdns = false\r\nreserve = '1 GiB'", "api =", "[a", "listen = \"\"\"\n:1\"\"\"", "min_copies = 1_0 # c"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := parseDocument(data)
		if err != nil {
			return
		}
		expected := NewDefault()
		expected.ScrubRate = parsed.config.ReserveBytes
		if actual, err := parseDocument(parsed.replaceValues(expected)); err != nil || actual.config != expected {
			t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
	})
}
