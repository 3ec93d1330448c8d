package launcher

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/permanode-mesh/pmesh/client"
)

// nodeHeader starts a tree node, and is followed by its depth. No chunk of a generated content starts with it.
const nodeHeader = "PMT\x01"

// ProbeTree reads each blob of the tree ref from the store of peer, and returns the first error. Unlike a read of a
// file, it needs no claim and makes the peer fetch nothing. For a bundle it covers only the manifest.
func ProbeTree(ctx context.Context, peer *client.Client, ref string) error {
	data, err := peer.GetBlob(ctx, ref)
	if err != nil || len(data) <= len(nodeHeader) || !bytes.HasPrefix(data, []byte(nodeHeader)) {
		return err
	}
	for children := bytes.NewBuffer(data[len(nodeHeader)+1:]); children.Len() > 0; {
		child := hex.EncodeToString(children.Next(sha256.Size))
		if _, err := binary.ReadUvarint(children); err != nil {
			return fmt.Errorf("decode the size of child %s in node %s: %w", child, ref, err)
		}
		if err := ProbeTree(ctx, peer, child); err != nil {
			return err
		}
	}
	return nil
}
