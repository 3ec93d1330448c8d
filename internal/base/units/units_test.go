package units

import (
	"errors"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

func checkParser[Value comparable](t *testing.T, parse func(string) (Value, error), valid map[string]Value, invalid ...string) {
	t.Helper()
	for text, expected := range valid {
		if actual, err := parse(text); err != nil || actual != expected {
			t.Errorf("%q: expected %v, actual %v, %v", text, expected, actual, err)
		}
	}
	for _, text := range invalid {
		if actual, err := parse(text); !errors.Is(err, errcode.Invalid) {
			t.Errorf("%q: expected an invalid error, actual %v, %v", text, actual, err)
		}
	}
}

func TestParseSize(t *testing.T) {
	checkParser(t, ParseSize, map[string]int64{
		"0": 0, "64B": 64, " 4 kib\r\n": 4096, "2MiB": 2 << 20, "1.5 GB": 1_500_000_000, "1,000,000": 1_000_000, "1,024 KiB": 1 << 20, "4k": 4000,
	}, "", "-1", "1,5GB", "0,500GB", "1,0000", "12 parsecs", "9EiB", "MiB")
}

func TestParseDuration(t *testing.T) {
	checkParser(t, ParseDuration, map[string]time.Duration{
		"0": 0, "500ms": 500 * time.Millisecond, "1.5µs": 1500, "1H30M": 90 * time.Minute, " 1.5 hours\n": 90 * time.Minute,
		"2 days, 3 hours": 51 * time.Hour, "1w": 168 * time.Hour,
	}, "", "5", "1h0", "-5s", "1,5h", "s", "3 months", "200000d", "1.2.3s")
}

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, time.FixedZone("", 3600))
	checkParser(t, func(text string) (string, error) {
		parsed, err := ParseTime(text, now)
		return parsed.UTC().Format(time.RFC3339Nano), err
	}, map[string]string{
		"now":                       "2027-01-08T11:00:00Z",
		"Yesterday":                 "2027-01-06T23:00:00Z",
		"yesterday 14:30":           "2027-01-07T13:30:00Z",
		"Today, 9 am":               "2027-01-08T08:00:00Z",
		"2 days ago":                "2027-01-06T11:00:00Z",
		"90m":                       "2027-01-08T09:30:00Z",
		"2026-12-31":                "2026-12-30T23:00:00Z",
		"2026/3/4  5:06":            "2026-03-04T04:06:00Z",
		"2026-03-04t05:06:07.5z":    "2026-03-04T05:06:07.5Z",
		"2026-03-04 05:06:07 -0200": "2026-03-04T07:06:07Z",
		"2026-03-04 05:06 utc":      "2026-03-04T05:06:00Z",
		"march 4, 2026 2:30 pm":     "2026-03-04T13:30:00Z",
		"4 Mar 2026\r\n":            "2026-03-03T23:00:00Z",
	}, "", "01/02/2027", "2026-02-30", "2026-03-04 05:06 IST", "9999-01-01", "2026")
}
