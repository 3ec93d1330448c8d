package purge

import (
	"regexp"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

// Policy says which versions of a file a prune keeps. The fields are those of apitype.PruneRequest.
type Policy struct {
	Within                       time.Duration
	Last, Daily, Weekly, Monthly int
}

// ambiguousUnit matches a number with the unit "m".
var ambiguousUnit = regexp.MustCompile(`(?i)[0-9.]\s*m($|[^a-z])`)

// ParsePolicy returns the policy of a request, or an error of class errcode.Invalid.
func ParsePolicy(request apitype.PruneRequest) (policy Policy, err error) {
	policy = Policy{Last: request.KeepLast, Daily: request.KeepDaily, Weekly: request.KeepWeekly, Monthly: request.KeepMonthly}
	switch leastCount := min(policy.Last, policy.Daily, policy.Weekly, policy.Monthly); {
	case leastCount < 0:
		err = errcode.Invalid.Errorf("a number of versions to keep is %d, but must not be negative", leastCount)
	case request.KeepWithin == "" && policy == Policy{}:
		err = errcode.Invalid.Errorf("a rule of what to keep is required, such as --keep-within 30d")
	case ambiguousUnit.MatchString(request.KeepWithin):
		err = errcode.Invalid.Errorf(`the unit "m" in %.80q can mean minutes or months; write minutes as "7min", and months as days, such as "210d"`, request.KeepWithin)
	case request.KeepWithin != "":
		policy.Within, err = units.ParseDuration(request.KeepWithin)
	}
	return policy, err
}

// lifetime is when a version was written, and when it was replaced or deleted. endTime is zero for a current version.
type lifetime struct{ writeTime, endTime time.Time }

// selectKept reports for each of one file's versions, newest first, whether the policy keeps it. Periods are those of
// the time zone of now. A rule that has not used up its count also keeps the oldest version.
func (p Policy) selectKept(versions []lifetime, now time.Time) []bool {
	isKept := make([]bool, len(versions))
	for index, version := range versions {
		isKept[index] = index < p.Last || version.endTime.IsZero() || now.Sub(version.endTime) < p.Within
	}
	keepPeriods := func(count int, getPeriod func(time.Time) (year, number int)) {
		isSeen := map[[2]int]bool{}
		for index := 0; index < len(versions) && count > 0; index++ {
			if year, number := getPeriod(versions[index].writeTime.In(now.Location())); !isSeen[[2]int{year, number}] || index == len(versions)-1 {
				isSeen[[2]int{year, number}], isKept[index] = true, true
				count--
			}
		}
	}
	keepPeriods(p.Daily, func(date time.Time) (int, int) { return date.Year(), date.YearDay() })
	keepPeriods(p.Weekly, time.Time.ISOWeek)
	keepPeriods(p.Monthly, func(date time.Time) (int, int) { return date.Year(), int(date.Month()) })
	return isKept
}
