package units

import (
	"math"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func loadLocation(t *testing.T, name string) *time.Location {
	t.Helper()
	location, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return location
}

func TestFormattedTimeParsesExactlyInAnyZone(t *testing.T) {
	zones := []string{"UTC", "Europe/Berlin", "America/Santiago", "Australia/Lord_Howe", "Asia/Kathmandu", "Africa/Monrovia"}
	firstRepeated := time.Date(2026, 10, 25, 0, 30, 0, 1, time.UTC)
	for _, value := range []time.Time{time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64), time.Unix(0, 0), time.Unix(0, -1), firstRepeated, firstRepeated.Add(time.Hour)} {
		for _, printZone := range zones {
			text := FormatTime(value.In(loadLocation(t, printZone)))
			for _, parseZone := range zones {
				if actual, err := ParseTime(text, firstRepeated.In(loadLocation(t, parseZone))); err != nil || !actual.Equal(value) {
					t.Errorf("%s in %s: expected %v, actual %v, %v", text, parseZone, value, actual, err)
				}
			}
		}
	}
}

func TestTimesAroundClockChangesAndAmbiguousTimes(t *testing.T) {
	for _, test := range []struct{ zone, now, text, expected string }{
		{"Europe/Berlin", "2026-10-26T12:00:00+01:00", "2 days ago", "2026-10-24T12:00:00+02:00"},
		{"Europe/Berlin", "2026-10-26T12:00:00+01:00", "48h", "2026-10-24T13:00:00+02:00"},
		{"Europe/Berlin", "2026-03-30T12:00:00+02:00", "1w", "2026-03-23T12:00:00+01:00"},
		{"Europe/Berlin", "2026-03-30T00:30:00+02:00", "yesterday", "2026-03-29T00:00:00+01:00"},
		{"Europe/Berlin", "2026-10-26T12:00:00+01:00", "yesterday 2:30", "write 2026-10-25T02:30:00+02:00 or 2026-10-25T02:30:00+01:00"},
		{"Europe/Berlin", "2026-10-26T02:30:00+01:00", "1 day ago", "occurs twice"},
		{"Europe/Berlin", "2026-10-26T12:00:00+01:00", "2026-10-25 03:00", "2026-10-25T03:00:00+01:00"},
		{"Europe/Berlin", "2026-10-26T12:00:00+01:00", "2026-03-29 02:30", "skipped 2026-03-29 02:30:00"},
		{"America/Sao_Paulo", "2018-11-05T00:30:00-02:00", "yesterday", "2018-11-04T01:00:00-02:00"},
		{"America/Havana", "2022-11-07T12:00:00-05:00", "2022-11-06", "2022-11-06T00:00:00-04:00"},
		{"UTC", "2027-01-08T12:00:00Z", "7m", "minutes or months"},
		{"UTC", "2027-01-08T12:00:00Z", "7 M ago", "minutes or months"},
		{"UTC", "2027-01-08T12:00:00Z", "7min", "2027-01-08T11:53:00Z"},
		{"UTC", "2027-01-08T12:00:00Z", "7 months ago", "months or years"},
		{"UTC", "2027-01-08T12:00:00Z", "01/02/2027", "order of day, month and year"},
		{"UTC", "2027-01-08T12:00:00Z", "2027-01-02 14:00 CEST", "zone name"},
		{"UTC", "2027-01-08T12:00:00Z", "2262-04-12", "outside the range"},
		{"UTC", "2027-01-08T12:00:00Z", "0001-01-01", "outside the range"},
	} {
		location := loadLocation(t, test.zone)
		now, err := time.Parse(time.RFC3339, test.now)
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := ParseTime(test.text, now.In(location))
		actual := parsed.In(location).Format(time.RFC3339)
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%q at %s: expected %q, actual %q", test.text, test.now, test.expected, actual)
		}
	}
}
