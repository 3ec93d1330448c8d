package unit

import (
	"context"
	"io"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// storedFile is a sqlitefile.File in the store.
type storedFile struct{ *content.Reader }

func (f storedFile) GetState() (sqlitefile.State, error) {
	return sqlitefile.State{Size: f.Size()}, nil
}

// storedDirectory is a read-only sqlitefile.Directory whose database has the empty name. It gives the
// sidecar file both suffixes, because only the one that fits its header has an effect.
type storedDirectory struct {
	sqlitefile.Directory
	store             bundleview.TreeOpener
	database, sidecar tree.Root
}

func (d storedDirectory) OpenFile(name string) (sqlitefile.File, error) {
	if name == "" {
		return storedFile{d.store.OpenPartialTree(d.database)}, nil
	}
	return storedFile{d.store.OpenPartialTree(d.sidecar)}, nil
}

type imageReader struct{ *sqlitefile.Image }

func (r imageReader) WriteTo(output io.Writer) (int64, error) { return io.Copy(output, r.Image) }

// stageImage stages the image of the database value and at.Sidecar, with the later of their mtimes.
func (h *Handler) stageImage(ctx context.Context, at leaf.Location, temporaryName string, value claim.Content) (localfs.StatSignature, error) {
	image, err := sqlitefile.OpenImage(storedDirectory{store: h.trees, database: value.Root, sidecar: at.Sidecar.Root}, "")
	if err != nil {
		return localfs.StatSignature{}, err
	}
	value.Root.Size, value.ModTime = image.Size(), max(value.ModTime, at.Sidecar.ModTime)
	return h.files.Stage(ctx, at, temporaryName, value, func(tree.Root) (leaf.Reader, error) { return imageReader{image}, nil })
}
