package peer

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// loadRevocations applies the copies of the revocations and access settings that are kept outside the store, so that a peer whose store is
// wiped, old or damaged still refuses those devices. The file has the encoding of the credentials.
func (p *Peer) loadRevocations() error {
	p.savedRevocations = map[blob.Ref][]byte{}
	data, err := os.ReadFile(filepath.Join(p.directory, revocationsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	saved, err := catalog.DecodeCredentials(data)
	if err != nil || saved.Mesh != p.catalog.Mesh() {
		return err
	}
	claims, err := saved.VerifyClaims()
	if err != nil {
		return err
	}
	p.catalog.Apply(claims)
	for _, signed := range claims {
		p.savedRevocations[signed.Ref] = signed.Data
	}
	return nil
}

// saveRevocations adds the stored revocations that the file lacks. Its calls must be serial.
func (p *Peer) saveRevocations() error {
	updated := maps.Clone(p.savedRevocations)
	for _, ref := range p.catalog.ListRevocationClaims() {
		if updated[ref] != nil {
			continue
		}
		if stored, err := p.replica.ReadClaim(ref); err == nil {
			updated[ref] = stored.Data
		} else if !errors.Is(err, errcode.NotFound) { // A claim of a proof, or on a full disk, is applied before it is stored.
			return err
		}
	}
	if len(updated) == len(p.savedRevocations) {
		return nil
	}
	file := catalog.Credentials{Mesh: p.catalog.Mesh(), Claims: slices.Collect(maps.Values(updated))}
	if err := atomicfile.Write(filepath.Join(p.directory, revocationsFileName), file.Encode()); err != nil {
		return err
	}
	p.savedRevocations = updated
	return nil
}

// startSavingRevocations keeps the file up to date until the peer has closed.
func (p *Peer) startSavingRevocations() {
	p.runOnCatalogChange(func(context.Context) { p.logFailure("save the revocations", p.saveRevocations()) })
	p.addCloser(func() { _ = p.saveRevocations() }) // A peer must stop on a full disk.
}
