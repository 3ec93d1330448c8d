package retention

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// ClassifyVersions implements copies.Holdings. It reads the intents first, because an eviction is recorded before its intent ends.
func (p *Policy) ClassifyVersions(source *claim.Claim, versions []copies.Version) ([]copies.Status, error) {
	roots := make([]tree.Root, len(versions))
	for index, version := range versions {
		roots[index] = version.Root
	}
	hasIntent, err := p.intents.findCovered(source.Project, roots)
	if err != nil {
		return nil, err
	}
	c, err := p.newClaimClassifier(source)
	if err != nil {
		return nil, err
	}
	statuses := make([]copies.Status, len(versions))
	for index, version := range versions {
		if statuses[index], err = c.computeStatus(version, hasIntent[index]); err != nil {
			return nil, err
		}
	}
	return statuses, nil
}

// claimClassifier classifies the versions of one claim for a query.
type claimClassifier struct {
	*classifier
	source *claim.Claim
	// references has each reference under the key of its file and tree, and under that of its tree alone.
	references map[claim.Reference][]claim.Reference
	holdings   map[claim.Reference]holding
	// replaced caches the results of listReplacedVersions by claim.
	replaced map[blob.Ref]map[tree.Root][]completeness.Version
}

func (p *Policy) newClaimClassifier(source *claim.Claim) (_ *claimClassifier, err error) {
	c := &claimClassifier{
		source: source, references: map[claim.Reference][]claim.Reference{}, holdings: map[claim.Reference]holding{},
		replaced: map[blob.Ref]map[tree.Root][]completeness.Version{},
	}
	for _, reference := range source.ListReferences() {
		for _, key := range []claim.Reference{{Root: reference.Root}, {Permanode: reference.Permanode, Root: reference.Root}} {
			c.references[key] = append(c.references[key], reference)
		}
	}
	c.classifier, err = p.newClassifier(source.Project)
	return c, err
}

func (c *claimClassifier) computeStatus(version copies.Version, hasIntent bool) (_ copies.Status, err error) {
	key := claim.Reference{Permanode: version.Permanode, Root: version.Root}
	if c.references[key] == nil {
		key.Permanode = blob.Ref{}
	}
	result, isClassified := c.holdings[key]
	switch {
	case version.Root.IsEmpty() && c.mode == catalog.ModeKeep:
		result = holding{reasons: reasonKept}
	case c.references[key] == nil && !version.Root.IsEmpty():
		return copies.StatusNotHeld, nil
	case !isClassified:
		if result, err = c.findWeakestHolding(c.references[key]); err != nil {
			return 0, err
		}
		c.holdings[key] = result
	}
	return c.policy.applyPoolStatus(c.state.id, version.Root, selectStatus(result, hasIntent), hasIntent)
}

// findWeakestHolding returns the holding of the least class among those references that are not erased. The hold of
// one file cannot stand for that of another, because an erasure ends it without a confirmation.
func (c *claimClassifier) findWeakestHolding(references []claim.Reference) (weakest holding, err error) {
	weakest.isErased = true
	for _, reference := range references {
		version := completeness.NewVersion(c.source, reference)
		result, err := c.classifyVersion(version, reference.IsMove)
		if result == (holding{}) && err == nil {
			result.reasons, err = c.findOriginReason(version)
		}
		if err != nil {
			return holding{}, err
		}
		if weakest.isErased || (!result.isErased && result.getClass() < weakest.getClass()) {
			weakest = result
		}
	}
	return weakest, nil
}

// maxOriginCount bounds the versions that findOriginReason examines.
const maxOriginCount = 64

// findOriginReason returns reasonOriginHeld if the device requires or has fetched an unpurged version from which version has its tree:
// an earlier one of its file, or one of a file that was moved onto it.
func (c *claimClassifier) findOriginReason(version completeness.Version) (found reason, err error) {
	if _, isStored, err := c.policy.options.Store.ForProject(c.state.id).Stat(version.Root.Ref); !isStored {
		return 0, err
	}
	err = c.policy.options.Fold.Read(c.state.id, func(view *fold.View) error {
		origins := []completeness.Version{version}
		for head := range view.ScanHistory(version.Permanode, claim.KeyContent) {
			if head.Value != nil && head.Claim != version.Claim && head.Content().Root == version.Root {
				origins = append(origins, newHeadVersion(version.Permanode, &head))
			}
		}
		for index := 0; index < min(len(origins), maxOriginCount); index++ {
			origin := origins[index]
			result, classifyErr := c.classifyVersion(origin, false)
			if index > 0 && result.reasons&(requiredReasons|reasonFetched) != 0 && !view.IsVersionPurged(origin.Permanode, origin.Claim) {
				found = reasonOriginHeld
				return classifyErr
			}
			replaced, err := c.listReplacedVersions(view, origin.Claim)
			if err := errors.Join(err, classifyErr); err != nil {
				return err
			}
			origins = append(origins, replaced[version.Root]...)
		}
		return nil
	})
	return found, err
}

// listReplacedVersions returns the versions that the claim claimRef replaces or deletes, by their trees.
func (c *claimClassifier) listReplacedVersions(view *fold.View, claimRef blob.Ref) (map[tree.Root][]completeness.Version, error) {
	if replaced := c.replaced[claimRef]; replaced != nil {
		return replaced, nil
	}
	source, err := c.policy.readClaim(claimRef)
	if errors.Is(err, errcode.NotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	replaced := map[tree.Root][]completeness.Version{}
	for _, operation := range source.Operations {
		for index := 0; operation.Key == claim.KeyContent && index < len(operation.Supersedes); index++ {
			if head, _ := view.GetOperation(operation.Permanode, claim.KeyContent, operation.Supersedes[index]); head.Value != nil {
				version := newHeadVersion(operation.Permanode, &head)
				replaced[version.Root] = append(replaced[version.Root], version)
			}
		}
	}
	c.replaced[claimRef] = replaced
	return replaced, nil
}

func selectStatus(result holding, hasIntent bool) copies.Status {
	switch class := result.getClass(); {
	case class == ClassCached && result.isEvicted:
		return copies.StatusEvicted
	case class == ClassCached:
		return copies.StatusNotHeld
	case hasIntent:
		return copies.StatusEvicting
	case class == ClassPinned:
		return copies.StatusPinned
	}
	return copies.StatusRequired
}
