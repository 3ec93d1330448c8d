// Package syncthing runs a mesh of Syncthing 1.30 or 2.0 processes that share one folder, on loopback or in a network lab.
package syncthing

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

// ringCount is the number of random rings whose union is the topology, so a device has up to 8 neighbors.
const ringCount = 4

// Mesh owns the processes. Devices are numbered from 0.
type Mesh struct {
	binary  string
	devices []*device
	group   *launcher.ProcessGroup
	network network.Network
	// lab is nil on loopback.
	lab *netlab.Network
}

type device struct {
	id, apiKey      string
	home, root      string
	endpoint        network.Endpoint
	hasSlowUplink   bool
	generatedConfig *element
	neighbors       []*device
	// process is nil while the device is stopped.
	process *exec.Cmd
}

// NewMesh configures deviceCount devices below directory, without starting them. They run on loopback if lab is nil.
// The caller closes the mesh, which closes lab.
func NewMesh(ctx context.Context, binary, directory string, deviceCount int, lab *netlab.Network) (*Mesh, error) {
	group, err := launcher.NewProcessGroup()
	if err != nil {
		return nil, err
	}
	mesh := &Mesh{binary: binary, group: group, network: &network.Loopback{}, lab: lab}
	if lab != nil {
		mesh.network = lab
	}
	for index := range deviceCount {
		base := filepath.Join(directory, strconv.Itoa(index))
		mesh.devices = append(mesh.devices, &device{apiKey: cryptorand.Text(), home: filepath.Join(base, "home"), root: filepath.Join(base, "root")})
	}
	mesh.linkDevices()
	if err := mesh.configureDevices(ctx); err != nil {
		return nil, errors.Join(err, mesh.Close())
	}
	return mesh, nil
}

func (m *Mesh) linkDevices() {
	random := rand.New(rand.NewPCG(1, 0))
	for range ringCount {
		order := random.Perm(len(m.devices))
		for position, index := range order {
			first, second := m.devices[index], m.devices[order[(position+1)%len(order)]]
			if first != second && !slices.Contains(first.neighbors, second) {
				first.neighbors, second.neighbors = append(first.neighbors, second), append(second.neighbors, first)
			}
		}
	}
}

func (m *Mesh) configureDevices(ctx context.Context) error {
	version, err := exec.CommandContext(ctx, m.binary, "--version").Output()
	if err != nil {
		return fmt.Errorf("run %s --version: %w", m.binary, err)
	}
	arguments := []string{"generate", "--no-port-probing"}
	if bytes.HasPrefix(version, []byte("syncthing v1.")) {
		arguments = []string{"generate", "--skip-port-probing", "--no-default-folder"}
	}
	for index, device := range m.devices {
		if device.endpoint, err = m.network.AllocateEndpoint(index); err != nil {
			return err
		}
		if m.lab != nil {
			device.endpoint.Listen, device.hasSlowUplink = netip.AddrPortFrom(m.lab.GetPublicIP(index), device.endpoint.Listen.Port()), true
		}
		if output, err := m.newCommand(ctx, device, arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("run %s generate: %w: %s", m.binary, err, output)
		}
		if err := device.loadGeneratedConfig(); err != nil {
			return err
		}
	}
	for _, device := range m.devices {
		config, err := device.encodeConfig()
		if err != nil {
			return err
		}
		if err := errors.Join(os.WriteFile(device.getConfigPath(), config, 0o600), os.MkdirAll(filepath.Join(device.root, ".stfolder"), 0o755)); err != nil {
			return err
		}
	}
	return nil
}

func (d *device) getConfigPath() string { return filepath.Join(d.home, "config.xml") }

func (d *device) loadGeneratedConfig() error {
	data, err := os.ReadFile(d.getConfigPath())
	if err != nil {
		return err
	}
	if d.generatedConfig, err = parseConfig(data); err != nil {
		return err
	}
	d.id = d.generatedConfig.findChild("device").getAttribute("id")
	return nil
}

func (m *Mesh) newCommand(ctx context.Context, device *device, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, m.binary, slices.Concat(arguments, []string{"--home", device.home})...)
	// The user's environment may name a proxy or a GUI address. STMONITORED omits the monitor process.
	command.Env = []string{"STMONITORED=yes", "HOME=" + device.home, "USERPROFILE=" + device.home}
	return command
}

// Start starts all devices and waits until they are in sync.
func (m *Mesh) Start(ctx context.Context) error {
	for index, device := range m.devices {
		if err := m.StartDevice(index); err != nil {
			return err
		}
		// Two devices that start together can miss each other's first dial, and the next one is up to a minute later.
		err := launcher.WaitUntil(ctx, func() error {
			_, err := device.readStatus(ctx)
			return err
		})
		if err != nil {
			return err
		}
	}
	return m.WaitUntilIdle(ctx)
}

// StartDevice starts the process of a stopped device and returns at once.
func (m *Mesh) StartDevice(index int) error {
	command := m.newCommand(context.Background(), m.devices[index], "serve", "--no-browser", "--no-restart", "--no-upgrade")
	if err := m.group.StartCommandAs(m.network, index, command); err != nil {
		return err
	}
	m.devices[index].process = command
	return nil
}

// StopDevice shuts a running device down cleanly.
func (m *Mesh) StopDevice(ctx context.Context, index int) error {
	device := m.devices[index]
	if _, err := device.callAPI(ctx, http.MethodPost, "system/shutdown"); err != nil {
		return err
	}
	process := device.process
	device.process = nil
	defer context.AfterFunc(ctx, func() { _ = process.Process.Kill() })()
	return process.Wait()
}

// DeleteIndex removes the database of a stopped device.
func (m *Mesh) DeleteIndex(index int) error {
	home := m.devices[index].home
	for _, name := range []string{"index-v2", "index-v0.14.0.db"} {
		if _, err := os.Stat(filepath.Join(home, name)); err == nil {
			return os.RemoveAll(filepath.Join(home, name))
		}
	}
	return fmt.Errorf("%s has no Syncthing database", home)
}

// GetRoot returns the synced directory of a device.
func (m *Mesh) GetRoot(index int) string { return m.devices[index].root }

// ListProcessIDs returns the process id of each device. All must be running.
func (m *Mesh) ListProcessIDs() (processIDs []int) {
	for _, device := range m.devices {
		processIDs = append(processIDs, device.process.Process.Pid)
	}
	return processIDs
}

// Close kills the processes and releases their ports.
func (m *Mesh) Close() error {
	err := m.group.Close()
	for _, device := range m.devices {
		if device.process != nil {
			_ = device.process.Wait() // The process was killed.
		}
	}
	return errors.Join(err, m.network.Close())
}
