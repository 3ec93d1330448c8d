//go:build linux

package folder_test

import "testing"

func TestVersionThatIsEvictedBeforeItIsWrittenReachesTheFolder(t *testing.T) {
	devices, _ := startDevices(t, linux, linux, linux)
	a, b := devices[0], devices[1]
	a.WriteFile("clip", "v1")
	expectFiles(snapshot{"clip": "v1"}, devices...)
	a.stopSync()
	expected := snapshot{"clip": "v2", library + "/event": "v3"}
	b.WriteFiles(expected)
	expectFiles(expected, b, devices[2])
	a.waitForClaimsOf(b)
	_, err := a.node.Retention().EvictPath(t.Context(), a.project, "")
	a.requireNoError(err)
	a.startSync()
	expectFiles(expected, a)
}
