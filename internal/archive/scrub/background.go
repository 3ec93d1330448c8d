package scrub

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

const (
	// defaultStartDelay, plus up to as much again, leaves the disk to the sync that follows a start.
	defaultStartDelay = 10 * time.Minute
	// passInterval is the time from the end of one pass to the start of the next.
	passInterval      = 7 * 24 * time.Hour
	checkInterval     = time.Hour
	packCheckInterval = time.Minute
	burstBytes        = 1 << 20
	// tableLastPass is the index key of the Unix time at which the last background pass ended.
	tableLastPass = 0x2f
)

func (s *Scrubber) scheduleFirstPass() {
	s.tasks.RunAfter(cmp.Or(s.options.StartDelay, defaultStartDelay+rand.N(defaultStartDelay)), s.checkSchedule)
}

func (s *Scrubber) checkSchedule() {
	s.logFailure("background scrub", s.runDuePass())
	s.tasks.RunAfter(checkInterval, s.checkSchedule)
}

// checkPacks lets an idle peer notice a deleted pack. The pool counts a host's copies without asking it.
func (s *Scrubber) checkPacks() {
	s.logFailure("check the packs", s.options.Store.CheckPacks())
	s.tasks.RunAfter(packCheckInterval, s.checkPacks)
}

// runDuePass continues an interrupted pass, even one from before a restart. A last pass in the
// future means that the clock was wrong, and delays nothing.
func (s *Scrubber) runDuePass() error {
	lastPass, err := s.readLastPassTime()
	if age := time.Since(lastPass); err != nil || (age >= 0 && age < passInterval) {
		return err
	}
	limiter := rate.NewLimiter(rate.Limit(s.options.BytesPerSecond), burstBytes)
	report, err := s.options.Store.Scrub(s.tasks.Context(), store.ScrubOptions{Limiter: limiter, IsResumable: true})
	if err != nil {
		return err
	}
	s.options.Logger.Info("background scrub finished", "byte_count", report.ByteCount, "damaged_count", len(report.Damaged))
	return s.options.Store.Index().Set([]byte{tableLastPass}, binary.AppendVarint(nil, time.Now().Unix()), pebble.NoSync)
}

func (s *Scrubber) readLastPassTime() (time.Time, error) {
	value, closer, err := s.options.Store.Index().Get([]byte{tableLastPass})
	if errors.Is(err, pebble.ErrNotFound) {
		return time.Time{}, nil
	}
	if err != nil {
		return time.Time{}, err
	}
	seconds, _ := binary.Varint(value)
	return time.Unix(seconds, 0), closer.Close()
}
