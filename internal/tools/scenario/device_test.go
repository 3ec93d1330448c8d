package scenario

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// device is an API client whose methods fail the test on any error.
type device struct {
	*client.Client
	t *testing.T
}

// fileSet maps remote paths to contents.
type fileSet map[string]string

// startDevices runs deviceCount processes that keep the project "film".
func startDevices(t *testing.T, deviceCount int, options launcher.Options) (*clustertest.Cluster, []device) {
	t.Helper()
	cluster := clustertest.Start(t, deviceCount, options)
	cluster.CreateProject("film")
	return cluster, listDevices(t, cluster)
}

func listDevices(t *testing.T, cluster *clustertest.Cluster) (devices []device) {
	for _, process := range cluster.Peers() {
		devices = append(devices, device{process.Client(), t})
	}
	return devices
}

func (d device) requireNoError(err error) {
	d.t.Helper()
	testutil.RequireNoError(d.t, err)
}

func (d device) putStream(path string, source io.Reader) apitype.Entry {
	d.t.Helper()
	entry, err := d.PutFile(d.t.Context(), path, source, client.PutOptions{})
	d.requireNoError(err)
	return entry
}

func (d device) putText(path, text string) apitype.Entry {
	d.t.Helper()
	return d.putStream(path, strings.NewReader(text))
}

// importFiles saves files, all in the project "film", with one request.
func (d device) importFiles(files fileSet) {
	d.t.Helper()
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, path := range slices.Sorted(maps.Keys(files)) {
		d.requireNoError(writer.WriteHeader(&tar.Header{Name: strings.TrimPrefix(path, "film/"), Size: int64(len(files[path]))}))
		_, err := io.WriteString(writer, files[path])
		d.requireNoError(err)
	}
	d.requireNoError(writer.Close())
	_, err := d.PutTree(d.t.Context(), "film", &archive)
	d.requireNoError(err)
}

func (d device) movePath(source, destination string) {
	d.t.Helper()
	_, err := d.Move(d.t.Context(), source, destination)
	d.requireNoError(err)
}

func (d device) deletePath(path string) {
	d.t.Helper()
	_, err := d.Delete(d.t.Context(), path, client.DeleteOptions{Recursive: true})
	d.requireNoError(err)
}

func (d device) setOffline(isOffline bool) {
	d.t.Helper()
	_, err := d.UpdateNetworkSettings(d.t.Context(), apitype.NetworkUpdate{Paused: &isOffline})
	d.requireNoError(err)
}

func (d device) subscribeProject(name string, mode apitype.Mode) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		_, err := d.Subscribe(d.t.Context(), apitype.SubscriptionRequest{Projects: []string{name}, Mode: mode})
		return err
	})
}

func (d device) getStatus() apitype.Status {
	d.t.Helper()
	status, err := d.GetStatus(d.t.Context())
	d.requireNoError(err)
	return status
}

func (d device) getProject(name string) apitype.Project {
	d.t.Helper()
	project, err := d.GetProject(d.t.Context(), name)
	d.requireNoError(err)
	return project
}

func (d device) readText(path string, options client.ReadOptions) (string, error) {
	file, err := d.OpenFile(d.t.Context(), path, options)
	if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	return string(data), err
}

func (d device) requireText(path string, options client.ReadOptions, expected string) {
	d.t.Helper()
	actual, err := d.readText(path, options)
	d.requireNoError(err)
	testutil.RequireEqual(d.t, expected, actual)
}

func (d device) waitForText(path, expected string) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		if actual, err := d.readText(path, client.ReadOptions{}); actual != expected {
			return errors.Join(fmt.Errorf("%s: expected %.40q, actual %.40q", path, expected, actual), err)
		}
		return nil
	})
}

func (d device) waitForReadError(path string, expected apitype.ErrorCode) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		if _, err := d.readText(path, client.ReadOptions{}); !errors.Is(err, expected) {
			return errors.Join(fmt.Errorf("%s: expected the error %w", path, expected), err)
		}
		return nil
	})
}

// waitForValue polls getActual until it returns expected.
func waitForValue[Value comparable](t *testing.T, expected Value, getActual func() Value) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		if actual := getActual(); actual != expected {
			return fmt.Errorf("expected %v, actual %v", expected, actual)
		}
		return nil
	})
}

func (d device) waitForState(expected apitype.State) {
	d.t.Helper()
	waitForValue(d.t, expected, func() apitype.State { return d.getProject("film").State })
}

func (d device) waitForWarning(text string, isExpected bool) {
	d.t.Helper()
	waitForValue(d.t, isExpected, func() bool { return strings.Contains(fmt.Sprint(d.getStatus().Warnings), text) })
}

func (d device) readFiles(directory string) fileSet {
	d.t.Helper()
	files := fileSet{}
	for entry, err := range d.ListEntries(d.t.Context(), directory, client.ListOptions{}) {
		d.requireNoError(err)
		if path := directory + "/" + entry.Name; entry.Type == apitype.TypeDirectory {
			maps.Copy(files, d.readFiles(path))
		} else {
			files[path], err = d.readText(path, client.ReadOptions{})
			d.requireNoError(err)
		}
	}
	return files
}

// requireFiles waits until the project "film" has converged, and reads all of it on every device.
func requireFiles(t *testing.T, cluster *clustertest.Cluster, expected fileSet) {
	t.Helper()
	cluster.WaitForProject("film")
	for _, reader := range listDevices(t, cluster) {
		testutil.RequireEqual(t, expected, reader.readFiles("film"))
	}
}

// waitForBulkTransfer is Cluster.WaitForProject without its timeout, for sizes that depend on the disk's speed.
func waitForBulkTransfer(t *testing.T, project string, peers ...*launcher.Peer) {
	t.Helper()
	testutil.RequireNoError(t, launcher.WaitForProject(t.Context(), project, peers...))
}

// generateFiles returns fileCount files with distinct contents, named by prefix and an index.
func generateFiles(prefix string, fileCount, size int) fileSet {
	files := fileSet{}
	for index := range fileCount {
		path, data := fmt.Sprint(prefix, index), make([]byte, size)
		_, _ = generateStream(path, size).Read(data)
		files[path] = string(data)
	}
	return files
}

func generateStream(seed string, size int) io.Reader {
	return io.LimitReader(rand.NewChaCha8(sha256.Sum256([]byte(seed))), int64(size))
}

func (d device) requireStream(path string, options client.ReadOptions, expected io.Reader) {
	d.t.Helper()
	actual, err := d.OpenFile(d.t.Context(), path, options)
	d.requireNoError(err)
	defer actual.Close()
	hashStream := func(source io.Reader) []byte {
		hash := sha256.New()
		_, err := io.Copy(hash, source)
		d.requireNoError(err)
		return hash.Sum(nil)
	}
	testutil.RequireEqual(d.t, hashStream(expected), hashStream(actual))
}

func requireAtMost(t *testing.T, quantity string, limit, actual int64) {
	t.Helper()
	if t.Logf("%s: %d", quantity, actual); actual > limit {
		t.Errorf("%s: expected at most %d, actual %d", quantity, limit, actual)
	}
}
