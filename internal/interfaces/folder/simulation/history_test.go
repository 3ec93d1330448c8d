package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

type actionKind int

// The kinds up to actionLastOfUser are a user's operations on a disk.
const (
	actionCreateFile actionKind = iota
	actionCreateDirectory
	actionEdit
	actionSaveByRename
	actionRename
	actionRenameOver
	actionSwap
	actionRotate
	actionMoveDirectory
	actionDelete
	actionRun
	actionDeliverAll
	actionDeliverSome
	actionConverge
	actionStop
	actionCrash
	actionCutPower
	actionRace
	actionLoseEvents
	actionBackUp
	actionRestore
	actionLoseState
	actionLoseClaims
	actionToggleRules
	actionCreateTree

	actionLastOfUser = actionDelete
)

var actionWeights = [...]int{
	actionCreateFile: 8, actionCreateDirectory: 4, actionEdit: 4, actionSaveByRename: 2, actionRename: 7, actionRenameOver: 2, actionSwap: 2,
	actionRotate: 2, actionDelete: 4, actionRun: 12, actionDeliverAll: 8, actionDeliverSome: 2, actionConverge: 4, actionStop: 2, actionCrash: 6,
	actionRace: 3, actionLoseEvents: 1, actionBackUp: 2, actionRestore: 2, actionLoseState: 1, actionToggleRules: 1,
	actionMoveDirectory: 3, actionCutPower: 4, actionLoseClaims: 1,
}

// The names clash in letter case and in Unicode form, Windows refuses one, and the ignore rule covers "c".
var names = []string{"a", "b", "c", "a", "b", "c", "d", "A", "why?", "\u00e9", "e\u0301"}

const (
	treeSize = 6
	// nestedRootOdds makes deep trees.
	nestedRootOdds = 5
)

// action is valid in every state, so any subset of a history is one too. Its choices come from seed.
type action struct {
	kind   actionKind
	device int
	seed   uint64
}

type history struct {
	seed        uint64
	fileSystems []fileSystem
	actions     []action
	// maxQueuedCount is that of engine.Options, or zero for no limit.
	maxQueuedCount int
	// hasStaleEditors lets users save files without reading them.
	hasStaleEditors bool
	// script, if set, runs before the actions.
	script func(*world)
}

// generateHistory leaves out a random third of the kinds, so that the others meet more often.
func generateHistory(seed uint64) history {
	random, generated := rand.New(rand.NewPCG(seed, 0)), history{seed: seed}
	for range 2 + random.IntN(2) {
		generated.fileSystems = append(generated.fileSystems, fileSystems[random.IntN(len(fileSystems))])
	}
	var kinds []actionKind
	for kind, weight := range actionWeights {
		if isEssential := actionKind(kind) == actionRun || actionKind(kind) == actionDeliverAll; isEssential || random.IntN(3) > 0 {
			kinds = append(kinds, slices.Repeat([]actionKind{actionKind(kind)}, weight)...)
		}
	}
	addAction := func(kind actionKind, device int) {
		generated.actions = append(generated.actions, action{kind: kind, device: device, seed: random.Uint64()})
	}
	// A third of the histories mostly move the directories of a deep tree into each other.
	if random.IntN(3) == 0 {
		addAction(actionCreateTree, 0)
		kinds = append(kinds, slices.Repeat([]actionKind{actionMoveDirectory}, len(kinds)/2)...)
	}
	for _, kind := range []actionKind{actionCreateDirectory, actionCreateFile, actionCreateFile, actionCreateFile, actionCreateFile, actionConverge} {
		addAction(kind, 0)
	}
	for range 10 + random.IntN(30) {
		addAction(kinds[random.IntN(len(kinds))], random.IntN(len(generated.fileSystems)))
	}
	return generated
}

func (w *world) runAction(next action) {
	d, random := w.devices[next.device], rand.New(rand.NewPCG(next.seed, 0))
	source := w.devices[(next.device+1+random.IntN(len(w.devices)-1))%len(w.devices)]
	switch next.kind {
	case actionRun:
		duration := []time.Duration{0, 60 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second, 3 * time.Second}[random.IntN(5)]
		w.logEvent("%s runs for %s", d.name, duration)
		d.runFor(duration)
	case actionDeliverAll:
		w.logEvent("%s receives all from %s", d.name, source.name)
		d.receiveAll(source)
	case actionDeliverSome:
		w.logEvent("%s receives some claims from %s", d.name, source.name)
		for _, stored := range source.replica.claims {
			if random.IntN(2) == 0 {
				d.replica.applyClaim(stored)
			}
		}
		if random.IntN(2) == 0 {
			d.replica.fetchContent(source.replica)
		}
	case actionConverge:
		w.converge()
	case actionStop:
		w.logEvent("%s stops", d.name)
		d.stopEngine()
	case actionCrash, actionCutPower, actionRace:
		w.logEvent("%s receives all from %s, and runs until it is interrupted", d.name, source.name)
		d.receiveAll(source)
		if d.interruption = func() { panic(errCrash) }; next.kind == actionRace {
			d.interruption = func() { d.runRacingAction(random) }
		}
		d.accessCountdown = 1 + random.IntN(10<<random.IntN(5))
		d.runFor(3 * time.Second)
		if d.accessCountdown = 0; next.kind == actionCutPower {
			d.killEngine()
			d.cutPower(random)
		}
	case actionLoseEvents:
		d.disk.dropsEvents, d.causes.hasLostEvents = true, true
		d.runUserAction(actionKind(random.IntN(int(actionLastOfUser)+1)), random)
		d.disk.dropsEvents, d.disk.hasOverflowed = false, d.disk.isFAT || random.IntN(2) == 0
		w.logEvent("%s loses those events, with an overflow: %t", d.name, d.disk.hasOverflowed)
	case actionBackUp:
		w.logEvent("%s stops for a backup", d.name)
		d.takeBackup()
	case actionRestore:
		w.logEvent("%s %s", d.name, d.restoreBackup(1+random.IntN(partState|partStore|partFiles)))
	case actionLoseState:
		w.logEvent("%s stops and loses its state", d.name)
		d.stopEngine()
		d.noteStateLoss()
		testutil.RequireNoError(w.t, os.RemoveAll(d.statePath))
	case actionLoseClaims:
		w.loseClaims(source.replica.claims[:random.IntN(len(source.replica.claims)+1)])
	case actionCreateTree:
		for range treeSize {
			if free := d.chooseFreeName(random, nestedRootOdds); free.parent != nil {
				d.createDirectory(free)
			}
		}
	case actionToggleRules:
		d.toggleRules()
	default:
		d.runUserAction(next.kind, random)
	}
}

// runRacingAction interrupts the engine. A user cannot have seen a file that is removed in the instant in
// which it appears, so that delete may be undone.
func (d *device) runRacingAction(random *rand.Rand) {
	kind := actionKind(random.IntN(int(actionLastOfUser) + 1))
	// No call replaces a file only if it is still the one that was read, and FAT cannot tell it from its twin.
	if d.disk.isFAT && (kind == actionRenameOver || kind == actionSwap) {
		kind = actionRename
	}
	d.causes.hasFault = true
	d.runUserAction(kind, random)
}

// ruleText also ignores the file itself, so that the rules apply to one device.
const ruleText = "c\n" + ignore.FileName + "\n"

func (d *device) toggleRules() {
	defer d.disk.syncAll()
	d.causes.hasFault, d.causes.hasUsedRules = true, true
	if d.disk.root.children[ignore.FileName] != nil {
		d.logEvent("%s ends its ignore rule", d.name)
		d.disk.removeTree(d.disk.root, ignore.FileName)
		return
	}
	d.logEvent(`%s ignores "c"`, d.name)
	created, _ := d.disk.createEntry(d.disk.root, ignore.FileName, false)
	d.disk.writeData(d.disk.root, ignore.FileName, created, ruleText)
}

// entry is a name that a user sees.
type entry struct {
	parent, node *inode
	name, path   string
}

func (e entry) isDirectory() bool { return e.node.children != nil }

func listAllEntries(directory *inode, path string) (entries []entry) {
	for _, name := range directory.listNames() {
		child := entry{parent: directory, node: directory.children[name], name: name, path: slashpath.Join(path, name)}
		entries = append(append(entries, child), listAllEntries(child.node, child.path)...)
	}
	return entries
}

// listEntries leaves out the folder's own files and the ignore rules.
func listEntries(directory *inode, path string) []entry {
	return slices.DeleteFunc(listAllEntries(directory, path), func(listed entry) bool {
		return strings.HasPrefix(listed.name, localfs.ReservedPrefix) || listed.name == ignore.FileName
	})
}

// chooseEntry returns an entry without a node if isMatch accepts none.
func (d *device) chooseEntry(random *rand.Rand, isMatch func(entry) bool) entry {
	entries := slices.DeleteFunc(listEntries(d.disk.root, ""), func(candidate entry) bool { return !isMatch(candidate) })
	if choice := random.IntN(1 << 16); len(entries) > 0 {
		return entries[choice%len(entries)]
	}
	return entry{}
}

// chooseFreeName returns an entry without a parent if its choice is taken or invalid. One choice in rootOdds is in the root.
func (d *device) chooseFreeName(random *rand.Rand, rootOdds int) entry {
	parent := d.chooseEntry(random, entry.isDirectory)
	if random.IntN(rootOdds) == 0 || parent.node == nil {
		parent = entry{node: d.disk.root}
	}
	for range 3 {
		if name := names[random.IntN(len(names))]; d.disk.checkFree(parent.node, name) == nil {
			return entry{parent: parent.node, name: name, path: slashpath.Join(parent.path, name)}
		}
	}
	return entry{}
}

func (d *device) runUserAction(kind actionKind, random *rand.Rand) {
	isFile := func(candidate entry) bool { return candidate.node.children == nil }
	free, file, first := d.chooseFreeName(random, 2), d.chooseEntry(random, isFile), d.chooseEntry(random, func(entry) bool { return true })
	second := d.chooseEntry(random, func(other entry) bool {
		return first.node != nil && !containsInode(first.node, other.node) && !containsInode(other.node, first.node)
	})
	if kind != actionEdit && kind != actionSaveByRename {
		d.readFiles()
	}
	switch {
	case kind == actionCreateFile && free.parent != nil:
		d.saveFile(free, random)
	case kind == actionCreateDirectory && free.parent != nil:
		d.createDirectory(free)
	case kind == actionEdit && file.node != nil:
		d.prepareSave(file.node, random)
		d.saveFile(file, random)
	case kind == actionSaveByRename && file.node != nil:
		d.prepareSave(file.node, random)
		d.deleteEntry(file)
		d.saveFile(entry{parent: file.parent, name: file.name, path: file.path}, random)
	case kind == actionRename && first.node != nil && free.parent != nil:
		d.moveEntry(first, free)
	case kind == actionRenameOver && second.node != nil:
		d.deleteEntry(second)
		d.moveEntry(first, second)
	case kind == actionSwap && second.node != nil:
		spare := entry{parent: d.disk.root, name: "spare", path: "spare"}
		d.moveEntry(first, spare)
		d.moveEntry(second, first)
		spare.node = first.node
		d.moveEntry(spare, second)
	case kind == actionRotate && first.node != nil && free.parent != nil:
		if !d.moveEntry(first, free) {
			return
		}
		if first.node.children == nil {
			d.saveFile(entry{parent: first.parent, name: first.name, path: first.path}, random)
		} else {
			d.createDirectory(first).isSuccessor = true
		}
	case kind == actionMoveDirectory:
		if source, destination := d.chooseEntry(random, entry.isDirectory), d.chooseFreeName(random, nestedRootOdds); source.node != nil && destination.parent != nil {
			d.moveEntry(source, destination)
		}
	case kind == actionDelete && first.node != nil:
		d.deleteEntry(first)
	}
}

// formatSave returns new content of one of two sizes, so that stat signatures are often equal on a disk with coarse times.
func (w *world) formatSave(isLarge bool) string {
	if isLarge {
		return w.formatSave(false) + " in a job"
	}
	return fmt.Sprintf("save %03d", len(w.contents))
}

func (d *device) saveFile(target entry, random *rand.Rand) {
	data := d.formatSave(random.IntN(4) == 0)
	if target.node == nil {
		target.node, _ = d.disk.createEntry(target.parent, target.name, false)
	} else {
		d.noteRemoval(target.node)
		d.noteConflictCopyRemoval(target)
	}
	d.logEvent("%s: write %q to %s", d.name, data, target.path)
	d.disk.writeData(target.parent, target.name, target.node, data)
	d.noteSave(data)
}

func (d *device) deleteEntry(deleted entry) {
	d.logEvent("%s: rm -r %s", d.name, deleted.path)
	d.noteRemoval(deleted.node)
	d.noteConflictCopyRemoval(deleted)
	d.disk.removeTree(deleted.parent, deleted.name)
}

func (d *device) moveEntry(source, destination entry) (isMoved bool) {
	if isMoved = d.disk.renameEntry(source.parent, source.name, destination.parent, destination.name) == nil; isMoved {
		d.logEvent("%s: mv %s %s", d.name, source.path, destination.path)
		d.noteMove(source.node)
	}
	return isMoved
}

func (d *device) createDirectory(target entry) *inode {
	d.logEvent("%s: mkdir %s", d.name, target.path)
	created, _ := d.disk.createEntry(target.parent, target.name, true)
	return created
}
