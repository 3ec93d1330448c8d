package simulation

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// write is one atomic change of a disk, or an fsync.
type write struct {
	// previous has each inode that the write concerns, as it was before.
	previous map[*inode]inode
	isSync   bool
}

// logWrite precedes a change of nodes.
func (d *disk) logWrite(nodes ...*inode) {
	logged := write{previous: map[*inode]inode{}}
	for _, node := range nodes {
		previous := *node
		previous.children, previous.attributes = maps.Clone(node.children), maps.Clone(node.attributes)
		logged.previous[node] = previous
	}
	d.writes = append(d.writes, logged)
}

func (d *disk) syncInode(node *inode) {
	d.beforeAccess()
	node.hasUnsyncedData = false
	d.writes = append(d.writes, write{previous: map[*inode]inode{node: {}}, isSync: true})
}

// syncAll makes every write durable, as the system does after a while.
func (d *disk) syncAll() {
	for _, logged := range d.writes {
		for node := range logged.previous {
			node.hasUnsyncedData = false
		}
	}
	d.writes = nil
}

// undoWrites drops a random part of the writes. One stays if a later write or fsync that stays shares an inode with it.
func (d *disk) undoWrites(random *rand.Rand) {
	isDurable, keptPercent := map[*inode]bool{}, 25*random.IntN(3)
	for _, logged := range slices.Backward(d.writes) {
		isKept := logged.isSync || random.IntN(100) < keptPercent
		for node := range logged.previous {
			isKept = isKept || isDurable[node]
		}
		for node, previous := range logged.previous {
			if isDurable[node] = isKept; !isKept {
				*node = previous
			}
		}
	}
	d.freeFileIDs = nil
}

// cutPower follows the crash of the peer. A file whose data was not fsynced may keep its new stat signature and have other bytes.
func (d *device) cutPower(random *rand.Rand) {
	before := d.listContents(d.disk.root)
	lastData, writtenData := map[*inode]string{}, map[*inode]string{}
	for _, file := range listAllEntries(d.disk.root, "") {
		lastData[file.node] = file.node.data
	}
	for _, logged := range d.disk.writes {
		for node := range logged.previous {
			writtenData[node] = node.data
		}
	}
	d.causes.hasFault = true // The disk can undo a removal by the user.
	d.disk.undoWrites(random)
	for _, file := range listAllEntries(d.disk.root, "") {
		if file.isDirectory() || (file.node.data != "" && (!file.node.hasUnsyncedData || random.IntN(2) == 0)) {
			continue
		}
		// Nothing tells the remains of a save that the folder has not published from another save.
		if saved := d.findContent(writtenData[file.node]); saved != nil && !saved.isPublished {
			file.node.data = d.formatSave(len(saved.data) > maxInlineSize)
			d.noteSave(file.node.data)
		} else {
			file.node.data = "unwritten"
		}
	}
	d.disk.syncAll()
	after := d.listContents(d.disk.root)
	for _, lost := range before {
		lost.isLive = lost.isLive && (lost.isPublished || slices.Contains(after, lost))
	}
	for _, file := range listAllEntries(d.disk.root, "") {
		// A file whose removal is undone is news to the project if that never had it, or not at this path.
		returned := d.findContent(file.node.data)
		if lastData[file.node] != file.node.data && d.causes.isTouched[returned] && (d.causes.hasMoved || d.causes.hasLostClaims || !returned.isPublished) {
			d.noteMovedContent(returned)
		}
	}
	d.logEvent("%s loses power, and then has%s", d.name, d.describeFiles())
}

func TestPowerCutAfterACrashDoesNotBringARemovedFileBack(t *testing.T) {
	const maxAccessCount = 40
	for accessCount := 1; accessCount <= maxAccessCount; accessCount++ {
		runScript(t, []string{"a"}, func(first, second *device) {
			first.savePath("a/file")
			first.converge()
			first.runCommands("rm a/file")
			second.interruption, second.accessCountdown = func() { panic(errCrash) }, accessCount
			first.sendChanges(second)
			second.accessCountdown = 0
			second.runFor(convergenceDuration)
			second.killEngine()
			second.cutPower(rand.New(rand.NewPCG(uint64(accessCount), 0)))
		})
	}
}
