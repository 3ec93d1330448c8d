// Package config reads and writes the settings in a peer directory, and parses rates and
// addresses as users spell them.
package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// FileName is the name of the configuration file in a peer directory.
const FileName = "config.toml"

// DriveDirectoryName is the name of the directory, in a peer directory, that has the unpublished files of the writable mount.
const DriveDirectoryName = "drive"

// Config holds the settings of one peer.
type Config struct {
	// Listen is the HOST:PORT for other peers, and API the one for the HTTP API. Port 0 selects a free port.
	Listen string
	API    string
	// MDNS enables the discovery of peers on the LAN.
	MDNS bool
	// PortMapping asks the router to forward the port of Listen.
	PortMapping bool
	// PublicAddress is empty, or the external HOST:PORT of a port that is forwarded by hand.
	PublicAddress string
	// MinCopies is the number of other devices that must hold content before this one gives it up.
	MinCopies int
	// RepairAfter is how long a host waits for news of another before it replaces that host's copies.
	RepairAfter time.Duration
	// PurgeDelay is the running time between the arrival of a purge and the deletion of its bytes.
	PurgeDelay time.Duration
	// ReserveBytes is the free space at which fetching stops.
	ReserveBytes int64
	// CacheBytes bounds the size of the cached versions. 0 means no bound.
	CacheBytes int64
	// ScrubRate is the read rate of the background scrub in bytes per second. 0 disables the scrub.
	ScrubRate int64
	// UploadLimit and DownloadLimit are in bytes per second. 0 means no limit.
	UploadLimit   int64
	DownloadLimit int64
	// MountPoint is empty, or the directory on which "pmesh serve" keeps the drive mounted.
	MountPoint string
	// Paused keeps all links closed.
	Paused bool
}

// NewDefault returns the settings that apply to keys absent from the file.
func NewDefault() Config {
	return Config{
		Listen: "0.0.0.0:7440", API: "127.0.0.1:7441", MDNS: true, PortMapping: true,
		MinCopies: 2, RepairAfter: 72 * time.Hour, PurgeDelay: 7 * 24 * time.Hour, ReserveBytes: 1 << 30, ScrubRate: 8 << 20,
	}
}

// Validate returns an error of class errcode.Invalid that names the first setting with a bad value.
func (c Config) Validate() error {
	for _, setting := range c.listSettings() {
		if err := setting.parse(setting.text); err != nil {
			return errcode.Invalid.Errorf("%s: %w", setting.key, err)
		}
	}
	return nil
}

// Load reads the configuration of the peer in directory.
func Load(directory string) (Config, error) {
	document, err := readDocument(directory)
	if err != nil {
		return Config{}, err
	}
	return document.config, nil
}

// Save writes a new, commented configuration file.
func Save(directory string, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	var data []byte
	for _, setting := range config.listSettings() {
		data = setting.appendAssignment(data)
	}
	return atomicfile.Write(filepath.Join(directory, FileName), data)
}

// Update applies modify to the stored configuration. It rewrites only the changed values, so
// comments are preserved. The caller serializes calls for one directory.
func Update(directory string, modify func(*Config)) error {
	document, err := readDocument(directory)
	if err != nil {
		return err
	}
	modified := document.config
	modify(&modified)
	if err := modified.Validate(); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, FileName), document.replaceValues(modified))
}

func readDocument(directory string) (*document, error) {
	data, err := ReadPeerFile(directory, FileName)
	if err != nil {
		return nil, err
	}
	document, err := parseDocument(data)
	if err != nil {
		return nil, errcode.Invalid.Errorf("%s: %w", filepath.Join(directory, FileName), err)
	}
	return document, nil
}

// ReadPeerFile reads a file that every peer directory has. If the file is absent, the error says how
// to create a peer.
func ReadPeerFile(directory, name string) ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(`%s is not a peer directory (run "pmesh init" or "pmesh join", or pass --dir): %w`, directory, err)
	}
	return data, err
}
