package pool

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

const (
	// maxChangedCount bounds the changed trees that are remembered. Beyond it, the planner scans the open rows.
	maxChangedCount = 1 << 14
	// The index is flushed once records with minFlushedCount entries are followed by none for flushDelay.
	minFlushedCount = 1024
	flushDelay      = time.Second
)

// hostState is what this host knows about one with which it shares a group, or about itself.
type hostState struct {
	summary
	// summaryPosition has the epoch and the revision of summary.
	summaryPosition position
	// silence is this host's connected time since the last news, at lastSeen.
	silence  time.Duration
	lastSeen time.Time

	// The remaining fields are not stored.
	catalog.Host
	probeState
}

func (s *hostState) encode() []byte {
	value := binary.AppendUvarint(s.summaryPosition.appendTo(s.appendTo(nil)), uint64(s.silence))
	return binary.AppendUvarint(value, uint64(max(0, s.lastSeen.UnixMilli())))
}

func decodeHostState(value []byte) *hostState {
	decoder := codec.NewDecoder(value)
	state := &hostState{summary: readSummary(decoder), summaryPosition: readPosition(decoder)}
	state.readPresence(decoder)
	return state
}

func (s *hostState) readPresence(decoder *codec.Decoder) {
	s.silence = time.Duration(decoder.ReadUvarint())
	if milliseconds := decoder.ReadUvarint(); milliseconds > 0 {
		s.lastSeen = time.UnixMilli(int64(milliseconds))
	}
}

func encodeHostKey(host placement.HostKey) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableHosts}, uint64(host))
}

// group is the hosts that serve one project, according to the catalog.
type group struct {
	id        claim.ProjectID
	copyCount int
	// isLeaving has a key for each host.
	isLeaving map[placement.HostKey]bool
}

// projectState is a served project, or summaryProject. A change needs both mutexes of the ledger.
type projectState struct {
	group
	// logs has an entry for each host of the group.
	logs       map[placement.HostKey]*holdingLog
	counts     treeCounts
	classifier *classifier
}

// changes is what has happened since the planner last looked.
type changes struct {
	// trees has the last write of each changed tree that is open.
	trees map[treeKey]changedTree
	// unlistedBytes has a key for each project with changed trees that did not fit, and the size of the new ones.
	unlistedBytes map[claim.ProjectID]int64
	// hasHostChange is set if the takers of any open tree may have changed.
	hasHostChange, hasRecords bool
	// leastRoomBytes is the least room that a host had before or after a change of its room.
	leastRoomBytes int64
}

func newChanges() changes {
	return changes{trees: map[treeKey]changedTree{}, unlistedBytes: map[claim.ProjectID]int64{}, leastRoomBytes: math.MaxInt64}
}

func (c *changes) addTree(item changedTree) {
	switch earlier, isListed := c.trees[item.key]; {
	case item.row.class != classOpen:
		delete(c.trees, item.key)
	case isListed || len(c.trees) < maxChangedCount:
		item.newBytes += earlier.newBytes
		c.trees[item.key] = item
	default:
		c.unlistedBytes[item.key.project] += item.newBytes
	}
}

// ledger holds the logs of this host's groups and the rows that follow from them. It is safe for concurrent use.
type ledger struct {
	index *pebble.DB
	self  placement.HostKey
	// changed and appended are notified for the planner and for the exchange of records.
	changed, appended workqueue.Signal
	// writeMutex serializes the changes of rows and logs. It is acquired before mutex.
	writeMutex sync.Mutex

	mutex    sync.Mutex
	hosts    map[placement.HostKey]*hostState
	projects map[projectKey]*projectState
	// poolSize counts all hosts of the mesh.
	poolSize int
	// revision rises with each change of a row or a log, and coverageRevision whenever a classifier may be outdated.
	revision, coverageRevision uint64
	changes                    changes
	// appendedLogs maps each log that has grown since takeAppendedLogs to whether all of its new records are routine.
	appendedLogs map[logKey]bool
	// unflushedCount is the number of entries since flushAfterBurst last flushed. The last of them was written at entryTime.
	unflushedCount int
	entryTime      time.Time
}

func newLedger(index *pebble.DB, self placement.HostKey) *ledger {
	return &ledger{
		index: index, self: self, changed: workqueue.NewSignal(), appended: workqueue.NewSignal(),
		changes: newChanges(), appendedLogs: map[logKey]bool{},
	}
}

// setGroups replaces the served projects, and reports whether their groups have changed. pool has all hosts of the mesh.
// The stored log of a former host stays, in case it is reinstated.
func (l *ledger) setGroups(pool []catalog.Host, groups []group) (hasChanged bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	known := group{isLeaving: map[placement.HostKey]bool{l.self: false}}
	for _, served := range groups {
		for key := range served.isLeaving {
			known.isLeaving[key] = false
		}
	}
	hosts, projects := map[placement.HostKey]*hostState{}, map[projectKey]*projectState{}
	hasHostChange := false
	for _, listed := range pool {
		key := computeHostKey(listed.ID)
		if _, isKnown := known.isLeaving[key]; !isKnown {
			continue
		}
		if hosts[key] = l.hosts[key]; hosts[key] == nil {
			value, _, readErr := indexrow.Read(l.index, encodeHostKey(key))
			hosts[key], err = decodeHostState(value), errors.Join(err, readErr)
		}
		hasHostChange = hasHostChange || hosts[key].CapacityBytes != listed.CapacityBytes || hosts[key].MemberName != listed.MemberName
		hosts[key].Host = listed
	}
	for _, served := range append([]group{known}, groups...) {
		key := computeProjectKey(served.id)
		if previous := l.projects[key]; previous != nil && previous.copyCount == served.copyCount && maps.Equal(previous.isLeaving, served.isLeaving) {
			projects[key] = previous
			continue
		}
		loaded, loadErr := l.loadProjectLocked(served)
		projects[key], hasChanged, err = loaded, true, errors.Join(err, loadErr)
	}
	if err != nil {
		return false, err
	}
	if hasChanged = hasChanged || len(projects) != len(l.projects); hasChanged || hasHostChange {
		l.recordHostChangeLocked()
	}
	l.hosts, l.projects, l.poolSize = hosts, projects, len(pool)
	return hasChanged, nil
}

func (l *ledger) loadProjectLocked(served group) (*projectState, error) {
	key := computeProjectKey(served.id)
	counts, _, countsErr := indexrow.Read(l.index, encodeProjectRowKey(served.id, projectRowCounts))
	encoded, _, err := indexrow.Read(l.index, encodeProjectRowKey(served.id, projectRowClassifier))
	state := &projectState{group: served, logs: map[placement.HostKey]*holdingLog{}, counts: decodeCounts(counts), classifier: decodeClassifier(encoded)}
	for host := range served.isLeaving {
		if state.logs[host] = l.findLogLocked(logKey{key, host}); state.logs[host] == nil {
			value, _, readErr := indexrow.Read(l.index, logKey{key, host}.encode(tableLogs))
			state.logs[host], err = decodeLog(value), errors.Join(err, readErr)
		}
	}
	return state, errors.Join(err, countsErr)
}

// recordHostChangeLocked follows any change of a host that placement depends on, other than of its room.
func (l *ledger) recordHostChangeLocked() {
	l.revision++
	l.coverageRevision++
	l.changes.hasHostChange = true
	l.changed.Notify()
}

func (l *ledger) takeChanges() (taken changes) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken, l.changes = l.changes, newChanges()
	return taken
}

// getHost returns a copy of the state of a host.
func (l *ledger) getHost(key placement.HostKey) (state hostState, isKnown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hosts[key] == nil {
		return hostState{}, false
	}
	return *l.hosts[key], true
}

// getProject returns a copy of the state of a served project, without its logs.
func (l *ledger) getProject(id claim.ProjectID) (state projectState, isServed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.projects[computeProjectKey(id)]
	if current == nil || current.id != id {
		return projectState{}, false
	}
	return projectState{group: current.group, counts: current.counts, classifier: current.classifier}, true
}

func (l *ledger) listProjectIDs() map[projectKey]claim.ProjectID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ids := make(map[projectKey]claim.ProjectID, len(l.projects))
	for key, project := range l.projects {
		ids[key] = project.id
	}
	return ids
}

// updateRows calls update with a batch, which it has to commit, unless the project is no longer served.
func (l *ledger) updateRows(id claim.ProjectID, update func(*rowBatch) error) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	project := l.projects[computeProjectKey(id)]
	if project == nil {
		return nil
	}
	batch := l.newRowBatch(project)
	defer batch.Close()
	return update(batch)
}

// flushAfterBurst makes the logs durable. The hosts would otherwise send each other their tails again after a crash,
// however much later that comes.
func (l *ledger) flushAfterBurst() (err error) {
	l.mutex.Lock()
	isDue := l.unflushedCount >= minFlushedCount && time.Since(l.entryTime) >= flushDelay
	if isDue {
		l.unflushedCount = 0
	}
	l.mutex.Unlock()
	if isDue {
		_, err = l.index.AsyncFlush()
	}
	return err
}

// saveHosts stores the silences, which change without a record.
func (l *ledger) saveHosts() (err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, state := range l.hosts {
		err = errors.Join(err, l.index.Set(encodeHostKey(key), state.encode(), pebble.NoSync))
	}
	return err
}
