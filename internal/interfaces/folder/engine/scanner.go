package engine

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// rootCheckInterval is how soon an idle folder notices that its root was renamed or unmounted.
	rootCheckInterval = 5 * time.Second
	// scanInterval finds changes that cause no event, such as those on a network drive.
	scanInterval = 10 * time.Minute
	// Without all watches, a scan starts after minScanPause or scanPauseFactor times the duration of the last.
	minScanPause    = time.Second
	scanPauseFactor = 70
	// maxStepEntries ends the listing of further directories in a step.
	maxStepEntries = 4096
	// maxUrgentCount is the number of changes in one step above which they count as bulk work.
	maxUrgentCount = 64
)

// hint is what is known about a local name besides its stat signature. Each value includes the lesser ones.
type hint uint8

const (
	hintNone hint = iota
	// hintRelated is an event of another entry that belongs to the same leaf or inode.
	hintRelated
	hintEvent
	hintWrite
)

// scanner holds what the observers have to look at.
type scanner struct {
	localNames      map[*plan.Node]map[string]hint
	remoteLocations []plan.Location
	// urgentPermanodes are those of small claims, and completedPermanodes those whose content has arrived.
	permanodes, urgentPermanodes, completedPermanodes []blob.Ref
	// addedFiles maps each new file that the last round has published to its claim. Its location is in remoteLocations,
	// so the event of that claim adds nothing.
	addedFiles map[blob.Ref]blob.Ref
	// displaced has the nodes that have left their remote location and have not been looked up.
	displaced []*plan.Node
	// stack has the directories to list, and isRecursive an entry for each. Last in, first out makes a scan depth-first.
	stack       []*plan.Node
	isRecursive map[*plan.Node]bool
	// deferred continues the stack with new directories that wait for room in the queue, so that memory does not grow with an import.
	deferred []*plan.Node

	// isStarting holds until the first scan has ended, and again while a directory that it could not list is scanned.
	// lastSessionTime is that of the last commit before the first scan, or zero.
	isStarting      bool
	lastSessionTime int64
	// scanCount is the number of full scans that have been requested.
	scanCount int
	// startTime is zero unless a full scan is running.
	startTime, endTime time.Time
	duration           time.Duration
	nextRootCheckTime  time.Time
	needsRootCheck     bool
	hasStaleWatches    bool
	// listingDigests identifies the last listing of each directory on a disk without inode numbers.
	listingDigests map[*plan.Node]uint64
	digestSeed     maphash.Seed
}

func newScanner() scanner {
	return scanner{
		localNames: map[*plan.Node]map[string]hint{}, isRecursive: map[*plan.Node]bool{}, isStarting: true,
		listingDigests: map[*plan.Node]uint64{}, digestSeed: maphash.MakeSeed(),
	}
}

func (s *scanner) isComplete() bool {
	return !s.hasEvents() && len(s.stack)+len(s.deferred) == 0
}

func (s *scanner) hasEvents() bool {
	return len(s.localNames)+len(s.remoteLocations)+len(s.permanodes)+len(s.urgentPermanodes)+len(s.completedPermanodes)+len(s.displaced) > 0
}

func (s *scanner) markLocal(parent *plan.Node, localName string, added hint) {
	if s.localNames[parent] == nil {
		s.localNames[parent] = map[string]hint{}
	}
	s.localNames[parent][localName] = max(s.localNames[parent][localName], added)
}

func (s *scanner) markRemote(location plan.Location) {
	s.remoteLocations = append(s.remoteLocations, location)
}

func (s *scanner) noteAddedFile(permanode, claimRef blob.Ref) {
	if s.addedFiles == nil {
		s.addedFiles = map[blob.Ref]blob.Ref{}
	}
	s.addedFiles[permanode] = claimRef
}

// markDirectory schedules a listing of both sides.
func (s *scanner) markDirectory(directory *plan.Node, isRecursive bool) {
	wasRecursive, isMarked := s.isRecursive[directory]
	if s.isRecursive[directory] = isRecursive || wasRecursive; !isMarked {
		s.stack = append(s.stack, directory)
	}
}

// invalidateDirectory also holds back the descendants until the listing is done.
func (s *scanner) invalidateDirectory(directory *plan.Node, isRecursive bool) {
	directory.IsListed = false
	s.markDirectory(directory, isRecursive)
}

// markNode schedules the local and the remote entry of node.
func (s *scanner) markNode(node *plan.Node) {
	switch {
	case node.Local != nil:
		s.markLocal(node.Local.Parent, node.Local.LocalName, hintNone)
	case node.Synced != nil:
		s.markLocal(node.SyncedParent, node.Synced.LocalName, hintNone)
	}
	if node.Remote != nil {
		s.markRemote(node.Remote.Location)
	}
}

// RequestScan starts a scan of the whole folder, which also retries every failed operation.
func (e *Engine) RequestScan() {
	if e.trees == nil {
		return
	}
	if e.options.Watcher.HasLostRoot() {
		clear(e.scanner.listingDigests)
	}
	e.scanner.markDirectory(e.trees.Root, true)
	e.scanner.scanCount++
	e.scanner.startTime, e.scanner.nextRootCheckTime = e.options.Now(), e.options.Now().Add(rootCheckInterval)
}

func (e *Engine) getNextScanTime() time.Time {
	if e.options.Watcher.Err() != nil {
		return e.scanner.endTime.Add(min(scanInterval, max(minScanPause, scanPauseFactor*e.scanner.duration)))
	}
	return e.scanner.endTime.Add(scanInterval)
}

// collectEvents turns everything that has happened up to now into work for the observers.
func (e *Engine) collectEvents() {
	e.collectJobs()
	for node := e.scheduler.takeDueNode(e.now); node != nil; node = e.scheduler.takeDueNode(e.now) {
		if node.Failure = nil; node.Obstacle != nil {
			node.Obstacle.Deadline = e.now.Add(faultRetryDelay) // The observation ends or replaces it, unless an ancestor prevents that.
		}
		e.scanner.markNode(node)
		e.scheduler.notifyChange(node)
	}
	localEvents, hasLocalOverflow := e.options.Watcher.TakeEvents()
	var unwatched []*plan.Node
	for change := range localEvents {
		switch directory, owner := e.parseLabel(change.Directory); {
		case directory == nil:
		case owner != "":
			e.scanner.markLocal(directory, owner, hintRelated)
		case change.Name == "" && directory.IsRoot():
			hasLocalOverflow = true
		case change.Name == "":
			unwatched = append(unwatched, directory)
		case change.IsWrite:
			e.scanner.markLocal(directory, change.Name, hintWrite)
		default:
			e.scanner.markLocal(directory, change.Name, hintEvent)
		}
	}
	for _, directory := range plan.SortNodes(unwatched) {
		e.scanner.markDirectory(directory, true)
	}
	remoteEvents, hasRemoteOverflow := e.options.Project.TakeEvents()
	for _, change := range remoteEvents {
		switch s := &e.scanner; {
		case change.Type == event.RetentionChanged && len(change.Permanodes) == 0:
			hasRemoteOverflow = true
		case change.Type == event.TreeComplete:
			e.addCompleted(change.Permanodes)
		case change.Type == event.Applied && len(change.Permanodes) <= min(maxUrgentCount, e.options.MaxQueuedCount):
			s.urgentPermanodes = append(s.urgentPermanodes, change.Permanodes...)
		case change.Type == event.Applied:
			e.addToBacklog(change)
		default:
			s.permanodes = append(s.permanodes, change.Permanodes...)
		}
	}
	e.scanner.addedFiles = nil
	isScanDue := e.scanner.startTime.IsZero() && !e.now.Before(e.getNextScanTime())
	if !e.now.Before(e.scanner.nextRootCheckTime) {
		e.scanner.nextRootCheckTime, e.scanner.needsRootCheck = e.now.Add(rootCheckInterval), true
		isScanDue = isScanDue || e.options.Watcher.HasLostRoot()
	}
	if hasLocalOverflow {
		clear(e.scanner.listingDigests)
	}
	if hasLocalOverflow || hasRemoteOverflow || isScanDue {
		e.RequestScan()
	}
}

// formatLabel names a watch of directory or, with an owner, of a directory inside that leaf.
func formatLabel(directory *plan.Node, owner string) string {
	return strconv.FormatUint(uint64(directory.ID), 10) + "/" + owner
}

// parseLabel returns a nil directory if that is no longer on the disk.
func (e *Engine) parseLabel(label string) (directory *plan.Node, owner string) {
	text, owner, _ := strings.Cut(label, "/")
	id, _ := strconv.ParseUint(text, 10, 64)
	if directory = e.trees.GetNode(state.ID(id)); directory == nil || (!directory.IsRoot() && directory.Local == nil) {
		return nil, ""
	}
	return directory, owner
}

func (e *Engine) observeChanges() error {
	s := &e.scanner
	e.observeEvents()
	for entryCount := 0; entryCount < maxStepEntries; e.observeEvents() {
		directory := e.takeMarkedDirectory()
		if directory == nil {
			break
		}
		isRecursive := s.isRecursive[directory]
		delete(s.isRecursive, directory)
		count, err := e.scanDirectory(directory, isRecursive)
		if entryCount += count + 1; err != nil {
			return err
		}
	}
	if s.isComplete() {
		e.finishScan()
	}
	return nil
}

// mayDeferListings reports whether the queue is full, and nothing waits for the end of the scan.
func (e *Engine) mayDeferListings() bool {
	isScanAwaited := e.scanner.isStarting || e.scheduler.isAwaited(plan.ConditionScanComplete) || e.absences.needsCompleteScan()
	return !isScanAwaited && e.countBulkWork() >= e.options.MaxQueuedCount
}

// takeMarkedDirectory returns the directory to list next, or nil.
func (e *Engine) takeMarkedDirectory() *plan.Node {
	s := &e.scanner
	mayDefer := e.mayDeferListings()
	for len(s.stack) > 0 {
		directory := popNode(&s.stack)
		if !mayDefer || directory.IsRoot() || directory.Synced != nil || e.scheduler.isUrgent(directory) {
			return directory
		}
		s.deferred = append(s.deferred, directory)
	}
	if mayDefer || len(s.deferred) == 0 {
		return nil
	}
	return popNode(&s.deferred)
}

func popNode(stack *[]*plan.Node) *plan.Node {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}

// observeEvents observes the marked names, and those that this marks in turn.
func (e *Engine) observeEvents() {
	s := &e.scanner
	for s.hasEvents() {
		e.observeRemoteEvents()
		marked := s.localNames
		s.localNames = map[*plan.Node]map[string]hint{}
		directories := plan.SortNodes(slices.Collect(maps.Keys(marked)))
		for _, directory := range directories {
			e.invalidateWritten(directory, marked[directory])
		}
		for _, directory := range directories {
			e.observeNames(directory, marked[directory])
		}
	}
}

func (e *Engine) finishScan() {
	s := &e.scanner
	if !s.startTime.IsZero() {
		now := e.options.Now()
		s.startTime, s.endTime, s.duration = time.Time{}, now, now.Sub(s.startTime)
	}
	if s.isStarting {
		s.isStarting = false
		e.detectReplay()
		e.detectRollback()
		e.doubtReplacedFiles()
		e.absences.scheduleIfHeld(e.state.Header, e.now)
	}
	if s.hasStaleWatches {
		s.hasStaleWatches = false
		e.options.Watcher.RemoveStale(func(label string) bool {
			directory, _ := e.parseLabel(label)
			return directory == nil
		})
	}
	e.scheduler.wakeCondition(plan.ConditionScanComplete)
}

// scanDirectory observes both sides of all children of node, and returns their number.
func (e *Engine) scanDirectory(node *plan.Node, isRecursive bool) (entryCount int, err error) {
	if e.trees.GetNode(node.ID) != node || !node.IsOnDisk() || (node.Obstacle != nil && node.Obstacle.Cause == plan.CauseMissingMount) {
		return 0, nil
	}
	opened, err := e.openDirectory(node)
	if err != nil {
		return 0, nil //nolint:nilerr // The obstacle reports it.
	}
	defer opened.Close()
	// Before the listing, so that each change is either listed or causes an event.
	e.options.Watcher.Add(opened.localPath, formatLabel(node, ""), opened.info)
	names, err := opened.ListNames()
	switch obstacle := e.checkListing(opened, names, err); {
	case obstacle == nil:
	case !node.IsRoot():
		e.setObstacle(node, obstacle)
		return 0, nil
	case err != nil:
		return 0, fmt.Errorf("the drive is unreadable: %w", err)
	default:
		return 0, errors.New(obstacle.Reason)
	}
	slices.Sort(names)
	verifiesTwins := isRecursive && e.hasNewListing(opened, names)
	differences := e.listDifferences(opened, names, verifiesTwins)
	e.inspectFirstListing(opened, names)
	e.reviewIgnored(opened, names)
	if differences.isRemoteDeferred {
		e.deferChildren(node)
	} else {
		e.matchEntries(node, differences.entries, e.trees.ListLoadedChildren(node))
	}
	e.resolveDisplaced()
	e.observeListing(opened, names, differences.localNames, verifiesTwins)
	wasListed, planner := node.IsListed, e.newPlanner()
	if node.IsListed, node.KeptName = true, ""; !wasListed || node.Remote == nil {
		e.scheduler.notifyChange(node)
		e.absences.retryBlocked(e.now)
	}
	children := e.trees.ListLoadedChildren(node)
	for _, child := range slices.Backward(children) {
		if child.IsDirectory && child.Local != nil && child.Local.Parent == node && (isRecursive || !child.IsListed) {
			e.scanner.markDirectory(child, isRecursive)
		}
	}
	for _, child := range children {
		if child.Failure = nil; !child.IsIgnored() && !planner.IsSynced(child) {
			e.scheduler.enqueueNode(child)
		}
	}
	return max(len(children), len(names)), nil
}

// checkListing returns the reason why the children of a directory are not observed, or nil.
func (e *Engine) checkListing(opened *directory, names []string, err error) *plan.Wait {
	if err != nil {
		return e.classifyError(err, 0)
	}
	if !opened.isRoot && opened.node.Local.IsMountPoint {
		// Each scan would publish the project into itself once more.
		if source, _ := platform.FindMountSource(opened.info.Device); source == "pmesh" {
			return &plan.Wait{Cause: plan.CauseNotice, Reason: `not synced: it is the mount point of "pmesh mount"`}
		}
	}
	if isPeerDirectory(names) {
		return &plan.Wait{Cause: plan.CauseNotice, Reason: "not synced: it is the directory of a pmesh peer, which holds secret keys"}
	}
	return nil
}

// hasNewListing reports whether files on a disk without inode numbers may have traded names since the last listing.
func (e *Engine) hasNewListing(opened *directory, names []string) bool {
	if opened.info.Inode != 0 {
		return false
	}
	digest := maphash.Comparable(e.scanner.digestSeed, [2]int64{int64(opened.info.FileID), opened.info.ModTime})
	if opened.isRoot {
		digest = 0 // Each new marker changes its mtime.
	}
	for _, name := range names {
		if !strings.HasPrefix(name, localfs.ReservedPrefix) {
			digest ^= maphash.String(e.scanner.digestSeed, name)
		}
	}
	previous := e.scanner.listingDigests[opened.node]
	if e.scanner.listingDigests[opened.node] = cmp.Or(digest, 1); !opened.isRoot && plan.CanHideWrite(e.now, opened.info.StatSignature) {
		delete(e.scanner.listingDigests, opened.node)
	}
	return previous != cmp.Or(digest, 1)
}
