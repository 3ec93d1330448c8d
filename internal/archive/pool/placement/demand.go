package placement

import "math"

// Demand adds up the copies that hosts are about to take, by project.
type Demand[Project comparable] struct {
	projects map[Project]projectDemand
	// leastCopyCount is the least number of copies among the trees, if there are any.
	leastCopyCount int
}

// projectDemand has the size of the missing copies, and that of one copy of each of their trees.
type projectDemand struct{ copyBytes, treeBytes int64 }

// AddTree counts a tree, unless it has no takers or a host has declined it.
func (d *Demand[Project]) AddTree(project Project, size int64, a Assessment) {
	if len(a.Takers) == 0 || a.DeclinedCount > 0 {
		return
	}
	if d.projects == nil {
		d.projects, d.leastCopyCount = map[Project]projectDemand{}, a.CountCopies()
	}
	sum := d.projects[project]
	d.projects[project] = projectDemand{copyBytes: sum.copyBytes + size*int64(len(a.Takers)), treeBytes: sum.treeBytes + size}
	d.leastCopyCount = min(d.leastCopyCount, a.CountCopies())
}

// GetMaxRank returns how many other copies may precede one that a host makes now. If the demand may not fit, every tree
// gets its first copy before any gets a second, and its second before any gets a third. Otherwise the result is math.MaxInt.
//
// The demand fits if it needs at most half of the room, in each project and in all together. The room of a host counts
// only for the projects that it takes, and for one copy of each tree.
func (d *Demand[Project]) GetMaxRank(getView func(Project) *View) int {
	var totalBytes int64
	eligibleBytes := map[*Host]int64{}
	for project, sum := range d.projects {
		remainingBytes := sum.copyBytes
		for _, role := range getView(project).Roles {
			if role.isWilling() {
				remainingBytes -= min(role.RoomBytes/2, sum.treeBytes)
				eligibleBytes[role.Host] += sum.treeBytes
			}
		}
		if totalBytes += sum.copyBytes; remainingBytes > 0 {
			return d.leastCopyCount
		}
	}
	for host, byteCount := range eligibleBytes {
		totalBytes -= min(host.RoomBytes/2, byteCount)
	}
	if totalBytes > 0 {
		return d.leastCopyCount
	}
	return math.MaxInt
}
