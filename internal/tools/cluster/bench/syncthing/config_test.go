package syncthing

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

const networkSettings = "listenAddress globalAnnounceEnabled localAnnounceEnabled announceLANAddresses relaysEnabled natEnabled " +
	"stunKeepaliveStartS urAccepted crashReportingEnabled autoUpgradeIntervalH startBrowser"

func formatSettings(names string) (text string) {
	for name := range strings.FieldsSeq(names) {
		text += "<" + name + ">unchanged</" + name + ">"
	}
	return text
}

func formatGeneratedConfig() string {
	return `<configuration><device id="SELF"/><gui>` + formatSettings("address apikey") + "</gui><options>" +
		formatSettings(networkSettings+" setLowPriority progressUpdateIntervalS") + "</options><defaults><folder>" +
		formatSettings("caseSensitiveFS scanProgressIntervalS copiers hashers pullerMaxPendingKiB maxConcurrentWrites") +
		"</folder><device><address>dynamic</address></device></defaults></configuration>"
}

func convertConfig(generated string) (string, error) {
	config, err := parseConfig([]byte(generated))
	if err != nil {
		return "", err
	}
	endpoint := network.Endpoint{Listen: netip.MustParseAddrPort("127.0.0.1:1"), API: netip.MustParseAddrPort("127.0.0.1:2")}
	encoded, err := (&device{generatedConfig: config, endpoint: endpoint, neighbors: []*device{{id: "OTHER", endpoint: endpoint}}}).encodeConfig()
	return string(encoded), err
}

func TestConfigOverridesEveryNetworkSetting(t *testing.T) {
	actual, err := convertConfig(formatGeneratedConfig())
	if expected := `<device id="OTHER"><address>tcp://127.0.0.1:1</address>`; err != nil || !strings.Contains(actual, expected) {
		t.Fatalf("expected %s, actual %s with error %v", expected, actual, err)
	}
	for name := range strings.FieldsSeq(networkSettings) {
		if strings.Contains(actual, formatSettings(name)) {
			t.Errorf("%s keeps its default", name)
		}
		_, err := convertConfig(strings.Replace(formatGeneratedConfig(), formatSettings(name), "", 1))
		if err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("expected a version without %s to be refused, actual error %v", name, err)
		}
	}
}

func FuzzConvertConfig(f *testing.F) {
	f.Add(formatGeneratedConfig())
	f.Add("<configuration><device/><defaults><folder/><device/></defaults></configuration>")
	f.Fuzz(func(t *testing.T, generated string) {
		if actual, err := convertConfig(generated); err == nil && !strings.Contains(actual, "tcp://127.0.0.1:1") {
			t.Fatalf("expected a loopback address, actual %s", actual)
		}
	})
}
