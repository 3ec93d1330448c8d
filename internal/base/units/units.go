// Package units parses booleans, sizes, durations and times in the spellings that users type.
// Letter case and surrounding white space never matter. Every error has the class errcode.Invalid.
package units

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// ParseBool parses the spellings of strconv.ParseBool.
func ParseBool(text string) (bool, error) {
	value, err := strconv.ParseBool(strings.ToLower(strings.TrimSpace(text)))
	if err != nil {
		return false, errcode.Invalid.Errorf("value %.80q is not true or false", text)
	}
	return value, nil
}

// ParseSize parses a byte count such as "4096", "4KiB", "1.5 GB" or "1,000,000".
// A unit with an "i" is a power of 1,024, and any other is a power of 1,000.
func ParseSize(text string) (int64, error) {
	text = strings.TrimSpace(text)
	// humanize drops every comma, so it would read "1,5 GB" as 15 GB.
	if strings.Contains(text, ",") && !regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+([^\d,][^,]*)?$`).MatchString(text) {
		return 0, errcode.Invalid.Errorf("size %.80q has a comma that does not separate thousands; write a fraction as in 1.5GB", text)
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return 0, errcode.Invalid.Errorf("size %.80q is not a byte count such as 4096, 64KiB or 1.5GB", text)
	}
	return int64(size), nil
}

// ParseDuration parses a non-negative duration such as "500ms", "1h30m", "1.5 hours" or "2 days, 3 hours".
func ParseDuration(text string) (time.Duration, error) {
	remaining := strings.ToLower(strings.TrimSpace(text))
	if remaining == "0" {
		return 0, nil
	}
	var total time.Duration
	for {
		var number, unitName string
		number, remaining = cutBeforeAny(remaining, func(r rune) bool { return !isNumberRune(r) })
		unitName, remaining = cutBeforeAny(remaining, isNumberRune)
		unit, factor := resolveDurationUnit(strings.Trim(unitName, " ,"))
		term, err := time.ParseDuration(number + unit)
		if err != nil || factor == 0 {
			return 0, errcode.Invalid.Errorf("duration %.80q is not a number with a unit, such as 30s, 90m, 12h or 7d", text)
		}
		if term > (math.MaxInt64-total)/factor {
			return 0, errcode.Invalid.Errorf("duration %.80q exceeds the maximum of 292 years", text)
		}
		if total += term * factor; remaining == "" {
			return total, nil
		}
	}
}

func isNumberRune(r rune) bool { return r == '.' || ('0' <= r && r <= '9') }

func cutBeforeAny(text string, isBoundary func(rune) bool) (before, after string) {
	if index := strings.IndexFunc(text, isBoundary); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

// resolveDurationUnit returns a unit of time.ParseDuration and its factor, which is 0 for an unknown name.
func resolveDurationUnit(name string) (unit string, factor time.Duration) {
	switch name {
	case "ns", "us", "µs", "ms":
		return name, 1
	case "s", "sec", "secs", "second", "seconds":
		return "s", 1
	case "m", "min", "mins", "minute", "minutes":
		return "m", 1
	case "h", "hr", "hrs", "hour", "hours":
		return "h", 1
	case "d", "day", "days":
		return "h", 24
	case "w", "wk", "week", "weeks":
		return "h", 7 * 24
	}
	return "", 0
}
