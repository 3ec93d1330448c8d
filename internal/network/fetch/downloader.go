package fetch

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/push"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Downloader is the download queue. It is driven by events: an offer, a reply, a finished write or a timer changes
// the state under the mutex and marks the watches that may now yield a request, and unlock sends those requests.
// A download has no goroutine. Disk access runs in short ones, in plan.go and call.go.
type Downloader struct {
	*environment
	server *server
	pusher *push.Pusher
	budget editBudget

	// mutex guards the fields below and the mutable fields of every download, unit, holder, source and call.
	// It is released with unlock.
	mutex     sync.Mutex
	projects  map[claim.ProjectID]*projectState
	downloads map[treeKey]*download
	// edits holds the latest live edit of each file that is still being downloaded.
	edits                     map[fileKey]*download
	pools                     [poolCount]pool
	urgentPlans, backlogPlans planQueue
	// readySources may be able to send a request. blockedSources wait for the downlink or for memory.
	readySources   []*source
	blockedSources map[*source]struct{}
	// busySources have open requests, which the monitor checks.
	busySources      map[*source]struct{}
	isMonitorRunning bool
	// overdueTimes holds when sources were last overdue, from which stallBackoffs is derived.
	overdueTimes  map[overdueKey]time.Time
	stallBackoffs map[transport.Class]int
	// replyRate is the decaying geometric mean of the rates of replies on slow links, in bytes per second.
	replyRate float64
	retry     retryState
	overload  overloadState
	// bufferedBytes counts content that is requested and not yet durable.
	bufferedBytes int
	// reservations holds the call that is fetching each blob of a large tree.
	reservations map[blob.Ref]*call
	// writerCounts counts the writes that may store blobs of each tree.
	writerCounts  map[treeKey]int
	diskFullCount int
	// documentReadTime is when the last read of a whole file with the size of a document began.
	documentReadTime time.Time
}

type fileKey struct {
	project   claim.ProjectID
	permanode blob.Ref
}

type projectState struct {
	neighbors []neighbor
	// preferred caches listPreferredLocked until preferenceExpiry.
	preferred        []*source
	preferenceExpiry time.Time
	isKept           bool
	// progressTimes holds when bulk content of each author last arrived.
	progressTimes map[claim.DeviceID]time.Time
	// transferLinkTime is that of the last pusher.LinkTransferPeers.
	transferLinkTime time.Time
	historyBudget    leakyBucket
	scan             scanState
}

func newDownloader(shared *environment, server *server, pusher *push.Pusher) *Downloader {
	return &Downloader{
		environment: shared, server: server, pusher: pusher,
		projects: map[claim.ProjectID]*projectState{}, downloads: map[treeKey]*download{}, edits: map[fileKey]*download{},
		blockedSources: map[*source]struct{}{}, busySources: map[*source]struct{}{},
		overdueTimes: map[overdueKey]time.Time{}, reservations: map[blob.Ref]*call{}, writerCounts: map[treeKey]int{},
	}
}

// unlock sends the requests that have become possible, and releases the mutex.
func (q *Downloader) unlock() {
	for index := 0; index < len(q.readySources); index++ {
		q.readySources[index].isReady = false
		q.readySources[index].dispatchLocked()
	}
	clear(q.readySources)
	q.readySources = q.readySources[:0]
	q.mutex.Unlock()
}

func (q *Downloader) getProjectLocked(project claim.ProjectID) *projectState {
	if q.projects[project] == nil {
		q.projects[project] = &projectState{
			progressTimes: map[claim.DeviceID]time.Time{}, scan: newScanState(),
		}
	}
	return q.projects[project]
}

func (q *Downloader) setKept(project claim.ProjectID, isKept bool) {
	q.mutex.Lock()
	q.getProjectLocked(project).isKept = isKept
	for key, d := range q.downloads {
		if !isKept && key.project == project && !d.hasReader() {
			d.finishLocked(errStalled)
		}
	}
	q.unlock()
	q.ScanProject(project)
}

// AbortProject stops all downloads of project. Their readers get errcode.Incomplete.
func (q *Downloader) AbortProject(project claim.ProjectID) {
	q.mutex.Lock()
	defer q.unlock()
	for key, d := range q.downloads {
		if key.project == project {
			d.finishLocked(errStalled)
		}
	}
}

// AbortDownload stops the download of a tree and of its subtrees, unless a reader waits for it.
func (q *Downloader) AbortDownload(project claim.ProjectID, root tree.Root) {
	q.mutex.Lock()
	defer q.unlock()
	if d := q.downloads[treeKey{project, root}]; d != nil {
		d.abortUnreadLocked()
	}
}

// Class says why a tree is submitted. Reads do not have one, because they wait in FetchTree or FetchRange.
type Class uint8

const (
	// ClassVersion ranks a tree as in a kept project: a current version by its missing bytes, and an old one last.
	ClassVersion Class = iota
	// ClassHostCopy is for the pool. It ranks after current versions, and gets parts from their author only if this
	// device is far faster than the keepers, or if they take none.
	ClassHostCopy
)

// Request is the argument of Submit.
type Request struct {
	Project claim.ProjectID
	Version completeness.Version
	Class   Class
	// IsCurrent spares a small tree the lookup of whether its version is old.
	IsCurrent bool
	// Holders lists devices that probably have the tree, best first. It may be empty.
	Holders []claim.DeviceID
	// OnChange, if not nil, is called on a new goroutine when the download ends, lacks space or becomes unavailable.
	// It replaces that of an earlier request for the tree.
	OnChange func()
	// OnEnd is like OnChange, but is called only when the download ends. isComplete is false if it was aborted, or was
	// dropped from a full queue for lack of a source.
	OnEnd func(isComplete bool)
}

// Submit adds a tree to the queue. While that is full, it waits until ctx ends.
func (q *Downloader) Submit(ctx context.Context, request Request) error {
	submitted := job{key: treeKey{request.Project, request.Version.Root}, priority: priorityCurrent, author: request.Version.Author}
	if !request.IsCurrent || !isSmall(request.Version.Root.Size) {
		submitted = q.newBackgroundJob(request.Project, request.Version)
	}
	submitted.likelyHolders, submitted.onChange, submitted.onEnd = request.Holders, request.OnChange, request.OnEnd
	if request.Class == ClassHostCopy {
		submitted.priority, submitted.precedesFootage = max(submitted.priority, priorityHostCopy), false
	}
	if !q.waitForAdmission(ctx, submitted, func() bool { return false }) {
		return cmp.Or(ctx.Err(), q.group.Context().Err())
	}
	return nil
}

// FetchTree downloads a tree or subtree ahead of background transfers and returns once it is
// complete. If ctx ends first, the download continues unless it stalls in a full queue.
func (q *Downloader) FetchTree(ctx context.Context, project claim.ProjectID, root tree.Root) error {
	read := job{key: treeKey{project, root}, priority: priorityRead, isSeek: q.isDocumentRead(root)}
	if missing := q.listMissingTrees(project, root.Ref); len(missing) > 0 {
		read.author, read.base = missing[0].Author, q.findBase(read.key, missing[0].Permanode, true)
	}
	q.mutex.Lock()
	d := q.trackJobLocked(read)
	d.addReadersLocked(1)
	q.unlock()
	defer q.releaseDownloads([]*download{d})
	select {
	case <-d.done:
		return d.err
	case <-ctx.Done():
		return ctx.Err()
	case <-q.group.Context().Done():
		return errcode.Incomplete.Errorf("the peer stopped before tree %s was complete", root.Ref)
	}
}

func (q *Downloader) releaseDownloads(downloads []*download) {
	q.mutex.Lock()
	defer q.unlock()
	for _, d := range downloads {
		d.addReadersLocked(-1)
	}
}

func (q *Downloader) isTracked(key treeKey) bool {
	q.mutex.Lock()
	defer q.unlock()
	return q.downloads[key] != nil
}

// recheckTree makes the download of a tree read the store again, and reports whether there is one.
func (q *Downloader) recheckTree(key treeKey) (isTracked bool) {
	q.mutex.Lock()
	defer q.unlock()
	d := q.downloads[key]
	if d != nil {
		d.requestPlanLocked()
	}
	return d != nil
}
