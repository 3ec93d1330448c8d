package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

func FuzzReadJSON(f *testing.F) {
	for _, seed := range []string{`{"add_tags":["a"],"attributes":{"b":null}}`, `{"add_tag":[]}`, `{}{}`, "{\"add_tags\":[\"\xff\"]}"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body string) {
		request := &http.Request{Body: io.NopCloser(strings.NewReader(body)), ContentLength: -1}
		_, err := readJSON[apitype.MetadataUpdate](&call{request: request})
		if err == nil && !json.Valid([]byte(body)) {
			t.Fatalf("the invalid body %q was accepted", body)
		}
		if err != nil && !errors.Is(err, errcode.Invalid) && !errors.Is(err, errcode.TooLarge) {
			t.Fatalf("expected a client error, actual %v", err)
		}
	})
}
