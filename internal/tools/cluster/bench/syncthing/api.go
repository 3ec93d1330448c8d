package syncthing

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

func (d *device) callAPI(ctx context.Context, method, route string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("http://%s/rest/%s", d.endpoint.API, route), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-API-Key", d.apiKey)
	request.Close = true
	response, err := new(http.Transport).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, request.URL, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: HTTP status %d: %.200s", method, request.URL, response.StatusCode, body)
	}
	return body, err
}

// ReportChange makes a device scan path, and returns after the scan.
func (m *Mesh) ReportChange(ctx context.Context, index int, path string) error {
	_, err := m.devices[index].callAPI(ctx, http.MethodPost, "db/scan?"+url.Values{"folder": {folderID}, "sub": {path}}.Encode())
	return err
}

// ReadSentBytes returns the protocol bytes that a device has sent, without TLS and TCP overhead.
func (m *Mesh) ReadSentBytes(ctx context.Context, index int) (int64, error) {
	total, err := m.readTraffic(ctx, index)
	return total.OutBytesTotal, err
}

// ReadReceivedBytes is ReadSentBytes for the other direction.
func (m *Mesh) ReadReceivedBytes(ctx context.Context, index int) (int64, error) {
	total, err := m.readTraffic(ctx, index)
	return total.InBytesTotal, err
}

type traffic struct{ InBytesTotal, OutBytesTotal int64 }

func (m *Mesh) readTraffic(ctx context.Context, index int) (traffic, error) {
	var connections struct{ Total traffic }
	body, err := m.devices[index].callAPI(ctx, http.MethodGet, "system/connections")
	if err == nil {
		err = json.Unmarshal(body, &connections)
	}
	return connections.Total, err
}

type folderStatus struct {
	State          string
	NeedTotalItems int
	Sequence       int64
	// RemoteSequence maps a neighbor's id to the last of its index updates that has arrived.
	RemoteSequence map[string]int64
}

func (d *device) readStatus(ctx context.Context) (status folderStatus, err error) {
	body, err := d.callAPI(ctx, http.MethodGet, "db/status?folder="+folderID)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

// WaitUntilIdle waits until every device is idle, needs nothing and has the current index of each neighbor.
// The folder must not be empty.
func (m *Mesh) WaitUntilIdle(ctx context.Context) error {
	return launcher.WaitUntil(ctx, func() error {
		statuses := map[*device]folderStatus{}
		for index, device := range m.devices {
			status, err := device.readStatus(ctx)
			if err != nil {
				return err
			}
			if status.State != "idle" || status.NeedTotalItems > 0 || status.Sequence == 0 {
				return fmt.Errorf("device %d is %q at sequence %d and needs %d items", index, status.State, status.Sequence, status.NeedTotalItems)
			}
			statuses[device] = status
		}
		for index, device := range m.devices {
			for _, neighbor := range device.neighbors {
				if expected, actual := statuses[neighbor].Sequence, statuses[device].RemoteSequence[neighbor.id]; actual != expected {
					return fmt.Errorf("device %d has sequence %d of %s, expected %d", index, actual, neighbor.id, expected)
				}
			}
		}
		return nil
	})
}
