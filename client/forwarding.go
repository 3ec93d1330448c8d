package client

import (
	"context"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
)

type forwardingObserverKey struct{}

// ObserveForwarding returns a context whose requests call observe if another device has answered them, also with an
// error such as not_found. That happens while a new subscription catches up. observe gets the id of that device.
func ObserveForwarding(ctx context.Context, observe func(device string)) context.Context {
	return context.WithValue(ctx, forwardingObserverKey{}, observe)
}

func reportForwarding(ctx context.Context, response *http.Response) {
	observe, _ := ctx.Value(forwardingObserverKey{}).(func(string))
	if device := response.Header.Get(apitype.HeaderAnsweredBy); device != "" && observe != nil {
		observe(device)
	}
}
