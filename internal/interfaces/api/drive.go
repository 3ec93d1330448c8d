package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
)

// attachDrive hands the connection to the drive.
func (s *Server) attachDrive(call *call) error {
	if !strings.EqualFold(call.request.Header.Get("Upgrade"), apitype.DriveProtocol) {
		return errcode.Invalid.Errorf("this route needs the header Upgrade: %s", apitype.DriveProtocol)
	}
	call.writer.Header().Set("Connection", "Upgrade")
	call.writer.Header().Set("Upgrade", apitype.DriveProtocol)
	call.writer.WriteHeader(http.StatusSwitchingProtocols)
	call.hasStarted = true
	// The client sends nothing before the response, so the buffered reader is empty.
	connection, _, err := http.NewResponseController(call.writer).Hijack()
	if err == nil {
		s.drive.Serve(connection)
	}
	return err
}

// waitForDrive returns once the drive has published the files of project that programs have closed.
func (s *Server) waitForDrive(ctx context.Context, project catalog.Project) error {
	var reason string
	if pollUntil(ctx, func() bool {
		reason = s.drive.DescribeAwaited(project.ID)
		return reason == ""
	}) != nil {
		return errcode.Incomplete.Errorf("timed out: %s", reason)
	}
	return nil
}
