package workload

import (
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	maxEditSize       = 16 << 10
	initialFileCount  = 12
	binDirectoryCount = 3
	// propagationMS is the time after which the generator assumes that connected peers have a write.
	propagationMS = 1000
)

// editingProject tracks the files of a project, so that few generated requests name a missing path.
type editingProject struct {
	name      string
	keepers   []int
	files     []*editedFile
	pathCount int
}

type editedFile struct {
	// creation is the step that gave the file its current path.
	creation  schedule.Step
	path      string
	tag       string
	isDeleted bool
}

func (p *editingProject) allocatePath() string {
	p.pathCount++
	return fmt.Sprintf("bin-%d/cut-%04d.xml", p.pathCount%binDirectoryCount, p.pathCount)
}

func (b *builder) drawEditSize() int64 { return 1 + b.random.Int64N(maxEditSize) }

func (b *builder) addEditingProject(name string, keepers []int) *editingProject {
	b.addProject(name, keepers)
	project := &editingProject{name: name, keepers: keepers}
	for range initialFileCount {
		b.addEditedFile(project, schedule.SetupTimeMS, keepers[0])
	}
	return project
}

func (b *builder) addEditedFile(project *editingProject, timeMS float64, writer int) {
	step := b.addPut(timeMS, writer, project.name, project.allocatePath(), b.drawEditSize())
	project.files = append(project.files, &editedFile{creation: step, path: step.Path})
}

// addEdit adds a new file (20%), overwrite (35%), tag change (25%), move (10%) or delete (10%). A
// request for a path that its writer may not have becomes an overwrite, which needs no existing file.
func (b *builder) addEdit(project *editingProject, timeMS float64) {
	writer := b.drawWriter(project.keepers, timeMS)
	file := project.files[b.drawZipf(len(project.files))]
	step := schedule.Step{TimeMS: timeMS, Peer: writer, Project: project.name, Path: file.path}
	switch percentile := b.random.IntN(100); {
	case percentile < 20:
		b.addEditedFile(project, timeMS, writer)
		return
	case percentile < 55 || file.isDeleted || !b.hasArrived(file.creation, writer, timeMS):
		step.Operation, step.Content = schedule.Overwrite, b.drawContent(b.drawEditSize())
		if file.isDeleted {
			*file = editedFile{creation: step, path: file.path}
		}
	case percentile < 65 && file.tag != "":
		step.Operation, step.Tag, file.tag = schedule.Untag, file.tag, ""
	case percentile < 80:
		file.tag = fmt.Sprintf("review-%d", b.random.IntN(100))
		step.Operation, step.Tag = schedule.Tag, file.tag
	case percentile < 90:
		step.Operation, step.Destination = schedule.Move, project.allocatePath()
		file.creation, file.path = step, step.Destination
	default:
		step.Operation, file.isDeleted = schedule.Delete, true
	}
	b.addStep(step)
}

// hasArrived estimates whether peer has write at timeMS.
func (b *builder) hasArrived(write schedule.Step, peer int, timeMS float64) bool {
	if write.IsSetup() || write.Peer == peer {
		return true
	}
	isConnected := func(during interval) bool { return !b.hasOutage(write.Peer, during) && !b.hasOutage(peer, during) }
	return timeMS-write.TimeMS >= propagationMS &&
		(isConnected(interval{write.TimeMS - minOutageMS, write.TimeMS + propagationMS}) || isConnected(interval{timeMS - minOutageMS, timeMS}))
}
