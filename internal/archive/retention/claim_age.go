package retention

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// The results of GetClaimAge that are no measurement.
const (
	// AgeAbsent is the age of a claim that this device lacks.
	AgeAbsent time.Duration = -1
	// AgeUnrecorded is the age of a claim that was indexed in a storage format without arrival times.
	AgeUnrecorded time.Duration = math.MaxInt64
)

func encodeArrivalKey(project claim.ProjectID, claimRef blob.Ref) []byte {
	return append(encodePrefix(tableArrivalTimes, project), claimRef[:]...)
}

// IndexClaim implements completeness.Policy.
func (p *Policy) IndexClaim(update completeness.Update, source *claim.Claim) error {
	update.OnCommit(func() { p.changeCount.Add(1) })
	if err := p.options.PoolQueue.AddClaim(update, source); err != nil {
		return err
	}
	key := encodeArrivalKey(source.Project, source.Ref)
	if p.options.Store.MayIndexClaimAgain() { // The lookup takes a fifth of a small claim's commit.
		if _, isKnown, err := indexrow.Read(p.index, key); isKnown || err != nil {
			return err
		}
	}
	return update.Batch().Set(key, binary.AppendVarint(nil, p.options.Now().UnixNano()), nil)
}

// GetClaimAge returns for how long this device has had a claim, by its own clock. The loss of the index resets it to 0.
func (p *Policy) GetClaimAge(project claim.ProjectID, claimRef blob.Ref) (time.Duration, error) {
	if _, isStored, err := p.options.Store.ForProject(project).Stat(claimRef); !isStored {
		return AgeAbsent, err
	}
	value, isKnown, err := indexrow.Read(p.index, encodeArrivalKey(project, claimRef))
	if !isKnown {
		return AgeUnrecorded, err
	}
	arrivalTime, _ := binary.Varint(value)
	return max(0, p.options.Now().Sub(time.Unix(0, arrivalTime))), nil
}
