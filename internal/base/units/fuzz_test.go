package units

import (
	"errors"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"1.5 GiB", "9999999999 EB", "1d12h", "999999999999w", "2 hours ago", "2026-03-01 12:00", "-1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		size, sizeErr := ParseSize(text)
		duration, durationErr := ParseDuration(text)
		_, timeErr := ParseTime(text, time.Unix(0, 0))
		for _, err := range []error{sizeErr, durationErr, timeErr} {
			if size < 0 || duration < 0 || (err != nil && !errors.Is(err, errcode.Invalid)) {
				t.Fatalf("%q gives the size %d, the duration %v and the error %v", text, size, duration, err)
			}
		}
	})
}
