package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The *support* of a new subscription is the claims that its forwarded answers have rested on. It has to have them all
// before it answers by itself. The file has the project's write token as bytes, and then the refs.
const (
	supportFilePrefix = "support-"
	// maxSupportCount bounds the support of a project, beyond which it forwards nothing more.
	maxSupportCount = 1 << 16
)

// IsNewSubscription reports whether a project is catching up, and has not answered from its own claims since it was subscribed to.
func (t *Tracker) IsNewSubscription(id claim.ProjectID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	project, current := t.state.Projects[id], t.state.Incarnation
	return project.Subscribed == current && project.Reconciled != current && len(project.Requirements) == 0
}

// ListRecordedClaims returns the recorded and the missing claims of a project.
func (t *Tracker) ListRecordedClaims(id claim.ProjectID) (refs []blob.Ref) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.record[id] {
		refs = append(refs, entry.rank.Ref)
	}
	for _, rank := range t.state.Projects[id].Missing {
		refs = append(refs, rank.Ref)
	}
	return refs
}

func (t *Tracker) getSupportPath(id claim.ProjectID) string {
	return filepath.Join(t.directory, supportFilePrefix+id.String())
}

// ReadSupport returns the support of a project in the order of its addition. A loss of claims or a drop empties it.
func (t *Tracker) ReadSupport(id claim.ProjectID) (refs []blob.Ref, err error) {
	data, err := os.ReadFile(t.getSupportPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(data)
	if !bytes.Equal(decoder.ReadBytes(), t.GetWriteToken(id)) {
		return nil, nil
	}
	for decoder.Len() >= blob.RefSize {
		refs = append(refs, decoder.ReadRef())
	}
	return refs, nil
}

// AddSupport durably extends the support of a project, and returns the refs that it lacked. Calls for one project
// must not overlap each other or MarkReconciled.
func (t *Tracker) AddSupport(id claim.ProjectID, refs []blob.Ref) (added []blob.Ref, err error) {
	support, err := t.ReadSupport(id)
	isListed := make(map[blob.Ref]bool, len(support))
	for _, ref := range support {
		isListed[ref] = true
	}
	added = slices.DeleteFunc(slices.Clone(refs), func(ref blob.Ref) bool { return isListed[ref] })
	if err != nil || len(added) == 0 {
		return nil, err
	}
	if support = append(support, added...); len(support) > maxSupportCount {
		return nil, fmt.Errorf("the forwarded answers would rest on %d claims; the limit is %d", len(support), maxSupportCount)
	}
	data := codec.AppendBytes(nil, t.GetWriteToken(id))
	for _, ref := range support {
		data = append(data, ref[:]...)
	}
	return added, atomicfile.Write(t.getSupportPath(id), data)
}

// saveWithoutSupport saves a state in which the projects ids need no support, and then removes that.
func (t *Tracker) saveWithoutSupport(ids ...claim.ProjectID) error {
	if err := t.saveState(); err != nil {
		return err
	}
	for _, id := range ids {
		if err := os.Remove(t.getSupportPath(id)); !errors.Is(err, fs.ErrNotExist) {
			t.logFailure(err)
		}
	}
	return nil
}
