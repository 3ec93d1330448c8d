package api

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// attachDrive hands the connection to the drive.
func (s *Server) attachDrive(call *call) error {
	if !strings.EqualFold(call.request.Header.Get("Upgrade"), apitype.DriveProtocol) {
		return errcode.Invalid.Errorf("this route needs the header Upgrade: %s", apitype.DriveProtocol)
	}
	// The client sends nothing before the response, so the server has buffered nothing. That needs the response to follow Hijack.
	connection, _, err := http.NewResponseController(call.writer).Hijack()
	if err != nil {
		return err
	}
	// The drive's first read fails if this does.
	_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+apitype.DriveProtocol+"\r\n\r\n")
	s.drive.Serve(connection)
	return nil
}

// waitForDrive returns once the drive has published the files at or below path that programs have closed.
func (s *Server) waitForDrive(ctx context.Context, project claim.ProjectID, path string) error {
	var reason string
	requestTime := time.Now()
	if pollUntil(ctx, func() bool {
		reason = s.drive.DescribeAwaited(project, path, requestTime)
		return reason == ""
	}) != nil {
		return errcode.Incomplete.Errorf("timed out: %s", reason)
	}
	return nil
}

// waitBrieflyForDrive is waitForDrive for a request without a timeout of its own.
func (s *Server) waitBrieflyForDrive(ctx context.Context, project claim.ProjectID, path string) error {
	const timeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.waitForDrive(ctx, project, path)
}
