package history

import (
	"reflect"

	"github.com/permanode-mesh/pmesh/apitype"
)

// HasEqualValue compares all fields but Complete, Availability and Pinned, which are local state.
func HasEqualValue(first, second *apitype.Entry) bool {
	if first == second {
		return true
	}
	normalized := *second
	normalized.Complete, normalized.Availability, normalized.Pinned = first.Complete, first.Availability, first.Pinned
	return reflect.DeepEqual(*first, normalized)
}
