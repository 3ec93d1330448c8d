package peer

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/config"
)

// networkSettings holds the settings that can change while the peer runs.
type networkSettings struct {
	mutex   sync.Mutex
	current config.Config
}

// GetNetworkSettings returns Config with the current UploadLimit, DownloadLimit and Paused.
func (p *Peer) GetNetworkSettings() config.Config {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	return p.network.current
}

// UpdateNetworkSettings applies and saves a change of UploadLimit, DownloadLimit or Paused. modify
// runs once on the stored and once on the current settings. The change applies even if it cannot be saved,
// because a paused peer with a full disk needs the network to free space.
func (p *Peer) UpdateNetworkSettings(modify func(*config.Config)) error {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	settings := p.network.current
	modify(&settings)
	if err := settings.Validate(); err != nil {
		return err
	}
	p.applyNetworkSettings(settings)
	if err := cmp.Or(config.Update(p.directory, modify), p.readOnly.cause); err != nil { // A scratch directory ends with the process.
		return fmt.Errorf("the setting applies until the peer restarts, but could not be saved: %w", err)
	}
	return nil
}

// SaveSettings changes only the configuration file.
func (p *Peer) SaveSettings(modify func(*config.Config)) error {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	return cmp.Or(p.readOnly.cause, config.Update(p.directory, modify))
}

func (p *Peer) applyNetworkSettings(settings config.Config) {
	p.network.current = settings
	p.transport.SetLimits(settings.UploadLimit, settings.DownloadLimit)
	p.transport.SetPaused(settings.Paused)
}
