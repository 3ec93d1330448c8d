package bundle

import (
	"context"
	"io"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Writer is the part of content.Writer that WriteBundle uses.
type Writer interface {
	WriteChunks(ctx context.Context, chunks [][]byte) (tree.Root, error)
	ComposeTree(ctx context.Context, parts []tree.Root) (tree.Root, error)
	Flush(ctx context.Context) error
}

// WriteBundle stores the version that has the members of manifest, and returns its content value, whose
// mtime is that of the newest member. The members' trees are stored, or written with writer; their chunks
// are not read. The error is errcode.Incomplete if one is incomplete. The version is durable on return.
func WriteBundle(ctx context.Context, writer Writer, manifest Manifest) (value claim.Content, err error) {
	if value.Bundle.Manifest, err = writer.WriteChunks(ctx, manifest.encodeChunks()); err != nil {
		return claim.Content{}, err
	}
	if err := checkManifestSize(value.Bundle.Manifest); err != nil {
		return claim.Content{}, err
	}
	roots := append(make([]tree.Root, 0, 1+len(manifest)), value.Bundle.Manifest)
	for _, member := range manifest {
		if !member.IsDirectory {
			roots = append(roots, member.Content.Root)
			value.Bundle.Size += member.Content.Root.Size
			value.ModTime = max(value.ModTime, member.Content.ModTime)
		}
	}
	if value.Root, err = writer.ComposeTree(ctx, roots); err != nil {
		return claim.Content{}, err
	}
	return value, writer.Flush(ctx)
}

func checkManifestSize(root tree.Root) error {
	if root.Size > MaxManifestSize {
		return errcode.TooLarge.Errorf("the manifest of a bundle has %d bytes, over the limit of %d", root.Size, MaxManifestSize)
	}
	return nil
}

// ReadManifest returns the members of a bundle. openTree reads a stored tree, or fails with errcode.Incomplete.
func ReadManifest[Reader io.ReadCloser](openTree func(tree.Root) Reader, info claim.BundleInfo) (Manifest, error) {
	if err := checkManifestSize(info.Manifest); err != nil {
		return nil, err
	}
	reader := openTree(info.Manifest)
	defer reader.Close()
	data, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	return decodeManifest(data)
}
