package config

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/permanode-mesh/pmesh/internal/base/units"
)

const maxMinCopies = 1000

// setting binds one key of the file to a field of a Config.
type setting struct {
	key     string
	comment string
	// text is the field's value at the time of listSettings, in a form that parse accepts.
	text     string
	isQuoted bool
	parse    func(text string) error
}

func (c *Config) listSettings() []setting {
	return []setting{
		bindString("listen", "HOST:PORT on which other peers connect.", &c.Listen, parseAddress, strings.TrimSpace),
		bindString("api", "HOST:PORT of the HTTP API. It has no TLS, so keep it on loopback.", &c.API, parseAddress, strings.TrimSpace),
		bindValue("mdns", "Whether to discover peers on the LAN.", &c.MDNS, units.ParseBool, strconv.FormatBool),
		bindValue("port_mapping", "Whether to ask the router to forward the port, by UPnP or NAT-PMP.", &c.PortMapping, units.ParseBool, strconv.FormatBool),
		bindString("public_address", "External HOST:PORT of a port that is forwarded by hand, or empty.", &c.PublicAddress, parsePublicAddress, strings.TrimSpace),
		bindValue("min_copies", "Copies that other devices must confirm before content is evicted.", &c.MinCopies, parseMinCopies, strconv.Itoa),
		bindString("repair_after", "How long a host may be silent before the pool replaces its copies.", &c.RepairAfter, parseDelay, formatDays),
		bindString("purge_delay", "Running time between the arrival of a purge and the deletion of its bytes.", &c.PurgeDelay, parseDelay, formatDays),
		bindString("reserve", "Free disk space at which fetching stops.", &c.ReserveBytes, units.ParseSize, formatSize),
		bindString("cache_size", `Bound on the files that were only read here, such as "200 GB", or "off".`, &c.CacheBytes, parseCacheSize, formatCacheSize),
		bindString("scrub_rate", `Read rate of the background verification, or "off".`, &c.ScrubRate, ParseRate, formatRate),
		bindString("upload_limit", `Upload rate outside the LAN, such as "10 Mbit/s", or "off".`, &c.UploadLimit, ParseLimit, formatRate),
		bindString("download_limit", `Download rate outside the LAN, or "off".`, &c.DownloadLimit, ParseLimit, formatRate),
		bindString("mount_point", `Directory on which the peer mounts the writable drive, such as "~/mesh", or empty.`, &c.MountPoint, parseMountPoint, strings.Clone),
		bindValue("paused", "Whether syncing is paused.", &c.Paused, units.ParseBool, strconv.FormatBool),
	}
}

type fieldType interface {
	string | bool | int | int64 | time.Duration
}

func bindValue[T fieldType](key, comment string, field *T, parse func(string) (T, error), format func(T) string) setting {
	return setting{key: key, comment: comment, text: format(*field), parse: func(text string) (err error) {
		*field, err = parse(text)
		return err
	}}
}

func bindString[T fieldType](key, comment string, field *T, parse func(string) (T, error), format func(T) string) setting {
	bound := bindValue(key, comment, field, parse, format)
	bound.isQuoted = true
	return bound
}

// formatLiteral returns the value in TOML syntax. Valid values are printable, which Go and TOML quote alike.
func (s setting) formatLiteral() string {
	if s.isQuoted {
		return strconv.Quote(s.text)
	}
	return s.text
}

func (s setting) appendAssignment(data []byte) []byte {
	if len(data) > 0 {
		data = append(data, '\n')
	}
	return fmt.Appendf(data, "# %s\n%s = %s\n", s.comment, s.key, s.formatLiteral())
}

// parseDelay refuses "6m", because minutes in place of months would delete or move copies far too early.
func parseDelay(text string) (time.Duration, error) {
	if count, isAmbiguous := units.ParseAmbiguousMinutes(text); isAmbiguous {
		return 0, fmt.Errorf(`value %.80q may mean minutes or months; write "%dmin" or "%dd"`, text, count, 30*count)
	}
	value, err := units.ParseDuration(text)
	if err == nil && value < time.Second {
		err = fmt.Errorf("value %.80q is less than 1s", text)
	}
	return value, err
}

func formatDays(value time.Duration) string {
	const day = 24 * time.Hour
	if value > 0 && value%day == 0 {
		return fmt.Sprintf("%dd", value/day)
	}
	return value.String()
}

func parseMinCopies(text string) (int, error) {
	value, err := strconv.Atoi(strings.TrimSpace(text))
	if err != nil || value < 1 || value > maxMinCopies {
		return 0, fmt.Errorf("value %.80q is not an integer from 1 to %d", text, maxMinCopies)
	}
	return value, nil
}

func parseCacheSize(text string) (int64, error) {
	if strings.EqualFold(strings.TrimSpace(text), "off") {
		return 0, nil
	}
	value, err := units.ParseSize(text)
	if err == nil && value == 0 {
		err = fmt.Errorf(`value %.80q is zero; write a positive size, or "off" for no bound`, text)
	}
	return value, err
}

func formatCacheSize(value int64) string {
	if value == 0 {
		return "off"
	}
	return formatSize(value)
}

func parseMountPoint(text string) (string, error) {
	isPrintable := utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) })
	if text != "" && (!isPrintable || (!filepath.IsAbs(text) && !strings.HasPrefix(text, "~/"))) {
		return "", fmt.Errorf(`value %.200q is not a printable path that is absolute or starts with "~/"`, text)
	}
	return text, nil
}
