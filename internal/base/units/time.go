package units

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

const (
	day = 24 * time.Hour
	// maxAmbiguousMonthCount is the greatest N for which the time "Nm" may have been meant as months.
	maxAmbiguousMonthCount = 24
)

var (
	dayCountPattern    = regexp.MustCompile(`^\d+ ?(D|DAYS?|W|WK|WEEKS?)$`)
	monthCountPattern  = regexp.MustCompile(`^[\d.]+ ?(MOS?|MONTHS?|Y|YRS?|YEARS?)( AGO)?$`)
	numericDatePattern = regexp.MustCompile(`^\d\d?[/.-]\d\d?[/.-]\d+`)
	zoneNamePattern    = regexp.MustCompile(`\d( ?[AP]M)? [A-Z]{2,4}T$`)
)

// FormatTime returns the text from which ParseTime gets exactly value in any time zone: RFC 3339 in the
// location of value, with every nonzero digit of the second. It has no space, so a shell needs no quotes.
func FormatTime(value time.Time) string {
	if _, offset := value.Zone(); offset%60 != 0 {
		value = value.UTC() // RFC 3339 cannot express the offsets of local mean time.
	}
	return value.Format(time.RFC3339Nano)
}

// ParseTime parses a date, "today" or "yesterday" with an optional time of day and UTC offset; "now"; or a
// duration before now such as "2h" or "3 days ago". A time without an offset is in the location of now, and
// whole days and weeks are calendar days there. Text that has several meanings or none is refused.
func ParseTime(text string, now time.Time) (time.Time, error) {
	parsed, err := parseNormalizedTime(strings.ToUpper(strings.Join(strings.Fields(text), " ")), now)
	if err != nil {
		return time.Time{}, errcode.Invalid.Errorf("time %.80q %w", text, err)
	}
	if first, last := time.Unix(0, math.MinInt64).UTC(), time.Unix(0, math.MaxInt64).UTC(); parsed.Before(first) || parsed.After(last) {
		return time.Time{}, errcode.Invalid.Errorf("time %.80q is outside the range from %s to %s", text, FormatTime(first), FormatTime(last))
	}
	return parsed, nil
}

// ParseDeadline is ParseTime, except that a duration counts forward from now.
func ParseDeadline(text string, now time.Time) (time.Time, error) {
	_, isAmbiguous := ParseAmbiguousMinutes(text)
	if duration, err := ParseDuration(text); err == nil && !isAmbiguous {
		return now.Add(duration), nil
	}
	if strings.EqualFold(strings.TrimSpace(text), "tomorrow") {
		text = getWallTime(now).Add(day).Format(time.DateOnly)
	}
	return ParseTime(text, now)
}

// ParseAmbiguousMinutes returns the count of a duration such as "6m", which may have been meant as months.
func ParseAmbiguousMinutes(text string) (count int, isAmbiguous bool) {
	number, hasUnit := strings.CutSuffix(strings.ToUpper(strings.TrimSpace(text)), "M")
	count, err := strconv.Atoi(strings.TrimSpace(number))
	return count, hasUnit && err == nil && count > 0 && count <= maxAmbiguousMonthCount
}

// parseNormalizedTime returns errors that continue a sentence about text.
func parseNormalizedTime(text string, now time.Time) (time.Time, error) {
	if text == "NOW" {
		return now, nil
	}
	ageText, wallNow := strings.TrimSuffix(text, " AGO"), getWallTime(now)
	if age, err := ParseDuration(ageText); err == nil {
		if count, isAmbiguous := ParseAmbiguousMinutes(ageText); isAmbiguous {
			return time.Time{}, fmt.Errorf("may mean minutes or months; write %dmin, or a date", count)
		}
		if age > 0 && dayCountPattern.MatchString(ageText) {
			return resolveWallTime(wallNow.Add(-age), now.Location())
		}
		return now.Add(-age), nil
	}
	dayNames := strings.NewReplacer("TODAY", wallNow.Format(time.DateOnly), "YESTERDAY", wallNow.Add(-day).Format(time.DateOnly))
	return parseAbsoluteTime(dayNames.Replace(text), now.Location())
}

func parseAbsoluteTime(text string, location *time.Location) (time.Time, error) {
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		return parsed, nil
	}
	text = strings.NewReplacer(", ", " ", " UTC", "Z", " GMT", "Z").Replace(text)
	for _, date := range []string{"2006-1-2", "2006/1/2", "20060102", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006"} {
		for _, clock := range []string{"", "T15:04:05", "T15:04", " 15:04:05", " 15:04", " 3:04:05 PM", " 3:04 PM", " 3:04PM", " 3 PM", " 3PM"} {
			for _, offset := range []string{"", "Z07:00", " Z07:00", "Z0700", " Z0700"} {
				switch parsed, err := time.ParseInLocation(date+clock+offset, text, time.UTC); {
				case err != nil:
				case offset != "":
					return parsed, nil
				case clock == "":
					return findStartOfDay(parsed, location), nil
				default:
					return resolveWallTime(parsed, location)
				}
			}
		}
	}
	cause := "is not a valid date"
	switch {
	case numericDatePattern.MatchString(text):
		cause = "does not show the order of day, month and year"
	case monthCountPattern.MatchString(text):
		cause = "counts months or years, whose length varies"
	case zoneNamePattern.MatchString(text):
		cause = "has a zone name, which can stand for several offsets"
	}
	return time.Time{}, fmt.Errorf(`%s; write it as in 2027-01-31, "31 Jan 2027 14:30", 2027-01-31T14:30:00+01:00 or "2 days ago"`, cause)
}

// getWallTime returns the date and time of day of value as a time in UTC, where every day has 24 hours.
func getWallTime(value time.Time) time.Time {
	_, offset := value.Zone()
	return value.UTC().Add(time.Duration(offset) * time.Second)
}

// listCandidates returns wall at each offset that location has within a day of it, earliest first.
func listCandidates(wall time.Time, location *time.Location) (candidates []time.Time) {
	for _, nearby := range []time.Time{wall.Add(-day), wall, wall.Add(day)} {
		_, offset := nearby.In(location).Zone()
		candidates = append(candidates, wall.Add(-time.Duration(offset)*time.Second).In(location))
	}
	slices.SortFunc(candidates, time.Time.Compare)
	return slices.CompactFunc(candidates, time.Time.Equal)
}

// resolveWallTime returns the one instant at which the clocks of location show wall.
func resolveWallTime(wall time.Time, location *time.Location) (time.Time, error) {
	instants := slices.DeleteFunc(listCandidates(wall, location), func(candidate time.Time) bool { return !getWallTime(candidate).Equal(wall) })
	switch len(instants) {
	case 0:
		return time.Time{}, fmt.Errorf("does not exist here, because a clock change skipped %s; write a time with a UTC offset", wall.Format(time.DateTime))
	case 1:
		return instants[0], nil
	}
	return time.Time{}, fmt.Errorf("occurs twice here, because the clocks were set back; write %s or %s", FormatTime(instants[0]), FormatTime(instants[1]))
}

// findStartOfDay returns the first instant of a date, even if a clock change skips or repeats its midnight.
func findStartOfDay(midnight time.Time, location *time.Location) time.Time {
	candidates := listCandidates(midnight, location)
	return candidates[max(0, slices.IndexFunc(candidates, func(candidate time.Time) bool { return !getWallTime(candidate).Before(midnight) }))]
}
