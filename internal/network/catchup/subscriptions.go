package catchup

import (
	"fmt"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Subscriptions is what a device needs to know about the catalog while that is catching up.
type Subscriptions struct {
	// KeptNames lists the kept projects of a device that keeps all. Its own claims do not name them.
	KeptNames []string `json:"kept_names,omitempty"`
	// OtherDevices lists a few other subscribers of the catalog, so a wiped device knows that it is not alone.
	OtherDevices []claim.DeviceID `json:"other_devices,omitempty"`
	// Unsynced holds the requests made since the catalog was last synced.
	Unsynced RequestedModes `json:"unsynced,omitzero"`
}

func (s Subscriptions) validate() error {
	for _, name := range s.KeptNames {
		if _, err := catalog.NormalizeName("project name", name); err != nil {
			return err
		}
	}
	for name, mode := range s.Unsynced.Modes {
		if mode > catalog.ModeKeep {
			return fmt.Errorf("project %.80q has the unknown mode %d", name, mode)
		}
	}
	return nil
}

func (s Subscriptions) clone() Subscriptions {
	s.KeptNames, s.OtherDevices, s.Unsynced.Modes = slices.Clone(s.KeptNames), slices.Clone(s.OtherDevices), maps.Clone(s.Unsynced.Modes)
	return s
}

// GetSubscriptions returns a copy of the value that was last set.
func (t *Tracker) GetSubscriptions() Subscriptions {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.Subscriptions.clone()
}

// SetSubscriptions saves a copy of subscriptions.
func (t *Tracker) SetSubscriptions(subscriptions Subscriptions) error {
	t.mutex.Lock()
	t.state.Subscriptions = subscriptions.clone()
	t.mutex.Unlock()
	return t.saveState()
}

// RequestedModes is the outcome of a sequence of subscription requests. Modes holds those after the last keep-all.
type RequestedModes struct {
	Modes     map[string]catalog.Mode `json:"modes,omitempty"`
	IsKeepAll bool                    `json:"keep_all,omitempty"`
}

// IsEmpty reports whether there was no request.
func (r *RequestedModes) IsEmpty() bool { return len(r.Modes) == 0 && !r.IsKeepAll }

// AddRequest records a request for names, or for all projects if there are none.
func (r *RequestedModes) AddRequest(names []string, mode catalog.Mode) {
	if r.Modes == nil || len(names) == 0 {
		r.Modes, r.IsKeepAll = map[string]catalog.Mode{}, r.IsKeepAll || len(names) == 0
	}
	for _, name := range names {
		r.Modes[name] = mode
	}
}

// GetMode returns the last request that covers the project name.
func (r *RequestedModes) GetMode(name string) (mode catalog.Mode, isRequested bool) {
	if mode, isRequested = r.Modes[name]; isRequested {
		return mode, true
	}
	return catalog.ModeKeep, r.IsKeepAll
}
