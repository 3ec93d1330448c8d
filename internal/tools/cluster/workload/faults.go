package workload

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	founderPeer        = 0
	contendedFileCount = 8
	taggedFile         = "notes/log.txt"
	unreadFile         = "cache/index"
	// followerWaitMS keeps a read of lost content from delaying a follower's other requests past the faults.
	followerWaitMS = 500
)

// faultProject is a project of the faults workload. Each kind of race has its own directory, because a
// move or recursive delete limits what a checker can conclude about the paths that it may affect.
type faultProject struct {
	name        string
	subscribers []int
	clipPaths   []string
	// movablePaths are the expected current paths of the files and directories that get moved.
	movablePaths []string
	nameCount    int
}

func (p *faultProject) allocatePath(prefix string) string {
	p.nameCount++
	return fmt.Sprintf("%s-%04d", prefix, p.nameCount)
}

func formatContendedPath(index int) string { return fmt.Sprintf("edits/cut-%d.xml", index) }

// buildFaults draws peers uniformly: the requests of one peer run in order, so on a slow machine those of
// a busy one miss the faults.
func buildFaults(b *builder) { b.addFaultLoad(b.drawSubscriber, 0) }

func buildUnevenFaults(b *builder) {
	b.addFaultLoad(func(project *faultProject) int { return project.subscribers[b.drawZipf(len(project.subscribers))] }, 0)
}

func buildFeatures(b *builder) {
	b.Features, b.FeatureSeed = schedule.ListFeatures(), b.options.Seed
	b.addFaultLoad(b.drawSubscriber, 50)
}

func buildMixed(b *builder) {
	b.Features, b.FeatureSeed = []schedule.Feature{schedule.FeatureMixed}, b.options.Seed
	buildFaults(b)
}

// buildNewSubscribers makes it likely that the subscriber which has answered is cut off before the catch-up ends.
func buildNewSubscribers(b *builder) {
	buildCommandFaults(b)
	b.Features = []schedule.Feature{schedule.FeatureSubscriptions}
}

// buildFolderFaults makes it likely that several keepers of one folder lose their disks.
func buildFolderFaults(b *builder) {
	b.Features, b.FeatureSeed = []schedule.Feature{schedule.FeatureFolders}, b.options.Seed
	project := b.addFaultProject(1, 0)
	b.addFaultMix()
	for range 3 {
		b.addDiskLosses()
		b.addShortOutages()
	}
	b.addRequestsAroundOutages(project)
}

// buildCommandFaults makes it likely that a command starts in one partition and its effect is seen in another.
func buildCommandFaults(b *builder) {
	b.Features, b.FeatureSeed = []schedule.Feature{schedule.FeatureDocuments, schedule.FeatureEviction, schedule.FeaturePurges, schedule.FeatureSaves, schedule.FeatureVersions}, b.options.Seed
	project := b.addFaultProject(1, 0)
	b.addPeerFaults()
	b.addChangingSplits(b.drawTimeBetween(0.05, 0.15), math.MaxInt)
	b.addRequestsAroundOutages(project)
}

// addFaultLoad gives each project one follower, or followerPercent of its subscribers if that is more.
func (b *builder) addFaultLoad(drawPeer func(*faultProject) int, followerPercent int) {
	var projects []*faultProject
	for rank := 1; rank <= max(4, len(b.Peers)/5); rank++ {
		projects = append(projects, b.addFaultProject(rank, followerPercent))
	}
	b.addFaultMix()

	for _, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, max(50, b.scaleValue(150)))) {
		project := projects[b.drawZipf(len(projects))]
		b.addFaultEdit(project, drawPeer(project), timeMS)
		for range 2 {
			b.addFaultRead(project, drawPeer(project), timeMS+float64(b.random.IntN(20)))
		}
	}
	for _, project := range projects {
		b.addRequestsAroundOutages(project)
		// This read has the default wait, so the follower must find a keeper after the faults.
		if follower := project.subscribers[len(project.subscribers)-1]; follower != founderPeer {
			b.addStep(schedule.Step{TimeMS: b.DurationMS, Operation: schedule.Read, Peer: follower, Project: project.name, Path: unreadFile})
		}
	}
}

// addFaultProject adds a project. The founder subscribes to the first two.
func (b *builder) addFaultProject(rank, followerPercent int) *faultProject {
	subscribers := b.drawPeers(max(4, min(100, len(b.Peers)*3/4)/rank))
	if rank <= 2 && !slices.Contains(subscribers, founderPeer) {
		subscribers[1] = founderPeer
	}
	keeperCount := len(subscribers) - max(1, len(subscribers)*followerPercent/100)
	return b.addContendedProject(fmt.Sprintf("film-%03d", rank), subscribers[:keeperCount], subscribers[keeperCount:])
}

func (b *builder) drawSubscriber(project *faultProject) int {
	return project.subscribers[b.random.IntN(len(project.subscribers))]
}

// addContendedProject adds a project with the initial files that drawFaultEdit expects.
func (b *builder) addContendedProject(name string, keepers, followers []int) *faultProject {
	project := &faultProject{
		name: name, subscribers: slices.Concat(keepers, followers),
		clipPaths: []string{"clips/first"}, movablePaths: []string{"drafts/first", "drafts/second", "scenes/first"},
	}
	for _, follower := range followers {
		b.Peers[follower].Follows = append(b.Peers[follower].Follows, name)
	}
	b.addProject(name, keepers)
	paths := []string{taggedFile, "clips/first", "drafts/first", "drafts/second", "scenes/first/take", unreadFile}
	for index := range contendedFileCount {
		paths = append(paths, formatContendedPath(index))
	}
	for _, filePath := range paths {
		b.addPut(schedule.SetupTimeMS, keepers[0], project.name, filePath, b.drawEditSize())
	}
	return project
}

// addRequests adds steps that peer runs in order, unless it is stopped at timeMS.
func (b *builder) addRequests(project *faultProject, peer int, timeMS float64, steps ...schedule.Step) {
	timeMS = max(0, min(timeMS, b.DurationMS))
	if b.isStopped(peer, timeMS) {
		return
	}
	for _, step := range steps {
		step.TimeMS, step.Peer, step.Project = timeMS, peer, project.name
		if step.Operation == schedule.Read && slices.Contains(b.Peers[peer].Follows, project.name) {
			step.WaitMS = followerWaitMS
		}
		b.addStep(step)
	}
}

func newRead(target string) schedule.Step {
	return schedule.Step{Operation: schedule.Read, Path: target, RecordsState: true}
}

func (b *builder) drawPut(target string, size int64) schedule.Step {
	return schedule.Step{Operation: schedule.Put, Path: target, Content: b.drawContent(size)}
}

func (b *builder) drawClipPut(project *faultProject) schedule.Step {
	// Smaller clips in the large projects keep 1,000 peers within one disk.
	maxSize := int64(128 * chunkSize)
	if len(project.subscribers) > 15 {
		maxSize = 8 * chunkSize
	}
	step := b.drawPut(project.allocatePath("clips/clip"), 1+b.random.Int64N(maxSize))
	project.clipPaths = append(project.clipPaths, step.Path)
	return step
}

// addFaultEdit adds a mutation between reads that show which version it replaced and what it left.
func (b *builder) addFaultEdit(project *faultProject, peer int, timeMS float64) {
	step := b.drawFaultEdit(project)
	target := cmp.Or(step.Destination, step.Path)
	b.addRequests(project, peer, timeMS, newRead(step.Path), step, newRead(target))
	if parent := path.Dir(target); parent != "." {
		b.addRequests(project, peer, timeMS, newRead(parent))
	}
}

func (b *builder) drawFaultEdit(project *faultProject) schedule.Step {
	contendedPath := formatContendedPath(b.drawZipf(contendedFileCount))
	cacheDirectory := fmt.Sprintf("cache/render-%d", b.drawZipf(3))
	switch percentile := b.random.IntN(100); {
	case percentile < 30:
		return b.drawPut(contendedPath, b.drawEditSize())
	case percentile < 45:
		return schedule.Step{Operation: schedule.Delete, Path: contendedPath}
	case percentile < 58:
		return b.drawClipPut(project)
	case percentile < 62:
		return schedule.Step{Operation: schedule.Delete, Path: project.clipPaths[b.random.IntN(len(project.clipPaths))]}
	case percentile < 78:
		return schedule.Step{
			Operation: b.drawTagOperation(),
			Path:      []string{taggedFile, taggedFile, "edits", "edits", contendedPath}[b.random.IntN(5)],
			Tag:       fmt.Sprintf("review-%d", b.drawZipf(5)),
		}
	case percentile < 86:
		return b.drawPut(project.allocatePath(cacheDirectory+"/frame"), b.drawEditSize())
	case percentile < 89:
		return schedule.Step{Operation: schedule.Delete, Path: cacheDirectory}
	}
	return b.drawMoveOrEdit(project)
}

func (b *builder) drawTagOperation() schedule.Operation {
	return []schedule.Operation{schedule.Tag, schedule.Untag}[b.random.IntN(2)]
}

// drawMoveOrEdit moves a file or a directory, moves a file onto another, or writes to one of those.
func (b *builder) drawMoveOrEdit(project *faultProject) schedule.Step {
	index := b.random.IntN(len(project.movablePaths))
	source := project.movablePaths[index]
	isDirectory := path.Dir(source) == "scenes"
	switch percentile := b.random.IntN(100); {
	case percentile < 35:
		project.movablePaths[index] = project.allocatePath(path.Dir(source) + "/moved")
		return schedule.Step{Operation: schedule.Move, Path: source, Destination: project.movablePaths[index]}
	case isDirectory:
		return b.drawPut(project.allocatePath(source+"/take"), b.drawEditSize())
	case percentile < 45:
		return schedule.Step{Operation: schedule.Move, Path: source, Destination: project.movablePaths[1-index]}
	}
	return b.drawPut(source, b.drawEditSize())
}

func (b *builder) addFaultRead(project *faultProject, peer int, timeMS float64) {
	recentClip := project.clipPaths[len(project.clipPaths)-1-b.drawZipf(len(project.clipPaths))]
	contendedPath := formatContendedPath(b.drawZipf(contendedFileCount))
	paths := []string{
		recentClip, recentClip, recentClip, contendedPath, contendedPath, taggedFile, "", "edits", "clips", "drafts", "cache/render-0",
		project.movablePaths[b.random.IntN(len(project.movablePaths))],
	}
	b.addRequests(project, peer, timeMS, newRead(paths[b.random.IntN(len(paths))]))
}

// addRequestsAroundOutages has each subscriber write just before it is killed, and write and read as
// its first requests after the restart, before it can have synced.
func (b *builder) addRequestsAroundOutages(project *faultProject) {
	for _, peer := range project.subscribers {
		for _, outage := range b.outages[peer] {
			if !outage.operation.KillsPeer() || outage.endMS >= b.DurationMS {
				continue
			}
			lastPut := b.drawClipPut(project)
			b.addRequests(project, peer, outage.startMS-float64(1+b.random.IntN(40)), newRead("edits"), lastPut)
			if b.random.IntN(3) > 0 {
				firstPut := b.drawClipPut(project)
				overwrite := b.drawPut(formatContendedPath(b.drawZipf(contendedFileCount)), b.drawEditSize())
				b.addRequests(project, peer, outage.endMS+1, overwrite, firstPut, newRead(firstPut.Path))
			}
			b.addRequests(project, peer, outage.endMS+1, newRead("edits"), newRead(lastPut.Path), newRead(taggedFile))
			b.addFaultEdit(project, peer, outage.endMS+1)
		}
	}
}
