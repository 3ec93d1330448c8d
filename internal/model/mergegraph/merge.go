package mergegraph

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxStepCount bounds the versions that one call merges, including those of bases.
	maxStepCount = 20_000
	// maxBaseDepth bounds the nesting of bases without a record. Each level holds one result in memory.
	maxBaseDepth = 64
	// maxCachedSize bounds the bytes of the bases that one call caches.
	maxCachedSize = 64 << 20
	// maxPairedCount is the number of listed versions of which ListBases also considers each pair.
	maxPairedCount = 8
)

// The reasons for which ancestry prevents a merge.
var (
	ErrMissingClaim = errors.New("a version supersedes a claim that has not arrived")
	ErrDiscarded    = errors.New("one version descends from a version that the other discarded")
	ErrUnrelated    = errors.New("the versions have no common ancestor")
	errWorkLimit    = fmt.Errorf("the merge needs more than %d steps, %d levels of bases or %d inputs", maxStepCount, maxBaseDepth, claim.MaxMergeInputCount)
)

// Contents reads and merges the bytes of versions.
type Contents interface {
	ReadVersion(version fold.Head) ([]byte, error)
	// MergeTexts is a deterministic three-way merge. first is the side with the greater rank.
	MergeTexts(base, first, second []byte) ([]byte, error)
}

// Result is the outcome of Merge.
type Result struct {
	Data []byte
	// Inputs are the versions that Data combines, primary first.
	Inputs []fold.Head
	// IsNew reports that Data differs from at least one input.
	IsNew bool
	// Err is the reason why the first omitted version was omitted, or nil.
	Err error
}

// side is a version, or the result of merging several.
type side struct {
	// ancestors includes the versions themselves. discarded has what they supersede without descending from it.
	ancestors, discarded fold.ClaimSet
}

type computation struct {
	*Graph
	contents                     Contents
	bases                        map[string][]byte
	unreadable                   fold.ClaimSet
	cachedSize, stepCount, depth int
}

// Merge merges the versions with the given claims in rank order, each against the nearest common ancestor of
// it and the result so far. It omits each version that cannot be merged. A record takes the place of an input
// that cannot be read.
//
// The result has all inputs of a listed record or none, so recording it removes no edit from a listed merge.
func (g *Graph) Merge(claims []blob.Ref, contents Contents) Result {
	c := g.newComputation(contents)
	result := c.mergeVersions(claims)
	if result.Err == nil {
		return result
	}
	versions, err := g.getVersions(claims)
	listed := fold.ApplyMerges(versions, g.listPartialRecords(claims))
	if slices.ContainsFunc(listed, func(version fold.Head) bool {
		return version.IsMerge() && slices.ContainsFunc(version.Inputs, result.lacksInput)
	}) {
		result = c.mergeSides(listed, nil)
		result.Err = cmp.Or(err, result.Err)
	}
	return result
}

// SelectMergingVersions returns the versions of claims that Merge would combine with first, if first had the greatest rank.
func (g *Graph) SelectMergingVersions(first fold.Head, claims []blob.Ref, contents Contents) []fold.Head {
	versions, _ := g.getVersions(claims) // A version that has not arrived merges with nothing.
	result := g.newComputation(contents).mergeSides(append([]fold.Head{first}, versions...), nil)
	if slices.ContainsFunc(fold.ListClaims(first), result.lacksInput) {
		return nil
	}
	return slices.DeleteFunc(versions, func(version fold.Head) bool { return result.lacksInput(version.Claim) })
}

func (g *Graph) newComputation(contents Contents) *computation {
	return &computation{Graph: g, contents: contents, bases: map[string][]byte{}, unreadable: fold.ClaimSet{}}
}

func (r Result) lacksInput(claimRef blob.Ref) bool {
	return !slices.ContainsFunc(r.Inputs, func(input fold.Head) bool { return input.Claim == claimRef })
}

// getVersions returns those of claims that have arrived, in rank order, and ErrMissingClaim if that is not all.
func (g *Graph) getVersions(claims []blob.Ref) (versions []fold.Head, err error) {
	for _, claimRef := range claims {
		if operation := g.operations[claimRef]; operation != nil {
			versions = append(versions, operation.Head)
		} else {
			err = ErrMissingClaim
		}
	}
	return sortByRank(versions), err
}

// listPartialRecords returns the records whose inputs are a proper subset of claims.
func (g *Graph) listPartialRecords(claims []blob.Ref) (records []fold.Head) {
	for _, record := range g.records {
		if len(record.Inputs) < len(claims) && !slices.ContainsFunc(record.Inputs, func(input blob.Ref) bool { return !slices.Contains(claims, input) }) {
			records = append(records, record)
		}
	}
	return records
}

func (c *computation) mergeVersions(claims []blob.Ref) Result {
	versions, err := c.getVersions(claims)
	result := c.mergeSides(versions, c.listPartialRecords(claims))
	result.Err = cmp.Or(err, result.Err)
	return result
}

// mergeSides merges versions, and then, for each that is unreadable, the first of records that contains it and merges.
func (c *computation) mergeSides(versions, records []fold.Head) (result Result) {
	merged, errs := side{ancestors: fold.ClaimSet{}, discarded: fold.ClaimSet{}}, make([]error, len(versions))
	for index, version := range versions {
		errs[index] = c.addVersion(&result, merged, version)
	}
	for _, record := range records {
		if slices.ContainsFunc(record.Inputs, func(input blob.Ref) bool { return c.unreadable.Contains(input) && result.lacksInput(input) }) {
			_ = c.addVersion(&result, merged, record) // After a failure, the input keeps its own error.
		}
	}
	for index, version := range versions {
		if result.Err == nil && errs[index] != nil && result.lacksInput(version.Claim) {
			result.Err = errs[index]
		}
	}
	sortByRank(result.Inputs)
	return result
}

// addVersion merges a version or a record. It changes result and merged, which describes it, only if it returns nil.
func (c *computation) addVersion(result *Result, merged side, version fold.Head) error {
	inputs, err := c.getVersions(fold.ListClaims(version))
	if err != nil {
		return err
	}
	inputs = slices.DeleteFunc(inputs, func(input fold.Head) bool { return !result.lacksInput(input.Claim) })
	if c.stepCount++; c.stepCount > maxStepCount || c.depth > maxBaseDepth || len(result.Inputs)+len(inputs) > claim.MaxMergeInputCount {
		return errWorkLimit
	}
	next, err := c.computeSide(fold.ListClaims(version))
	if err != nil {
		return err
	}
	crossesBarrier := len(result.Inputs) > 0 && slices.ContainsFunc(c.barriers, func(barrier blob.Ref) bool {
		return merged.ancestors.Contains(barrier) != next.ancestors.Contains(barrier)
	})
	if crossesBarrier || len(intersectSets(merged.discarded, next.ancestors))+len(intersectSets(next.discarded, merged.ancestors)) > 0 {
		return ErrDiscarded
	}
	var base []byte
	if len(result.Inputs) > 0 {
		if base, err = c.getBase(c.findNearest(intersectSets(merged.ancestors, next.ancestors))); err != nil {
			return err
		}
	}
	data, err := c.contents.ReadVersion(version)
	if err != nil {
		c.unreadable[version.Claim] = struct{}{}
	}
	isDifferent := len(result.Inputs) > 0 && !bytes.Equal(result.Data, data)
	if err == nil && isDifferent {
		data, err = c.contents.MergeTexts(base, result.Data, data)
	}
	if err != nil {
		return err
	}
	result.Data, result.Inputs, result.IsNew = data, append(result.Inputs, inputs...), result.IsNew || isDifferent || version.IsMerge()
	maps.Copy(merged.ancestors, next.ancestors)
	maps.Copy(merged.discarded, next.discarded)
	return nil
}

func (g *Graph) computeSide(claims []blob.Ref) (side, error) {
	named, isComplete := g.computeClosure(listNamedClaims, claims...)
	if !isComplete {
		return side{}, ErrMissingClaim
	}
	ancestors, _ := g.computeClosure((*fold.Operation).ListParents, claims...)
	// A revert does not discard the versions that it repeats in its other claims.
	var repeated []blob.Ref
	for ancestor := range ancestors {
		if operation := g.operations[ancestor]; len(operation.Repeats) > 0 && len(g.repeated[getCommandID(operation)]) > len(operation.Repeats) {
			repeated = append(repeated, g.repeated[getCommandID(operation)]...)
		}
	}
	kept, _ := g.computeClosure((*fold.Operation).ListParents, repeated...)
	maps.DeleteFunc(named, func(other blob.Ref, _ struct{}) bool { return ancestors.Contains(other) || kept.Contains(other) })
	return side{ancestors: ancestors, discarded: named}, nil
}

// getBase is computeBase with a cache.
func (c *computation) getBase(nearest []blob.Ref) ([]byte, error) {
	var key []byte
	for _, claimRef := range nearest {
		key = append(key, claimRef[:]...)
	}
	if base, isCached := c.bases[string(key)]; isCached {
		return base, nil
	}
	base, err := c.computeBase(nearest)
	if err != nil {
		return nil, err
	}
	if c.cachedSize += len(base); c.cachedSize > maxCachedSize {
		c.bases, c.cachedSize = map[string][]byte{}, len(base)
	}
	c.bases[string(key)] = base
	return base, nil
}

// computeBase returns the merge of all the sorted claims in nearest. A record of exactly those has that
// merge already, which ends the recursion for members who edit concurrently again and again.
func (c *computation) computeBase(nearest []blob.Ref) ([]byte, error) {
	if len(nearest) == 0 {
		return nil, ErrUnrelated
	}
	if index := slices.IndexFunc(c.records, func(record fold.Head) bool { return slices.Equal(record.Inputs, nearest) }); index >= 0 {
		if base, err := c.contents.ReadVersion(c.records[index]); err == nil {
			return base, nil
		}
	}
	c.depth++
	result := c.mergeVersions(nearest)
	c.depth--
	return result.Data, result.Err
}

// IsExecutable returns the executable bit of the merge of inputs: theirs if they agree, or else the one that differs from their base.
func (g *Graph) IsExecutable(inputs []fold.Head) bool {
	isExecutable := inputs[0].Content().IsExecutable
	index := slices.IndexFunc(inputs, func(input fold.Head) bool { return input.Content().IsExecutable != isExecutable })
	if index < 0 {
		return isExecutable
	}
	first, _ := g.computeClosure((*fold.Operation).ListParents, inputs[0].Claim)
	second, _ := g.computeClosure((*fold.Operation).ListParents, inputs[index].Claim)
	var bases []fold.Head
	for _, claimRef := range g.findNearest(intersectSets(first, second)) {
		bases = append(bases, g.operations[claimRef].Head)
	}
	if len(bases) == 0 {
		return isExecutable
	}
	return !g.IsExecutable(sortByRank(bases))
}

// readRecorder is a Contents in which all versions are equal. It collects the claims that are read.
type readRecorder fold.ClaimSet

func (r readRecorder) ReadVersion(version fold.Head) ([]byte, error) {
	r[version.Claim] = struct{}{}
	return nil, nil
}

func (readRecorder) MergeTexts(_, first, _ []byte) ([]byte, error) { return first, nil }

// ListBases returns the claims of the versions and records whose bytes a merge of a file's listed versions
// reads, including the heads. It also covers recomputing each listed merge, and merges that omit some versions.
func (g *Graph) ListBases(versions []fold.Head) []blob.Ref {
	reads := readRecorder{}
	g.Merge(fold.ListClaims(versions...), reads)
	for index, version := range versions {
		g.Merge(fold.ListClaims(version), reads)
		for other := 0; other < index && index < maxPairedCount; other++ {
			g.Merge(fold.ListClaims(versions[other], version), reads)
		}
	}
	return slices.SortedFunc(maps.Keys(reads), blob.Ref.Compare)
}
