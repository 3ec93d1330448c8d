package runner

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	preparationLead   = 2 * time.Second
	preparationBudget = 2 << 30
	maxEarlySize      = preparationBudget * 3 / 4
	streamBufferSize  = 8 << 20
)

// payload is the content of one put. It is generated and hashed before its time if it fits in the
// memory budget, and otherwise generated while it is sent.
type payload struct {
	content schedule.Content

	// once is consumed by prepareData or, if that has not started, by openReader.
	once    sync.Once
	data    []byte
	body    *history.Body
	release func()
}

// preparePayloads generates the content of tasks, which are in time order, ahead of their times. It uses the time
// until start too, because the generation of a clip would take a core from the peers for about a second.
func preparePayloads(ctx context.Context, tasks []*task, start time.Time) error {
	budget := semaphore.NewWeighted(preparationBudget)
	var earlySize int64
	for _, task := range tasks {
		if task.payload == nil {
			continue
		}
		if earlySize += task.payload.content.Size; earlySize > maxEarlySize || time.Until(start) < preparationLead || ctx.Err() != nil {
			break
		}
		task.payload.prepareData(budget)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, task := range tasks {
		if task.payload == nil {
			continue
		}
		if err := timing.SleepUntil(ctx, task.scheduledTime.Add(-preparationLead)); err != nil {
			return err
		}
		workers.Go(func() { task.payload.prepareData(budget) })
	}
	return nil
}

func (p *payload) prepareData(budget *semaphore.Weighted) {
	p.once.Do(func() {
		if budget.TryAcquire(p.content.Size) {
			p.release = func() { budget.Release(p.content.Size) }
			p.data = make([]byte, p.content.Size)
			_, _ = p.content.ReadAt(p.data, 0) // The buffer ends with the content.
			p.body, _ = hashBody(bytes.NewReader(p.data))
		}
	})
}

func (p *payload) openReader() io.Reader {
	p.once.Do(func() {})
	if p.body != nil {
		return bytes.NewReader(p.data)
	}
	// The wrapper hides bufio.Reader.WriteTo, which can bypass the buffer that is filled in parallel.
	return struct{ io.Reader }{bufio.NewReaderSize(p.content.NewReader(), int(min(p.content.Size, streamBufferSize)))}
}

// finishUpload frees the content and returns its description. Streamed content is generated again for that.
func (p *payload) finishUpload() *history.Body {
	reader := p.openReader()
	if p.body == nil {
		body, _ := hashBody(reader) // Generated content has no read errors.
		return body
	}
	p.data = nil
	p.release()
	return p.body
}

// hashBody describes the bytes that reader yields before it ends or fails.
func hashBody(reader io.Reader) (*history.Body, error) {
	hash := sha256.New()
	size, err := io.Copy(hash, reader)
	return &history.Body{Size: size, SHA256: hex.EncodeToString(hash.Sum(nil))}, err
}
