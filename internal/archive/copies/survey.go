package copies

import "context"

// SurveyStored is CountStored with one query and no wait. isInTransit reports that target keepers and hosts are
// reachable, and that one of them may still be receiving one of the versions.
func (c *Confirmer) SurveyStored(ctx context.Context, versions []Version, target int) (counts []int, isInTransit bool, err error) {
	v := c.replicaQuery
	v.hasSeen[StatusMissing], v.hasSeen[StatusNotHeld] = false, false
	counts, err = c.countCopies(ctx, query{kind: queryStored, project: c.project, versions: versions}, target)
	reachableCount := 0
	for _, device := range v.devices {
		if !device.hasFailed && (device.isKeeper || device.isHost || device.versionCount > 0) {
			reachableCount++
		}
	}
	// A host holds a version only once it has all of it.
	isAwaited := v.hasSeen[StatusMissing] || (v.hostCount > 0 && v.hasSeen[StatusNotHeld])
	return counts, isAwaited && reachableCount >= target, err
}

// CountKeepersAndHosts returns the number of other devices that keep or host the project, reachable or not.
func (c *Confirmer) CountKeepersAndHosts() int {
	return c.replicaQuery.keeperCount + c.replicaQuery.hostCount
}
