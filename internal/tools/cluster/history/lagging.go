package history

import (
	"cmp"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
)

// FindClaimLag takes the latest observation of each running subscriber of one project, and returns
// those that provably lack claims. The result is empty exactly if all claim sets are equal.
func FindClaimLag(latest []*Observation) []*Observation {
	if len(latest) == 0 {
		return nil
	}
	largest := slices.MaxFunc(latest, func(a, b *Observation) int { return cmp.Compare(a.ClaimCount, b.ClaimCount) })
	var lagging []*Observation
	for _, observation := range latest {
		if observation.ClaimFingerprint == largest.ClaimFingerprint {
			continue
		}
		if observation.ClaimCount == largest.ClaimCount {
			return latest
		}
		lagging = append(lagging, observation)
	}
	return lagging
}

// FindContentLag is like FindClaimLag for the peers that are catching up and the keepers that lack
// content. With mayLackData, a state that all of them share is final, because no running peer has more.
func FindContentLag(latest []*Observation, mayLackData bool) []*Observation {
	var catchingUp, incomplete []*Observation
	fingerprints := map[string]bool{}
	keeperCount := 0
	for _, observation := range latest {
		if observation.State == apitype.StateCatchingUp {
			catchingUp = append(catchingUp, observation)
		}
		if observation.Mode == apitype.ModeKeep {
			keeperCount++
			fingerprints[observation.ContentFingerprint] = true
			if observation.IncompleteCount > 0 {
				incomplete = append(incomplete, observation)
			}
		}
	}
	if mayLackData && len(catchingUp) == len(latest) {
		catchingUp = nil
	}
	if mayLackData && len(incomplete) == keeperCount && len(fingerprints) == 1 {
		incomplete = nil
	}
	return slices.Concat(catchingUp, incomplete)
}
