package endpoint

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestParseNormalizesAndRefuses(t *testing.T) {
	for text, expected := range map[string]string{
		"NAS.Example.org:7440": "nas.example.org:7440", "nas:1": "nas:1", "1nas.example.org.:1": "1nas.example.org.:1",
		"[2001:DB8:0::5]:7440": "[2001:db8::5]:7440", "[::ffff:192.0.2.1]:1": "192.0.2.1:1",
	} {
		actual, err := Parse(" " + text + "\r\n")
		testutil.RequireNoError(t, err)
		testutil.RequireIdentical(t, text, expected, actual.String())
	}
	for _, text := range []string{
		"", "nas", ":7440", "nas:0", "nas:65536", "http://nas:1", "a b:1", "a..b:1", "192.0.2.256:1", "0.0.0.0:1", "2001:db8::5:7440",
		"[fe80::1%eth0]:1", strings.Repeat("a.", MaxLength) + "org:1",
	} {
		_, err := Parse(text)
		testutil.RequireErrorIs(t, errcode.Invalid, err)
	}
}
