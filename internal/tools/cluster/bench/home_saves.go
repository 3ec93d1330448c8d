package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// The kinds of saves, which alternate.
const (
	saveNewFile = iota
	saveChange
	saveKindCount
)

const (
	documentPath = "edit/project.xml"
	// arrivalTimeout is how long the receivers are watched after the last save.
	arrivalTimeout = 10 * time.Second
)

// saveShape describes the two kinds of saves.
type saveShape struct {
	newKind, documentKind documentKind
	newSize, documentSize int
	// changeName describes changeDocument, which also changes the document's length.
	changeName     string
	changeDocument func([]byte) []byte
}

var (
	targetShape = saveShape{kindFootage, kindXML, 100_000, 5_000_000, "10 bytes", insertDigits}
	textShape   = saveShape{kindSource, kindCSV, 600_000, 2_000_000, "3,000 insertions", func(document []byte) []byte {
		var changed []byte
		for part := range slices.Chunk(document, len(document)/3000+1) {
			changed = append(changed, insertDigits(part)...)
		}
		return changed
	}}
	// mediaShape has a document like a gzipped project file, for which no delta exists.
	mediaShape = saveShape{kindWAV, kindFootage, 250_000, 500_000, "all bytes", func(document []byte) []byte { return generateRandomBytes(len(document) + 1) }}
)

func (s saveShape) listNames() [saveKindCount]string {
	return [saveKindCount]string{
		fmt.Sprintf("new %d kB of %s", s.newSize/1000, s.newKind.name),
		fmt.Sprintf("%s in %d kB of %s", s.changeName, s.documentSize/1000, s.documentKind.name),
	}
}

// documentSaver saves files in the folder of process 0 and times their arrival in the others.
type documentSaver struct {
	mesh     homeMesh
	shape    saveShape
	document []byte
	// latencies holds the milliseconds for each save and receiver.
	latencies    [saveKindCount][]float64
	missingCount int
	// pending holds the last save of each kind until it has arrived everywhere.
	pending [saveKindCount]*pendingSave
}

type pendingSave struct {
	file     *inputFile
	saveTime time.Time
	// receivers lists the processes that lack the file.
	receivers []int
}

// replicateDocument saves the document and waits until every receiver has it.
func (s *documentSaver) replicateDocument(ctx context.Context) error {
	files := []*inputFile{{path: documentPath}}
	if err := cmp.Or(files[0].writeContent(s.mesh.GetRoot(0), bytes.NewReader(s.document)), s.mesh.ReportChange(ctx, 0, documentPath)); err != nil {
		return err
	}
	for _, receiver := range s.listReceivers() {
		if err := cmp.Or(waitForSizes(ctx, s.mesh.GetRoot(receiver), files), verifyLocalFiles(ctx, s.mesh.GetRoot(receiver), files)); err != nil {
			return fmt.Errorf("replicate %s to process %d: %w", documentPath, receiver, err)
		}
	}
	return nil
}

func (s *documentSaver) listReceivers() (receivers []int) {
	for index := 1; index < len(s.mesh.ListProcessIDs()); index++ {
		receivers = append(receivers, index)
	}
	return receivers
}

// runSaves saves a file every interval on average, but omits a save while the last one of its kind is pending.
func (s *documentSaver) runSaves(ctx context.Context, saveCount int, interval time.Duration) error {
	scanContext, cancelScans := context.WithCancel(ctx)
	var scans errgroup.Group
	defer func() {
		cancelScans()
		_ = scans.Wait() // A failed scan shows as missing arrivals.
	}()
	for index := range saveCount {
		deadline := time.Now().Add(interval*4/5 + rand.N(interval*2/5))
		if kind := index % saveKindCount; s.pending[kind] == nil {
			file, err := s.saveFile(kind, index)
			if err != nil {
				return err
			}
			s.pending[kind] = &pendingSave{file: file, saveTime: time.Now(), receivers: s.listReceivers()}
			scans.Go(func() error { return s.mesh.ReportChange(scanContext, 0, file.path) })
		}
		if err := cmp.Or(s.recordArrivals(ctx, deadline), timing.SleepUntil(ctx, deadline)); err != nil {
			return err
		}
	}
	err := s.recordArrivals(ctx, time.Now().Add(arrivalTimeout))
	for kind, save := range s.pending {
		if save != nil {
			s.missingCount += len(save.receivers)
			s.latencies[kind] = append(s.latencies[kind], slices.Repeat([]float64{save.getAge()}, len(save.receivers))...)
		}
	}
	return err
}

func (p *pendingSave) getAge() float64 { return time.Since(p.saveTime).Seconds() * 1000 }

func (s *documentSaver) saveFile(kind, index int) (*inputFile, error) {
	if kind == saveNewFile {
		file := &inputFile{path: fmt.Sprintf("edit/notes-%d.docx", index)}
		return file, file.writeContent(s.mesh.GetRoot(0), bytes.NewReader(s.shape.newKind.generate(s.shape.newSize)))
	}
	file := &inputFile{path: documentPath}
	s.document = s.shape.changeDocument(s.document)
	return file, file.writeContent(s.mesh.GetRoot(0), bytes.NewReader(s.document))
}

// recordArrivals polls until no save is pending or until deadline. It checks the content of each save that has arrived everywhere.
func (s *documentSaver) recordArrivals(ctx context.Context, deadline time.Time) error {
	return pollUntil(ctx, func() (bool, error) {
		for kind, save := range s.pending {
			if save == nil {
				continue
			}
			save.receivers = slices.DeleteFunc(save.receivers, func(receiver int) bool {
				hasArrived := save.file.hasSize(s.mesh.GetRoot(receiver))
				if hasArrived {
					s.latencies[kind] = append(s.latencies[kind], save.getAge())
				}
				return hasArrived
			})
			if len(save.receivers) > 0 {
				continue
			}
			s.pending[kind] = nil
			for _, receiver := range s.listReceivers() {
				if err := verifyLocalFiles(ctx, s.mesh.GetRoot(receiver), []*inputFile{save.file}); err != nil {
					return false, err
				}
			}
		}
		return s.pending == [saveKindCount]*pendingSave{} || time.Now().After(deadline), nil
	})
}
