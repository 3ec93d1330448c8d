package retention

import (
	"path"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// IsPinnedOnArrival reports whether permanode is at a pinned path once received, which is not indexed yet, has been applied.
// A wrong false, as after an error, only delays the fetch until then.
func (p *Policy) IsPinnedOnArrival(received *claim.Claim, permanode blob.Ref) bool {
	pinned, err := p.GetPinnedFiles(received.Project)
	if len(pinned.paths) == 0 || err != nil {
		return false
	}
	locations := map[blob.Ref]claim.Location{}
	for _, operation := range received.Operations {
		if operation.Key != claim.KeyLocation {
			continue
		}
		if location, err := claim.DecodeLocation(operation.Value); err == nil {
			locations[operation.Permanode] = location
		}
	}
	const maxNewDepth = 8
	var relativePath string
	for range maxNewDepth {
		location, isPlaced := locations[permanode]
		if !isPlaced {
			parentPath, isListed, err := p.options.Fold.GetPath(received.Project, permanode)
			return isListed && err == nil && pinned.findReason(path.Join(parentPath, relativePath)) == reasonPinnedPath
		}
		permanode, relativePath = location.Parent, path.Join(location.Name, relativePath)
	}
	return false
}
