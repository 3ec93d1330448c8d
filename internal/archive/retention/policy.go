// Package retention decides what a device holds. It classifies each file version as required, pinned or
// cached, selects the content to fetch, and owns the only garbage collector. docs/copies.md has the rules.
//
// Invariants:
//   - A blob of a claimed version is freed only just after other devices have verified required copies of a
//     version that contains it. No stored record permits a free, so no damage to one can cause it.
//   - A device confirms no bytes for which it has an eviction intent, from before it asks for confirmations
//     until the blobs are gone.
//   - A version stops being required only through such a confirmation.
//   - The one exception is EraseVersions, whose caller has just checked that a purge is due.
package retention

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// PolicyOptions holds the dependencies of a Policy.
type PolicyOptions struct {
	Self  claim.DeviceID
	Store *store.Store
	Fold  *fold.Fold
	// GetMode returns this device's subscription to a project.
	GetMode func(claim.ProjectID) catalog.Mode
	// IsHosted reports whether this device takes copies of a project for the pool. It may be nil.
	IsHosted func(claim.ProjectID) bool
	// IsHostOnly reports whether this device follows a project only as its host. It may be nil.
	IsHostOnly func(claim.ProjectID) bool
	// PoolQueue may be nil.
	PoolQueue PoolQueue
	// Now is the clock of this device. It may be nil.
	Now func() time.Time
	// Logger may be nil.
	Logger *slog.Logger
}

// Policy holds the recorded decisions, and classifies versions by them. It exists before the store is
// recovered, because it indexes the records. It is safe for concurrent use.
type Policy struct {
	// lossCount counts the calls of recordLoss.
	lossCount atomic.Uint64
	aborts    abortState
	// changeCount rises with each decision and each claim, which can change the classes of versions.
	changeCount atomic.Uint64
	// cleaner is nil until Start. The store's writers, which wait for it, exist before it.
	cleaner atomic.Pointer[cacheCleaner]
	// recordFailureCount counts the failures of writeRecord.
	recordFailureCount atomic.Uint64

	options PolicyOptions
	index   *pebble.DB
	intents intentTable
	reads   readTable
	// releaseTest is nil until SetReleaseTest.
	releaseTest atomic.Pointer[ReleaseTest]

	projectsMutex sync.Mutex
	projects      map[claim.ProjectID]*projectState
}

// projectState caches the rows of a project.
type projectState struct {
	id claim.ProjectID
	// These rise before a row is committed, and save the lookups in the usual project without evictions.
	mayHaveEvictions, mayHaveRootEvictions, mayHavePooled, mayHaveErasures, mayHaveHolds atomic.Bool
	settings                                                                             atomic.Pointer[projectSettings]
	// watch is nil unless the project is followed.
	watch atomic.Pointer[pinWatch]
	// folderFilters maps the owner of each pin that this process has set to its FolderFilter.
	folderFilters sync.Map
}

// projectSettings is immutable.
type projectSettings struct {
	isCaching, isDropped bool
	// isHostedDrop is set from actionDropHosted until actionRetainProject.
	isHostedDrop bool
	pins         []pin
}

// NewPolicy returns the policy to pass to completeness.New.
func NewPolicy(options PolicyOptions) *Policy {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.IsHosted == nil {
		options.IsHosted = func(claim.ProjectID) bool { return false }
	}
	if options.IsHostOnly == nil {
		options.IsHostOnly = options.IsHosted
	}
	if options.PoolQueue == nil {
		options.PoolQueue = noPoolQueue{}
	}
	if options.Now == nil {
		options.Now = time.Now
	}
	return &Policy{options: options, index: options.Store.Index(), projects: map[claim.ProjectID]*projectState{}}
}

func (p *Policy) loadProject(id claim.ProjectID) (*projectState, error) {
	p.projectsMutex.Lock()
	defer p.projectsMutex.Unlock()
	if state := p.projects[id]; state != nil {
		return state, nil
	}
	hasEvictions, evictedErr := indexrow.Exists(p.index, encodePrefix(tableEvicted, id))
	hasRootEvictions, rootsErr := indexrow.Exists(p.index, encodePrefix(tableEvictedRoots, id))
	hasPooled, pooledErr := indexrow.Exists(p.index, encodePrefix(tablePooled, id))
	hasErasures, erasuresErr := indexrow.Exists(p.index, encodePrefix(tableErasures, id))
	hasHolds, holdsErr := indexrow.Exists(p.index, encodePrefix(tableHolds, id))
	settings, err := p.readSettings(id)
	if err := errors.Join(err, evictedErr, rootsErr, pooledErr, erasuresErr, holdsErr); err != nil {
		return nil, err
	}
	state := &projectState{id: id}
	state.mayHaveEvictions.Store(hasEvictions)
	state.mayHaveRootEvictions.Store(hasRootEvictions)
	state.mayHavePooled.Store(hasPooled)
	state.mayHaveErasures.Store(hasErasures)
	state.mayHaveHolds.Store(hasHolds)
	state.settings.Store(settings)
	p.projects[id] = state
	return state, nil
}

func (p *Policy) readSettings(id claim.ProjectID) (*projectSettings, error) {
	_, isCaching, cachingErr := indexrow.Read(p.index, encodeSettingKey(id, settingCaching))
	_, isDropped, droppedErr := indexrow.Read(p.index, encodePrefix(tableDropped, id))
	_, isHostedDrop, hostedErr := indexrow.Read(p.index, encodeSettingKey(id, settingHostedDrop))
	settings := &projectSettings{isCaching: isCaching, isDropped: isDropped, isHostedDrop: isHostedDrop}
	return settings, errors.Join(cachingErr, droppedErr, hostedErr, indexrow.Scan(p.index, encodeSettingKey(id, settingPin), func(_, value []byte) bool {
		settings.pins = append(settings.pins, readPin(codec.NewDecoder(value)))
		return true
	}))
}

func (p *Policy) reloadSettings(state *projectState) {
	settings, err := p.readSettings(state.id)
	if err != nil {
		p.options.Logger.Error("cannot read the retention settings", "project", state.id, "error", err)
		settings.isCaching, settings.isDropped = false, false // Nothing is then freed automatically.
	}
	state.settings.Store(settings)
}

// getSettings returns settings under which nothing is cached if the index cannot be read.
func (p *Policy) getSettings(id claim.ProjectID) *projectSettings {
	state, err := p.loadProject(id)
	if err != nil {
		p.options.Logger.Error("cannot read the retention settings", "project", id, "error", err)
		return &projectSettings{}
	}
	return state.settings.Load()
}

func (p *Policy) isKept(project claim.ProjectID) bool {
	return p.options.GetMode(project) == catalog.ModeKeep
}

// FetchesAll reports whether a subscription in the given mode fetches every missing tree of a project.
func (*Policy) FetchesAll(_ claim.ProjectID, mode catalog.Mode) bool { return mode == catalog.ModeKeep }

// IsDeferred implements completeness.Policy: an evicted version, or a move of an erased one, is fetched only by a read.
func (p *Policy) IsDeferred(reader pebble.Reader, project claim.ProjectID, claimRef blob.Ref, reference claim.Reference) (bool, error) {
	state, err := p.loadProject(project)
	if err != nil {
		return false, err
	}
	version := completeness.Version{Root: reference.Root, Permanode: reference.Permanode, Claim: claimRef}
	if isErased, err := state.isErased(reader, version, reference.IsMove); isErased || err != nil {
		return isErased, err
	}
	return state.isEvicted(reader, version, reference.IsMove)
}

// isEvicted lets a move share the eviction of its file's version, so that a rename fetches nothing.
func (s *projectState) isEvicted(reader pebble.Reader, version completeness.Version, isMove bool) (isEvicted bool, err error) {
	if s.mayHaveRootEvictions.Load() {
		if _, isEvicted, err = indexrow.Read(reader, encodeRootKey(tableEvictedRoots, s.id, version.Root)); isEvicted || err != nil {
			return isEvicted, err
		}
	}
	if !s.mayHaveEvictions.Load() {
		return false, nil
	}
	key := newVersionKey(version)
	if isMove {
		key = key.getMoveKey()
	}
	_, isEvicted, err = indexrow.Read(reader, encodeVersionKey(tableEvicted, s.id, key))
	return isEvicted, err
}

// HasEvictions reports whether any version of the project is evicted.
func (p *Policy) HasEvictions(project claim.ProjectID) (bool, error) {
	hasEvictions, evictedErr := indexrow.Exists(p.index, encodePrefix(tableEvicted, project))
	hasRootEvictions, err := indexrow.Exists(p.index, encodePrefix(tableEvictedRoots, project))
	return hasEvictions || hasRootEvictions, errors.Join(evictedErr, err)
}

// mayHaveCache reports, from memory, whether any version of the project can be cached.
func (p *Policy) mayHaveCache(project claim.ProjectID) bool {
	state, err := p.loadProject(project)
	if err != nil {
		return false
	}
	settings := state.settings.Load()
	return settings.isCaching || settings.isDropped || state.mayHaveEvictions.Load() || state.mayHaveRootEvictions.Load()
}
