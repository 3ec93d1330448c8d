package catalog

import "github.com/permanode-mesh/pmesh/internal/model/claim"

// AccessCheck is the type of Catalog.CheckAccess. Components take it as a dependency, so that tests can refuse.
type AccessCheck func(device claim.DeviceID, project claim.ProjectID) error

// CheckAccess returns nil if device may get the claims, names, blobs and confirmations of project. It is the one
// decision for every channel, call service, blob request and forwarded block, and can be called under any lock.
//
// Every member has access to every project, and the transport admits only members.
func (c *Catalog) CheckAccess(claim.DeviceID, claim.ProjectID) error { return nil }
