package catchup

import (
	"testing"
	"time"
)

func TestWitnessOnFATSurvivesAnotherDriverAndTimeZone(t *testing.T) {
	const second = 1_799_416_415 * time.Second
	for _, test := range []struct {
		name             string
		recorded, actual time.Duration
		expected         bool
	}{
		{"driver with whole seconds", second + 470*time.Millisecond, second, true},
		{"driver with even seconds", second + 990*time.Millisecond, second - time.Second, true},
		{"cached time before the remount", second + 476_624_992, second + 470*time.Millisecond, true},
		{"other time zone", second, second - 5*time.Hour - 45*time.Minute, true},
		{"copy on FAT", second, second + 3*time.Second, false},
		{"copy on FAT days later", second, second + 48*time.Hour, false},
		{"immediate copy on ext4", second + 476_624_992, second + 476_624_993, false},
	} {
		if actual := isSameChangeTime(int64(test.recorded), int64(test.actual)); actual != test.expected {
			t.Errorf("%s: expected %v, actual %v", test.name, test.expected, actual)
		}
	}
}
