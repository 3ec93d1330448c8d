package api

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// readWithForwarding is readWhenCaughtUp for a read that another subscriber may answer, if it uses the context that it
// is passed. That subscriber is named in the response's header, and answeredBy is "" if there is none.
func readWithForwarding[Result any](s *Server, call *call, deadline time.Time, read func(context.Context, location) (Result, error)) (result Result, answeredBy string, err error) {
	var device claim.DeviceID
	result, err = readWhenCaughtUp(s, call, deadline, func(target location) (Result, error) {
		ctx, forwarded := namespace.AllowForwarding(call.ctx)
		defer func() { device = forwarded.Device }()
		return read(ctx, target)
	})
	if device != (claim.DeviceID{}) {
		answeredBy = device.String()
		call.writer.Header().Set(apitype.HeaderAnsweredBy, answeredBy)
	}
	return result, answeredBy, err
}
