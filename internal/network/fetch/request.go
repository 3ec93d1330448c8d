package fetch

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
)

// Class says why a tree is submitted. Reads do not have one, because they wait in FetchTree or FetchRange.
type Class uint8

const (
	// ClassVersion ranks a tree as in a kept project: a current version by its missing bytes, and an old one last.
	ClassVersion Class = iota
	// ClassHostCopy is for the pool. It ranks after current versions, and spares the author's uplink while other
	// devices receive the tree from it.
	ClassHostCopy
)

// Request is the argument of Submit.
type Request struct {
	Project claim.ProjectID
	Version completeness.Version
	Class   Class
	// Holders lists devices that probably have the tree, best first. It may be empty.
	Holders []claim.DeviceID
}
