package api

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

func parseSidecarMode(text string) (apitype.SidecarMode, error) {
	if mode := apitype.SidecarMode(text); mode == apitype.SidecarsApply || mode == apitype.SidecarsIgnore || mode == apitype.SidecarsOutdated {
		return mode, nil
	}
	return "", fmt.Errorf("%.80q is not %s, %s or %s", text, apitype.SidecarsApply, apitype.SidecarsIgnore, apitype.SidecarsOutdated)
}

// sendImage answers a read of database, which is not whole without its sidecar files. The image has no ref, so the
// response has no ETag, and ignores a Range.
func (s *Server) sendImage(call *call, project claim.ProjectID, database *namespace.File, image *bundleview.StoredImage, options readOptions) error {
	for _, sidecar := range image.Sidecars {
		if sidecar.BundlePath == "" && (database.Entry.IsConflict || !s.peer.IsLinkDeferred(call.ctx, project, sidecar)) {
			return bundleview.NewUnlinkedError(database.Entry, sidecar)
		}
	}
	if options.sidecars != apitype.SidecarsApply {
		return errcode.Conflict.Errorf("database %.200q is not whole without %.200q; read it with sidecars=%s for the whole database, or with sidecars=%s for the stored bytes",
			database.Entry.Path, image.Sidecars[0].Path, apitype.SidecarsApply, apitype.SidecarsIgnore)
	}
	if err := call.checkRead(getValidators(&database.Entry)); err != nil {
		return err
	}
	header := call.writer.Header()
	setFileHeaders(header, database, options.mediaType)
	header.Del("ETag")
	header.Set(apitype.HeaderImage, "true")
	header.Set(apitype.HeaderModTime, convertTime(image.ModTime()).Format(time.RFC3339Nano))
	header.Set("Content-Length", strconv.FormatInt(image.Size(), 10))
	if call.request.Method == http.MethodHead {
		call.writer.WriteHeader(http.StatusOK)
		return nil
	}
	_, err := io.Copy(call, image)
	return err
}
