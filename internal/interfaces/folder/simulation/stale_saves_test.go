package simulation

import (
	"math/rand/v2"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// readWatch implements localfs.ReadWatch. Every simulated disk has read events, and all but FAT have access times.
type readWatch struct {
	usage               saverule.Usage
	isWritten, isClosed bool
}

func (w *readWatch) GetUsage() saverule.Usage { return w.usage }
func (w *readWatch) IgnoreWrites()            { w.isWritten = false }
func (w *readWatch) Close()                   { w.isClosed = true }

func (o *openDirectory) GetUsage(name string) saverule.Usage {
	switch _, found, err := o.disk.lookUp(o.node, name); {
	case err != nil || o.disk.isFAT:
		return saverule.UsageUnknown
	case found.isUnread:
		return saverule.UsageNone
	}
	return saverule.UsageLoaded
}

func (o *openDirectory) WatchReads(name, _ string) localfs.ReadWatch {
	watch := &readWatch{usage: o.GetUsage(name)}
	if localfs.IsTemporaryName(name) {
		watch.usage = saverule.UsageNone
	}
	if _, found, err := o.disk.lookUp(o.node, name); err == nil {
		found.readWatch = watch
	}
	return watch
}

func (n *inode) noteRead() {
	if n.isUnread = false; n.readWatch != nil && !n.readWatch.isWritten {
		n.readWatch.usage = saverule.UsageLoaded
	}
}

// readFiles precedes the operations that can amount to a save, such as a delete and a create.
func (d *device) readFiles() {
	for _, present := range listEntries(d.disk.root, "") {
		present.node.noteRead()
	}
}

// staleSave is a save over the content unread, which only watch knows to be unread.
type staleSave struct {
	unread *content
	watch  *readWatch
	device *device
}

// prepareSave precedes the next save, which replaces file. In a history with stale editors, most have not read it.
func (d *device) prepareSave(file *inode, random *rand.Rand) {
	watch := file.readWatch
	if !d.hasStaleEditors || random.IntN(4) == 0 {
		file.noteRead()
		return
	}
	// The save may have any earlier version as its base, and then leaves the present one alone.
	d.causes.hasStaleSave = true
	unread := d.findContent(file.data)
	if unread != nil {
		unread.isRepeated = true
	}
	if watch != nil && unread != nil && watch.usage == saverule.UsageNone {
		watch.isWritten = true
		d.staleSaves[d.formatSave(false)] = staleSave{unread: unread, watch: watch, device: d}
	}
}

// noteStaleBase lets a save without a read supersede a version that the disk had earlier, which may now be a conflict copy.
func (d *device) noteStaleBase(base *content) {
	if d.causes.hasStaleSave && d.disk.hadData[base.data] {
		base.isLive, base.isRepeated, d.causes.isTouched[base] = false, true, true
	}
}

// checkStaleSave requires that a put supersedes no version which the running engine knows to be unread.
func (d *device) checkStaleSave(put, base *content) {
	save, isStale := d.staleSaves[put.data[:len(d.formatSave(false))]]
	isWatched := isStale && save.device == d && !save.watch.isClosed && !d.causes.hasCrashed && !d.causes.hasMoved
	if isWatched && base == save.unread {
		d.reportViolation("%s supersedes %q, which no program has read, with %q", d.name, base.data, put.data)
	}
}

func TestHistoriesWithStaleEditorsKeepThePromises(t *testing.T) {
	runSeeds(t, "1-500", func(seed uint64) history {
		generated, random := generateHistory(seed), rand.New(rand.NewPCG(seed, 1))
		generated.hasStaleEditors = true
		for index := range generated.actions {
			if next := &generated.actions[index]; next.kind > actionEdit && next.kind <= actionLastOfUser && random.IntN(3) > 0 {
				next.kind = []actionKind{actionEdit, actionSaveByRename, actionConverge}[random.IntN(3)]
			}
		}
		return generated
	})
}
