package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Trees is the local, the remote and the synced tree of a folder.
//
// Only directories and the leaves whose sides differ stay in memory. Any other leaf is its record, which
// each lookup loads as a node with three equal sides. So memory follows the changes, not the files.
type Trees struct {
	Root    *Node
	records *state.Store
	nodes   map[state.ID]*Node
	// isLoaded has the groups, and isFullyLoaded the directories, whose records are all in memory.
	isLoaded      map[Slot]bool
	isFullyLoaded map[*Node]bool
	// loaded has the nodes that Unload has not looked at yet.
	loaded []*Node

	// byPermanode has the remote permanodes that the records' own index would not find.
	byPermanode multimap[blob.Ref]
	// incoming has the leaves whose remote bytes are not recorded, and missing those whose recorded bytes have left the disk.
	incoming, missing multimap[tree.Root]
}

// Slot is the names in one directory that have the same result of state.GetGroup.
type Slot struct {
	Parent *Node
	Group  string
}

// GetSlot returns the slot of a location.
func (l Location) GetSlot() Slot { return Slot{Parent: l.Parent, Group: state.GetGroup(l.Name)} }

// indexEntries is the keys under which a node is indexed.
type indexEntries struct {
	locations                 [4]Location
	slots                     []Slot
	permanodes                []blob.Ref
	incomingRoot, missingRoot tree.Root
}

type multimap[Key comparable] map[Key][]*Node

func (m multimap[Key]) addNode(key Key, node *Node) { m[key] = append(m[key], node) }

func (m multimap[Key]) removeNode(key Key, node *Node) {
	nodes := m[key]
	if len(nodes) == 1 {
		delete(m, key)
		return
	}
	nodes[slices.Index(nodes, node)] = nodes[len(nodes)-1]
	m[key] = nodes[:len(nodes)-1]
}

// moveNode treats the zero key as no entry.
func (m multimap[Key]) moveNode(indexed *Key, key Key, node *Node) {
	var zero Key
	if *indexed == key {
		return
	}
	if *indexed != zero {
		m.removeNode(*indexed, node)
	}
	if *indexed = key; key != zero {
		m.addNode(key, node)
	}
}

// NewTrees loads the directories of records.
func NewTrees(records *state.Store) *Trees {
	t := &Trees{
		Root: &Node{ID: state.RootID, IsDirectory: true}, records: records, isLoaded: map[Slot]bool{}, isFullyLoaded: map[*Node]bool{},
		byPermanode: multimap[blob.Ref]{}, incoming: multimap[tree.Root]{}, missing: multimap[tree.Root]{},
	}
	t.nodes = map[state.ID]*Node{state.RootID: t.Root}
	children := map[state.ID][]*state.Record{}
	for _, record := range records.ListDirectories() {
		children[record.Parent] = append(children[record.Parent], record)
	}
	for parents := []state.ID{state.RootID}; len(parents) > 0; parents = parents[1:] {
		for _, record := range children[parents[0]] {
			parents = append(parents, t.loadRecord(record).ID)
		}
		delete(children, parents[0])
	}
	if len(children) > 0 {
		records.ReportDamage("a directory is not below the root")
	}
	return t
}

// GetNode returns the node with id if it is in memory.
func (t *Trees) GetNode(id state.ID) *Node { return t.nodes[id] }

// ListNodes returns the nodes in memory in the order of their creation.
func (t *Trees) ListNodes() []*Node {
	nodes := make([]*Node, 0, len(t.nodes))
	for _, node := range t.nodes {
		nodes = append(nodes, node)
	}
	return SortNodes(nodes)
}

// SortNodes orders nodes by ID and removes duplicates, so that no decision depends on the order of a map.
func SortNodes(nodes []*Node) []*Node {
	slices.SortFunc(nodes, func(a, b *Node) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(nodes)
}

// NewNode returns a node that no tree has yet.
func (t *Trees) NewNode(isDirectory bool) *Node {
	return t.addNode(&Node{ID: t.records.NewID(), IsDirectory: isDirectory})
}

func (t *Trees) addNode(node *Node) *Node {
	t.nodes[node.ID], t.loaded = node, append(t.loaded, node)
	return node
}

// LoadRecord returns the node of record, or nil if its parent has no record.
func (t *Trees) LoadRecord(record *state.Record) *Node {
	if t.nodes[record.ID] == nil && t.nodes[record.Parent] == nil {
		t.records.ReportDamage("the parent of " + record.Name + " has no record")
		return nil
	}
	return t.loadRecord(record)
}

func (t *Trees) loadRecord(record *state.Record) *Node {
	node := t.nodes[record.ID]
	if node == nil {
		node = t.addNode(&Node{ID: record.ID, IsDirectory: record.StatSignature.IsDirectory(), Synced: record, SyncedParent: t.nodes[record.Parent]})
		t.AssumeSynced(node)
	}
	return node
}

// AssumeSynced makes the local and the remote side of a recorded node equal to the record.
func (t *Trees) AssumeSynced(node *Node) {
	node.Local, node.Remote = nil, nil
	if record, location := node.Synced, node.GetSyncedLocation(); !record.IsIgnored {
		node.Remote = &Remote{Location: location, Version: record.Version}
		node.Local = &Local{
			Location: location, LocalName: record.LocalName, Info: localfs.Info{StatSignature: record.StatSignature},
			IsMountPoint: record.IsMountPoint, Volume: record.Volume, Content: &record.Content,
		}
	}
	t.reindex(node)
}

func (t *Trees) loadRecords(records []*state.Record) (nodes []*Node) {
	for _, record := range records {
		if node := t.LoadRecord(record); node != nil && node.Synced != nil && !node.IsIgnored() {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// SetLocal replaces the local side.
func (t *Trees) SetLocal(node *Node, local *Local) {
	node.Local = local
	t.reindex(node)
}

// SetRemote replaces the remote side.
func (t *Trees) SetRemote(node *Node, remote *Remote) {
	node.Remote = remote
	t.reindex(node)
}

// SetSynced replaces the synced side, which the next commit of the records saves.
func (t *Trees) SetSynced(node *Node, record *state.Record) {
	if node.Synced, node.SyncedParent = record, nil; record != nil {
		node.SyncedParent = t.nodes[record.Parent]
	}
	if node.IsDirectory && node.contains(node.SyncedParent, getSyncedParent) {
		// A cycle would make each walk to the root endless. The next session rebuilds the state.
		node.SyncedParent = t.Root
		t.records.ReportDamage(record.Name + " would be below itself")
	}
	t.records.SetRecord(node.ID, record)
	t.reindex(node)
}

func (t *Trees) reindex(node *Node) {
	locations := [4]Location{node.GetSyncedLocation()}
	var permanodes []blob.Ref
	var incomingRoot, missingRoot tree.Root
	if local := node.Local; local != nil {
		locations[1], locations[2] = local.Location, Location{Parent: local.Parent, Name: local.LocalName}
	} else if node.IsMissing() {
		missingRoot = node.Synced.Content.Root
	}
	if remote := node.Remote; remote != nil {
		if locations[3], permanodes = remote.Location, remote.Members; permanodes == nil && (node.Synced == nil || node.Synced.Permanode != remote.Permanode) {
			permanodes = []blob.Ref{remote.Permanode}
		}
		if node.Synced == nil || node.Synced.Content.Root != remote.Content.Root || node.IsAbsenceDoubted() {
			incomingRoot = remote.Content.Root
		}
	}
	t.incoming.moveNode(&node.indexed.incomingRoot, incomingRoot, node)
	t.missing.moveNode(&node.indexed.missingRoot, missingRoot, node)
	for _, permanode := range node.indexed.permanodes {
		t.byPermanode.removeNode(permanode, node)
	}
	for _, permanode := range permanodes {
		t.byPermanode.addNode(permanode, node)
	}
	if node.indexed.permanodes = permanodes; locations != node.indexed.locations {
		node.moveToSlots(locations)
	}
}

func (n *Node) moveToSlots(locations [4]Location) {
	for _, slot := range n.indexed.slots {
		// A map keeps the memory of its largest size.
		if multimap[string](slot.Parent.children).removeNode(slot.Group, n); len(slot.Parent.children) == 0 {
			slot.Parent.children = nil
		}
	}
	n.indexed.locations, n.indexed.slots = locations, nil
	for index, location := range locations {
		if location.Parent == nil || slices.Contains(locations[:index], location) {
			continue
		}
		slot := location.GetSlot()
		if slices.Contains(n.indexed.slots, slot) {
			continue
		}
		if slot.Parent.children == nil {
			slot.Parent.children = map[string][]*Node{}
		}
		n.indexed.slots = append(n.indexed.slots, slot)
		multimap[string](slot.Parent.children).addNode(slot.Group, n)
	}
}

// ListSlots returns the slots that the node has on any side. The result is read-only.
func (n *Node) ListSlots() []Slot { return n.indexed.slots }

// ListGroup returns the nodes that are in slot on any side.
func (t *Trees) ListGroup(slot Slot) []*Node {
	if !t.isFullyLoaded[slot.Parent] && !t.isLoaded[slot] {
		t.isLoaded[slot] = true
		t.loadRecords(t.records.ListGroup(slot.Parent.ID, slot.Group))
	}
	return SortNodes(slices.Clone(slot.Parent.children[slot.Group]))
}

// ListChildren returns the nodes that are in directory on any side.
func (t *Trees) ListChildren(directory *Node) []*Node {
	if !t.isFullyLoaded[directory] {
		t.isFullyLoaded[directory] = true
		t.loadRecords(t.records.ListChildren(directory.ID, math.MaxInt))
	}
	return t.ListLoadedChildren(directory)
}

// MarkLoaded saves lookups after LoadRecord was called for each record in directory.
func (t *Trees) MarkLoaded(directory *Node) { t.isFullyLoaded[directory] = true }

// ListLoadedChildren is ListChildren without the leaves that are only records.
func (t *Trees) ListLoadedChildren(directory *Node) []*Node {
	nodes := make([]*Node, 0, len(directory.children))
	for _, group := range directory.children {
		nodes = append(nodes, group...)
	}
	return SortNodes(nodes)
}

// FindInGroup returns the first node in the slot of location that isMatch accepts, or nil.
func (t *Trees) FindInGroup(location Location, isMatch func(*Node) bool) *Node {
	return FindNode(t.ListGroup(location.GetSlot()), isMatch)
}

// FindNode returns the first of nodes that isMatch accepts, or nil.
func FindNode(nodes []*Node, isMatch func(*Node) bool) *Node {
	if index := slices.IndexFunc(nodes, isMatch); index >= 0 {
		return nodes[index]
	}
	return nil
}

// FindByIdentity returns the nodes whose records may be of the local entry with stat signature.
func (t *Trees) FindByIdentity(signature localfs.StatSignature) []*Node {
	return t.loadRecords(t.records.FindByIdentity(signature))
}

// FindByPermanode returns the nodes that have permanode in their record or on their remote side.
func (t *Trees) FindByPermanode(permanode blob.Ref) []*Node {
	return SortNodes(append(t.loadRecords(t.records.FindByPermanode(permanode)), t.byPermanode[permanode]...))
}

// FindUnrecorded returns the nodes that have permanode on their remote side, unless it is the only one and in their record. The result is read-only.
func (t *Trees) FindUnrecorded(permanode blob.Ref) []*Node { return t.byPermanode[permanode] }

// Unload removes from memory the nodes that are in no tree, and the leaves that isIdle accepts, among
// candidates and the nodes that were loaded since the last call. All records must have been committed.
func (t *Trees) Unload(candidates []*Node, isIdle func(*Node) bool, release func(*Node)) {
	for _, node := range append(t.loaded, candidates...) {
		isEmpty := node.Synced == nil && node.Local == nil && node.Remote == nil
		if node.IsRoot() || t.nodes[node.ID] != node || (!isEmpty && (node.IsDirectory || !isIdle(node))) {
			continue
		}
		node.Synced, node.SyncedParent, node.Local, node.Remote = nil, nil, nil, nil
		t.reindex(node)
		delete(t.nodes, node.ID)
		release(node)
	}
	t.loaded, t.isLoaded, t.isFullyLoaded = nil, map[Slot]bool{}, map[*Node]bool{}
}
