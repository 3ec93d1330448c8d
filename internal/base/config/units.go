package config

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

// ParseRate parses a rate and returns bytes per second. It accepts a size with an optional "/s",
// a bit rate such as "20 Mbit/s", "20Mbps" or "20 Mb/s", and "off", which is 0.
func ParseRate(text string) (int64, error) {
	trimmed := strings.TrimSpace(text)
	amount := strings.ToLower(trimmed)
	if amount == "off" {
		return 0, nil
	}
	amount, unitsPerByte := strings.TrimSuffix(amount, "/s"), int64(1)
	switch {
	case strings.HasSuffix(trimmed, "Bps"):
		amount = strings.TrimSuffix(amount, "ps")
	case strings.HasSuffix(amount, "bit"), strings.HasSuffix(amount, "bps"):
		amount, unitsPerByte = amount[:len(amount)-len("bit")], 8
	case strings.HasSuffix(trimmed, "b/s") && trimmed != strings.ToLower(trimmed):
		unitsPerByte = 8
	}
	unitCount, err := units.ParseSize(amount)
	if err != nil || (unitCount < unitsPerByte && strings.ContainsAny(amount, "123456789")) {
		return 0, errcode.Invalid.Errorf(`rate %.80q is not "off" or a rate of at least 1 B/s, such as "2.5 MB/s" or "20 Mbit/s"`, text)
	}
	return unitCount / unitsPerByte, nil
}

// formatSize returns a spelling that units.ParseSize maps back to exactly size.
func formatSize(size int64) string {
	for _, text := range []string{humanize.IBytes(uint64(size)), humanize.Bytes(uint64(size))} {
		if parsed, err := units.ParseSize(text); err == nil && parsed == size {
			return text
		}
	}
	return fmt.Sprintf("%d B", size)
}

func formatRate(rate int64) string {
	if rate == 0 {
		return "off"
	}
	return formatSize(rate) + "/s"
}
