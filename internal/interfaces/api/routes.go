package api

import (
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// route maps requests to a handler. A pattern that ends with a slash also matches every path below it, and the
// rest of the path is the call's operand. The first match wins. A GET route also serves HEAD.
// A request with a query parameter, body or precondition that its handler does not declare is refused.
type route struct {
	method  string
	pattern string
	handle  handler
}

func (s *Server) listRoutes() []route {
	return []route{
		{http.MethodGet, "/v1/files/", respond(s.getFile).withQuery("wait", "previous", "version", "media_type", "sidecars")},
		{http.MethodPut, "/v1/files/", respondJSON(s.putFile).withQuery("base", "mtime", "executable", "symlink").withBody().withPreconditions()},
		{http.MethodDelete, "/v1/files/", respondJSON(s.deleteEntry).withQuery("base", "recursive", "fingerprint", "permanode", "sidecars").withPreconditions()},
		{http.MethodGet, "/v1/content/", respond(s.getContent).withQuery("claim", "ref", "depth", "size", "offset", "length", "idle_timeout", "stream")},
		{http.MethodGet, "/v1/entries/", respondJSON(s.getEntry).withQuery("limit", "cursor", "prefix", "deleted", "wait")},
		{http.MethodGet, "/v1/listing/", respondJSON(s.getListing).withQuery("sort", "descending", "limit", "offset", "around", "deleted")},
		{http.MethodGet, "/v1/thumbnails/", respondJSON(s.getThumbnail)},
		{http.MethodGet, "/v1/subtrees/", respondJSON(s.getSubtree)},
		{http.MethodPatch, "/v1/entries/", exchangeJSON(s.updateMetadata).withPreconditions()},
		{http.MethodPut, "/v1/directories/", respondJSON(s.createDirectory).withPreconditions()},
		{http.MethodPost, "/v1/move", exchangeJSON(s.moveEntry)},
		{http.MethodGet, "/v1/trees/", respond(s.getTree).withQuery("wait", "previous", "version", "partial").withRepeatable("include")},
		{http.MethodPut, "/v1/trees/", respondJSON(s.putTree).withQuery("exclusive", "versions", "bundle", "partial", "evict", "copies").withBody()},
		{http.MethodGet, "/v1/find/", streamJSON("entries", s.findEntries).
			withQuery("name", "text", "type", "min_size", "max_size", "after", "before", "author", "limit", "sort", "descending").withRepeatable("tag", "attribute")},

		{http.MethodPost, "/v1/uploads", respondJSON(s.declareUpload).withBody()},
		{http.MethodPut, "/v1/uploads/", respondJSON(s.saveUpload).withQuery("replaces").withBody()},
		{http.MethodGet, "/v1/uploads/", respondJSON(s.getVerdict).withQuery("verify")},
		{http.MethodDelete, "/v1/uploads/", respondJSON(s.forgetUpload)},
		{http.MethodGet, "/v1/verdicts/", respondJSON(s.listVerdicts)},

		{http.MethodGet, "/v1/history/", respondJSON(s.listHistory)},
		{http.MethodGet, "/v1/log/", respondJSON(s.getLog).withQuery("since", "until", "member", "limit", "cursor")},
		{http.MethodGet, "/v1/diff/", respondJSON(s.getDiff).withQuery("version", "new_version", "limit", "wait")},
		{http.MethodPost, "/v1/restore", exchangeJSON(s.restoreEntry)},
		{http.MethodPost, "/v1/revert", exchangeJSON(s.revertDevice)},
		{http.MethodGet, "/v1/conflicts/", streamJSON("conflicts", s.listConflicts)},
		{http.MethodPost, "/v1/resolve", exchangeJSON(s.resolveConflict)},

		{http.MethodGet, "/v1/locks/", streamJSON("locks", s.listLocks)},
		{http.MethodPut, "/v1/locks/", respondJSON(s.lockFile)},
		{http.MethodDelete, "/v1/locks/", respondJSON(s.unlockFile).withQuery("force")},

		{http.MethodGet, "/v1/projects", respondJSON(s.listProjects)},
		{http.MethodPost, "/v1/projects", exchangeJSON(s.createProjects)},
		{http.MethodGet, "/v1/projects/", respondJSON(s.getProject)},
		{http.MethodGet, "/v1/access/", respondJSON(s.getAccess)},
		{http.MethodPost, "/v1/access/", exchangeJSON(s.changeAccess)},
		{http.MethodPost, "/v1/subscriptions", exchangeJSON(s.subscribeProjects)},
		{http.MethodPost, "/v1/accept/", respondJSON(s.acceptProject)},
		{http.MethodPost, "/v1/invites", exchangeJSON(s.createInvite)},
		{http.MethodGet, "/v1/invites", respondJSON(s.listInvites)},
		{http.MethodDelete, "/v1/invites/", respondJSON(s.cancelInvite)},
		{http.MethodGet, "/v1/devices", respondJSON(s.listDevices)},
		{http.MethodGet, "/v1/devices/", respondJSON(s.getDeviceProgress)},
		{http.MethodPost, "/v1/revoke", exchangeJSON(s.revokeDevice)},
		{http.MethodPost, "/v1/recover", exchangeJSON(s.recoverMesh)},

		{http.MethodGet, "/v1/disks", respondJSON(s.listDisks)},
		{http.MethodPost, "/v1/disks", exchangeJSON(s.addDisk)},
		{http.MethodPost, "/v1/disks/remove", exchangeJSON(s.removeDisk)},
		{http.MethodGet, "/v1/pool", respondJSON(s.getPoolStatus)},
		{http.MethodPost, "/v1/pool/join", exchangeJSON(s.joinPool)},
		{http.MethodPost, "/v1/pool/leave", exchangeJSON(s.leavePool)},
		{http.MethodPatch, "/v1/projects/", exchangeJSON(s.updateProject)},
		{http.MethodGet, "/v1/health", respondJSON(s.getHealth).withRepeatable("project", "without")},
		{http.MethodPost, "/v1/members/remove", exchangeJSON(s.removeMember)},

		{http.MethodGet, "/v1/copies", respondJSON(s.summarizeCopies)},
		{http.MethodPost, "/v1/copies", exchangeJSON(s.countVersionCopies)},
		{http.MethodGet, "/v1/copies/", respondJSON(s.countCopies).withQuery("minimum", "verify")},
		{http.MethodPost, "/v1/evict", exchangeJSON(s.evictPath)},
		{http.MethodPost, "/v1/release", exchangeJSON(s.releaseVersions)},
		{http.MethodPost, "/v1/check", respondJSON(s.checkContents).withBody()},
		{http.MethodPost, "/v1/fetch", exchangeJSON(s.fetchPath).withQuery("background")},
		{http.MethodPost, "/v1/pin", exchangeJSON(s.pinPath)},
		{http.MethodPost, "/v1/unpin", exchangeJSON(s.unpinPath)},
		{http.MethodGet, "/v1/pins", respondJSON(s.listPins)},
		{http.MethodPost, "/v1/drop/", respondJSON(s.dropProject).withQuery("discard")},
		{http.MethodPost, "/v1/reclaim", respondJSON(s.reclaimSpace).withQuery("cache")},
		{http.MethodPost, "/v1/purge", exchangeJSON(s.purgePath)},
		{http.MethodPost, "/v1/prune", exchangeJSON(s.prunePath)},
		{http.MethodGet, "/v1/purges", respondJSON(s.listPurges)},
		{http.MethodPost, "/v1/purges/cancel", exchangeJSON(s.cancelPurge)},
		{http.MethodGet, "/v1/du/", respondJSON(s.getDiskUsage)},
		{http.MethodPost, "/v1/verify", exchangeJSON(s.verifyStore)},
		{http.MethodPost, "/v1/compare", exchangeJSON(s.compareContent)},

		{http.MethodGet, peerProofRoute, respondJSON(s.getPeerProof).withQuery("challenge")},
		{http.MethodPost, ticketRoute, respondJSON(s.createTicket)},
		{http.MethodPost, sessionRoute, respondJSON(s.createSession)},
		{http.MethodPost, "/v1/web/links", exchangeJSON(s.signLink)},

		{http.MethodGet, "/v1/usage", respondJSON(s.getUsage)},
		{http.MethodPost, "/v1/drive", respond(s.attachDrive)},
		{http.MethodGet, "/v1/mount", respondJSON(s.getMount)},
		{http.MethodPut, "/v1/mount", exchangeJSON(s.setMount)},
		{http.MethodGet, "/v1/local", respondJSON(listLocalDirectory).withQuery("path")},
		{http.MethodGet, "/v1/folders", respondJSON(s.listFolders)},
		{http.MethodPost, "/v1/folders", exchangeJSON(s.addFolder)},
		{http.MethodPost, "/v1/folders/remove", exchangeJSON(s.removeFolder)},
		{http.MethodPost, "/v1/folders/confirm", exchangeJSON(s.confirmFolder)},
		{http.MethodPost, "/v1/folders/rescan", exchangeJSON(s.rescanFolder)},

		{http.MethodGet, "/v1/status", respondJSON(s.getStatus)},
		{http.MethodGet, "/v1/peers", respondJSON(s.listPeers)},
		{http.MethodGet, "/v1/network", respondJSON(s.getNetworkSettings)},
		{http.MethodPatch, "/v1/network", exchangeJSON(s.updateNetworkSettings)},
		{http.MethodPost, "/v1/connect", exchangeJSON(s.connectEndpoint)},
		{http.MethodGet, "/v1/pending", respondJSON(s.listPending)},
		{http.MethodPost, "/v1/wait", exchangeJSON(s.waitUntilSynced)},
		{http.MethodGet, "/v1/events", respond(s.streamEvents).withQuery("project").withRepeatable("type")},
		{http.MethodGet, "/v1/blobs/", respond(s.getBlob)},
		{http.MethodGet, "/metrics", respond(s.getMetrics)},
		{http.MethodGet, "/debug/pprof/profile", adaptHandler(pprof.Profile).withQuery("seconds")},
		{http.MethodGet, "/debug/pprof/trace", adaptHandler(pprof.Trace).withQuery("seconds")},
		{http.MethodGet, "/debug/pprof/", adaptHandler(pprof.Index).withQuery("seconds", "debug", "gc")},
	}
}

func (g *gateway) dispatchCall(call *call) error {
	method, path := call.request.Method, call.request.URL.Path
	var allowedMethods []string
	for _, route := range g.routes {
		operand, isMatch := route.matchPath(path)
		if !isMatch {
			continue
		}
		if route.method == method || (route.method == http.MethodGet && method == http.MethodHead) {
			call.operand = operand
			if err := route.handle.checkRequest(call); err != nil {
				return err
			}
			return route.handle.serve(call)
		}
		if !slices.Contains(allowedMethods, route.method) {
			if allowedMethods = append(allowedMethods, route.method); route.method == http.MethodGet {
				allowedMethods = append(allowedMethods, http.MethodHead)
			}
		}
	}
	if allowedMethods != nil {
		return statusError{
			status: http.StatusMethodNotAllowed, header: http.Header{"Allow": {strings.Join(allowedMethods, ", ")}},
			error: errcode.Invalid.Errorf("route %.200q takes the method %s, not %.20s", path, strings.Join(allowedMethods, " or "), method),
		}
	}
	return errcode.NotFound.Errorf("the API has no route %.200q", path)
}

func (r route) matchPath(path string) (operand string, isMatch bool) {
	base, isPrefix := strings.CutSuffix(r.pattern, "/")
	if !isPrefix || path == base {
		return "", path == base
	}
	return strings.CutPrefix(path, r.pattern)
}
