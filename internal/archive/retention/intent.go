package retention

import (
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// intent names bytes that this device is trying to free, and therefore confirms to nobody. A version is added
// before any device is asked about it.
//
// Of any devices that free one version, consider the last to set its intent. Its confirmations come from
// devices that had set none by then, so none of them is among those that free.
//
// An intent is not durable. A crash ends the attempt, and a later one needs new confirmations.
type intent struct {
	project claim.ProjectID
	// versions is nil for the whole project, including its claims.
	versions *versionSet
}

// intentTable holds the active intents. The zero value is empty.
type intentTable struct {
	// mutex is held while the sets are read, so that none is deleted meanwhile.
	mutex   sync.RWMutex
	intents []*intent
}

func (t *intentTable) addIntent(added *intent) (remove func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.intents = append(t.intents, added)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.intents = slices.DeleteFunc(t.intents, func(other *intent) bool { return other == added })
	}
}

// findCovered reports for each of roots whether an intent names it, in any version.
func (t *intentTable) findCovered(project claim.ProjectID, roots []tree.Root) (isCovered []bool, err error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	isCovered = make([]bool, len(roots))
	for _, active := range t.intents {
		for index := 0; active.project == project && index < len(roots) && err == nil; index++ {
			if isCovered[index] = isCovered[index] || active.versions == nil; !isCovered[index] {
				isCovered[index], err = active.versions.containsRoot(roots[index])
			}
		}
	}
	return isCovered, err
}
