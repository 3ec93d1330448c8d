package retention

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Class says how firmly a device holds a version. A greater class is firmer. The values are stored.
type Class uint8

// The classes.
const (
	// ClassCached is no copy. It is freed once one other device confirms, automatically when space is short.
	ClassCached Class = iota
	// ClassPinned is a copy that only evict and drop free. It cannot confirm, because a pin ends without asking.
	ClassPinned
	// ClassRequired is a copy that can confirm the eviction of another.
	ClassRequired
)

// reason is one cause to hold a version. A version has the greatest class of its reasons.
type reason uint16

const (
	// reasonKept applies to the versions of a kept project.
	reasonKept reason = 1 << iota
	// reasonWritten applies to the versions that this device wrote, until actionDemote.
	reasonWritten
	// reasonRecorded applies to what a follower had as a keeper, or has saved again without a new version.
	reasonRecorded
	// reasonPinnedPath applies to the current versions at or below a pinned path.
	reasonPinnedPath
	// reasonFetched applies to the current versions of the fetch command.
	reasonFetched
	// reasonModeChange applies to all versions until the records reflect a new subscription mode. It lets a
	// follower free nothing that it confirmed as a keeper, and a keeper confirm nothing that is recorded as cached.
	reasonModeChange
	// reasonOriginHeld applies, only in answers to queries, to a cached version whose bytes a required one keeps. It
	// counts as a copy, but confirms nothing.
	reasonOriginHeld
	// reasonPinHidden replaces reasonPinnedPath and reasonFetched during the delay of a purge. It fetches nothing.
	reasonPinHidden
	// reasonPinUnfiltered replaces reasonPinnedPath while the ignore rules of the pinning folder are unknown. It fetches nothing.
	reasonPinUnfiltered

	requiredReasons = reasonKept | reasonWritten | reasonRecorded
	// fetchingReasons make a device fetch a version that it lacks. For reasonWritten, see Policy.IndexMissing.
	fetchingReasons = reasonKept | reasonRecorded | reasonPinnedPath | reasonFetched
)

// holding is the outcome of classifying one version. An evicted or erased version has no reasons.
type holding struct {
	reasons   reason
	isEvicted bool
	// isErased is set once a purge has taken effect here. No other device can confirm such a version.
	isErased bool
}

func (h holding) getClass() Class {
	switch {
	case h.reasons&requiredReasons != 0:
		return ClassRequired
	case h.reasons != 0:
		return ClassPinned
	}
	return ClassCached
}

// classifier classifies versions of one project under one reading of its subscription and pins.
type classifier struct {
	policy      *Policy
	state       *projectState
	settings    *projectSettings
	mode        catalog.Mode
	pinnedPaths PinnedPaths
}

func (p *Policy) newClassifier(project claim.ProjectID) (*classifier, error) {
	state, err := p.loadProject(project)
	if err != nil {
		return nil, err
	}
	c := &classifier{policy: p, state: state, mode: p.options.GetMode(project), settings: state.settings.Load()}
	c.pinnedPaths, err = p.resolvePins(project, c.settings.pins)
	return c, err
}

// classifyVersion is the one place that turns subscriptions and records into reasons. isMove is as in claim.Reference.
func (c *classifier) classifyVersion(version completeness.Version, isMove bool) (result holding, err error) {
	if result.isErased, err = c.policy.isErased(c.state, version, isMove); result.isErased || err != nil {
		return result, err
	}
	if result.isEvicted, err = c.state.isEvicted(c.policy.index, version, isMove); result.isEvicted || err != nil {
		return result, err
	}
	isKept := c.mode == catalog.ModeKeep
	switch {
	case c.mode == catalog.ModeNone && c.settings.isDropped:
		return result, nil
	case isKept == c.settings.isCaching:
		result.reasons = reasonModeChange
	case isKept:
		return holding{reasons: reasonKept}, nil
	}
	hold, err := c.state.readHold(c.policy.index, newVersionKey(version))
	if err != nil {
		return result, err
	}
	if version.Author == c.policy.options.Self && !isMove && hold&holdDemoted == 0 {
		result.reasons |= reasonWritten
	}
	var whileCurrent reason
	if hold&ClassRequired != 0 {
		result.reasons |= reasonRecorded
	}
	if hold&ClassPinned != 0 {
		whileCurrent = reasonFetched
	}
	pinReasons, err := c.findPinReasons(version, whileCurrent)
	result.reasons |= pinReasons
	return result, err
}

// findPinReasons returns reasons and any reasonPinnedPath if the version is current, and otherwise none or reasonPinHidden.
func (c *classifier) findPinReasons(version completeness.Version, reasons reason) (reason, error) {
	if reasons == 0 && len(c.pinnedPaths) == 0 {
		return 0, nil
	}
	path, isListed, err := c.policy.options.Fold.GetPath(c.state.id, version.Permanode)
	// The pin of an unlisted file has returned to the path that was pinned.
	reasons |= PinnedFiles{state: c.state, pins: c.settings.pins, paths: c.pinnedPaths}.findReason(path)
	if !isListed && slices.ContainsFunc(c.settings.pins, func(pinned pin) bool {
		return pinned.substitute == version.Permanode || pinned.permanode == version.Permanode
	}) {
		reasons |= reasonPinnedPath
	}
	if reasons == 0 || err != nil {
		return 0, err
	}
	if isListed {
		if isCurrent, err := c.policy.options.Fold.IsCurrent(c.state.id, version.Permanode, version.Root); isCurrent || err != nil {
			return reasons, err
		}
	}
	return c.findHiddenReason(version, reasons&reasonFetched != 0)
}

// findHiddenReason returns reasonPinHidden if version is stored, and canceling a purge would make it current, or with
// acceptsEqual a version of its file with the same tree.
func (c *classifier) findHiddenReason(version completeness.Version, acceptsEqual bool) (reason, error) {
	isHidden := false
	err := c.policy.options.Fold.Read(c.state.id, func(view *fold.View) error {
		if isHidden = view.HasHiddenHead(version.Permanode, version.Claim, version.Root); isHidden || !acceptsEqual || !view.IsVersionPurged(version.Permanode, version.Claim) {
			return nil
		}
		for head := range view.ScanHistory(version.Permanode, claim.KeyContent) {
			isHidden = isHidden || (head.Value != nil && head.Content().Root == version.Root && view.HasHiddenHead(version.Permanode, head.Claim, version.Root))
		}
		return nil
	})
	if !isHidden || err != nil {
		return 0, err
	}
	if _, isStored, err := c.policy.options.Store.ForProject(c.state.id).Stat(version.Root.Ref); !isStored {
		return 0, err
	}
	return reasonPinHidden, nil
}

// isFetched reports whether the device fetches the tree root of a version with this holding without a read. Downloads,
// the state "synced" and verification all follow it.
func (c *classifier) isFetched(root tree.Root, result holding) bool {
	if result.reasons&fetchingReasons != 0 || (c.mode == catalog.ModeKeep && !result.isEvicted && !result.isErased) {
		return true
	}
	if result.reasons&reasonWritten == 0 {
		return false
	}
	// After an index rebuild, only what is left of a version shows that this store had it.
	_, isStored, err := c.policy.options.Store.ForProject(c.state.id).Stat(root.Ref)
	return isStored || err != nil
}
