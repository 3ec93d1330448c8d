package replication

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// digestInterval is the least time between two periodic comparisons of a link's claim sets. They
// repair what pushes have missed unnoticed.
const digestInterval = 30 * time.Second

func (e *Engine) scheduleDigests() {
	e.group.RunAfter(digestInterval+rand.N(digestInterval/3), func() {
		defer e.scheduleDigests()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.recent.dropOlder()
		for session := range e.iterateSessionsLocked {
			if len(session.channels) > 0 && e.options.Self.Compare(session.link.Remote()) <= 0 {
				session.submitTaskLocked(nil, 0, session.sendDigest)
			}
			for _, channel := range session.channels {
				channel.findContentHoldersLocked()
				channel.reportStoreFailureLocked()
			}
		}
	})
}

// computeDigest returns one fingerprint of the claim sets of all channels of the session.
func (s *session) computeDigest() (blob.Ref, error) {
	s.engine.mutex.Lock()
	channels := slices.SortedFunc(maps.Values(s.channels), func(a, b *channel) int { return a.project.id.Compare(b.project.id) })
	s.engine.mutex.Unlock()
	hash := sha256.New()
	for _, channel := range channels {
		set, err := s.engine.openClaimSet(channel.project)
		if err != nil {
			return blob.Ref{}, err
		}
		summary, err := set.Summarize()
		if err != nil {
			return blob.Ref{}, err
		}
		hash.Write(channel.project.id[:])
		hash.Write(summary.Fingerprint[:])
	}
	s.engine.reconcileBytes.Add(1 + blob.RefSize)
	return blob.Ref(hash.Sum(nil)), nil
}

func (s *session) sendDigest() error {
	digest, err := s.computeDigest()
	if err == nil {
		s.sendMessage(append([]byte{typeDigest}, digest[:]...))
	}
	return err
}

func (s *session) handleDigest(decoder *codec.Decoder) error {
	remoteDigest := decoder.ReadRef()
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	s.submitTaskLocked(nil, blob.RefSize, func() error {
		if digest, err := s.computeDigest(); digest == remoteDigest || err != nil {
			return err
		}
		s.engine.mutex.Lock()
		defer s.engine.mutex.Unlock()
		for _, channel := range s.channels {
			channel.requestExchangeLocked(0)
		}
		return nil
	})
	return nil
}
