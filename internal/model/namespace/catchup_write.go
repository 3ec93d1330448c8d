package namespace

import (
	"bytes"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

// An catch-up write is one that was accepted while its project was catching up. The peer serves it in that
// state, also after a restart. Its author does not identify it, because a wiped device receives its
// own old claims again. Instead its claim carries the result of Syncer.GetWriteToken.
//
// keyEarlyToken is unknown to the fold, which ignores the operation.
const keyEarlyToken claim.Key = "early_token"

// markCatchUpWrite adds the token to a body that has an operation.
func (n *Namespace) markCatchUpWrite(body *claim.Body) {
	token := n.options.Syncer.GetWriteToken(body.Project)
	body.Operations = append(body.Operations, newOperation(body.Operations[len(body.Operations)-1].Permanode, keyEarlyToken, token, nil))
}

// isCatchUpWrite is false if the claim cannot be read, so the request is refused as catching up.
func (n *Namespace) isCatchUpWrite(r *resolver, found *item) bool {
	var heads []fold.Head
	if found.isDirectory() {
		for _, member := range found.members {
			heads = append(heads, r.view.ListHeads(member.Permanode, claim.KeyDirectory)...)
		}
	} else {
		heads = append(heads, found.head)
	}
	return slices.ContainsFunc(heads, func(head fold.Head) bool {
		written, err := n.ReadClaim(head.Claim)
		return err == nil && slices.ContainsFunc(written.Operations, func(operation claim.Operation) bool {
			return operation.Key == keyEarlyToken && bytes.Equal(operation.Value, n.options.Syncer.GetWriteToken(written.Project))
		})
	})
}

// GetStoredSettings returns the attributes of a project that is catching up, as far as the store has them, and the
// result of Syncer.HadDefaultPatterns.
func (n *Namespace) GetStoredSettings(project claim.ProjectID) (attributes map[string]string, hadDefaultPatterns bool, err error) {
	err = n.readSnapshot(project, func(r *resolver) error {
		root, err := r.buildEntry(r.findAncestor(""))
		attributes = root.Attributes
		return err
	})
	return attributes, n.options.Syncer.HadDefaultPatterns(project), err
}
