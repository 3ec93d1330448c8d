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
	d.addCopies(project, size, len(a.Takers), a.CountCopies())
}

// AddNewTrees counts trees of byteCount bytes in all as if none had any of its copyCount copies.
func (d *Demand[Project]) AddNewTrees(project Project, byteCount int64, copyCount int) {
	d.addCopies(project, byteCount, copyCount, 0)
}

func (d *Demand[Project]) addCopies(project Project, size int64, missingCount, existingCount int) {
	if d.projects == nil {
		d.projects, d.leastCopyCount = map[Project]projectDemand{}, existingCount
	}
	sum := d.projects[project]
	d.projects[project] = projectDemand{copyBytes: sum.copyBytes + size*int64(missingCount), treeBytes: sum.treeBytes + size}
	d.leastCopyCount = min(d.leastCopyCount, existingCount)
}

// Fits reports whether the demand of project needs at most half of the room of the hosts that accept selects.
func (d *Demand[Project]) Fits(project Project, view *View, accept func(HostKey) bool) bool {
	sum := d.projects[project]
	remainingBytes := sum.copyBytes
	for _, role := range view.Roles {
		if role.isWilling() && accept(role.Key) {
			remainingBytes -= min(role.RoomBytes/2, sum.treeBytes)
		}
	}
	return remainingBytes <= 0
}

// AcceptAll selects every host.
func AcceptAll(HostKey) bool { return true }

// GetMaxRank returns how many other copies may precede one that a host makes now. If the demand may not fit, every tree
// gets its first copy before any gets a second, and its second before any gets a third. Otherwise the result is math.MaxInt.
//
// The demand fits if it needs at most half of the room, in each project and in all together. The room of a host counts
// only for the projects that it takes, and for one copy of each tree.
func (d *Demand[Project]) GetMaxRank(getView func(Project) *View) int {
	var totalBytes int64
	eligibleBytes := map[*Host]int64{}
	for project, sum := range d.projects {
		view := getView(project)
		if !d.Fits(project, view, AcceptAll) {
			return d.leastCopyCount
		}
		totalBytes += sum.copyBytes
		for _, role := range view.Roles {
			if role.isWilling() {
				eligibleBytes[role.Host] += sum.treeBytes
			}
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
