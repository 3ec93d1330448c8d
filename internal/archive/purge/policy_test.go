package purge

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPolicyKeepsTheUnionOfItsRules(t *testing.T) {
	now := time.Date(2027, time.March, 10, 12, 0, 0, 0, time.UTC)
	var versions []lifetime
	var endTime time.Time
	// March 1 and 8 are Mondays.
	for _, text := range []string{"03-10 11:00", "03-08 20:00", "03-08 09:00", "03-07 09:00", "03-01 09:00", "02-28 09:00", "02-01 09:00", "01-05 10:00", "01-05 09:00"} {
		writeTime, err := time.Parse("2006-01-02 15:04", "2027-"+text)
		testutil.RequireNoError(t, err)
		versions, endTime = append(versions, lifetime{writeTime: writeTime, endTime: endTime}), writeTime
	}
	for policy, expected := range map[Policy]string{
		{}:                       "k........",
		{Within: 2 * time.Hour}:  "kk.......", // The age counts from the replacement.
		{Within: 48 * time.Hour}: "kkk......",
		{Last: 4}:                "kkkk.....",
		{Daily: 3}:               "kk.k.....",
		{Weekly: 3}:              "k..k.k...",
		{Monthly: 3}:             "k....k.k.",
		{Monthly: 4}:             "k....k.kk",
		{Last: 2, Monthly: 2}:    "kk...k...",
	} {
		actual := ""
		for _, isKept := range policy.selectKept(versions, now) {
			actual += map[bool]string{true: "k", false: "."}[isKept]
		}
		testutil.RequireIdentical(t, fmt.Sprintf("%+v", policy), expected, actual)
	}
}

func TestAmbiguousOrEmptyPolicyIsRefused(t *testing.T) {
	for _, request := range []apitype.PruneRequest{{}, {KeepWithin: "7m"}, {KeepWithin: "7 M"}, {KeepWithin: "2m3d"}, {KeepWithin: "-1d"}, {KeepWithin: "7"}, {KeepWithin: "1d", KeepLast: -1}} {
		_, err := ParsePolicy(request)
		testutil.RequireErrorIs(t, errcode.Invalid, err)
	}
	for text, expected := range map[string]time.Duration{"7min": 7 * time.Minute, "0": 0, "500ms": 500 * time.Millisecond, "2 Weeks": 14 * 24 * time.Hour} {
		policy, err := ParsePolicy(apitype.PruneRequest{KeepWithin: text})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, policy.Within)
	}
}
