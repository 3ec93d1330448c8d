package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// listOutdatedSubscribers returns the running subscribers of project whose changes cannot arrive until they are upgraded.
func (s *Server) listOutdatedSubscribers(project catalog.Project) []claim.DeviceID {
	return slices.DeleteFunc(s.peer.Transport().ListOutdatedDevices(), func(device claim.DeviceID) bool {
		return s.peer.Catalog().GetMode(device, project.ID) == catalog.ModeNone
	})
}

func (s *Server) listOutdatedWarnings() []string {
	devices := s.peer.Transport().ListOutdatedDevices()
	if len(devices) == 0 {
		return nil
	}
	var names []string
	for _, device := range s.describeAwaitedDevices(slices.Clone(devices)) {
		names = append(names, device.Name)
	}
	if len(devices) > len(names) {
		names = append(names, fmt.Sprintf("%d more", len(devices)-len(names)))
	}
	return []string{fmt.Sprintf("no changes or revocations pass to or from devices that run an earlier release: upgrade pmesh on %s", strings.Join(names, ", "))}
}
