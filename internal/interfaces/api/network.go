package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// maxClockOffset is the largest difference between two clocks that gives no warning.
const maxClockOffset = time.Minute

func (s *Server) listPeers(*call) (apitype.PeerList, error) {
	network := s.peer.Transport()
	list := apitype.PeerList{
		Links: []apitype.Link{}, Unreachable: s.listUnreachablePeers(), Addresses: []string{}, Relays: []string{},
		ClonedDevices: []string{}, Warnings: s.listNetworkWarnings(),
	}
	for _, link := range network.ListLinks() {
		list.Links = append(list.Links, s.describeLink(link))
	}
	slices.SortFunc(list.Links, func(a, b apitype.Link) int { return strings.Compare(a.Name, b.Name) })
	location := network.GetLocation()
	list.Addresses = append(list.Addresses, location.ListTexts()...)
	for _, relay := range location.Relays {
		list.Relays = append(list.Relays, s.getDeviceName(relay))
	}
	for _, device := range network.ListClonedDevices() {
		list.ClonedDevices = append(list.ClonedDevices, device.String())
	}
	return list, nil
}

func (s *Server) connectEndpoint(call *call, request apitype.ConnectRequest) (apitype.Link, error) {
	target, err := endpoint.Parse(request.Address)
	if err != nil {
		return apitype.Link{}, err
	}
	link, err := s.peer.Transport().ConnectEndpoint(call.ctx, target)
	if err != nil {
		// The class of a refusal describes the remote device's view, not this request.
		return apitype.Link{}, errcode.NotFound.Errorf("no member answers at %s: %s", target, err.Error())
	}
	return s.describeLink(link), nil
}

func (s *Server) describeLink(link *transport.Link) apitype.Link {
	described := apitype.Link{
		DeviceID: link.Remote().String(), Name: s.getDeviceName(link.Remote()), Path: link.Path(),
		RoundTripMS: float64(link.RoundTrip().Microseconds()) / 1000, ClockOffsetMS: link.ClockOffset().Milliseconds(),
	}
	if link.Path() == apitype.PathRelayed {
		described.Relay = s.getDeviceName(link.Relay())
	} else {
		described.Address = link.RemoteAddress().String()
	}
	described.SentBytes, described.ReceivedBytes = link.Stats()
	described.SendRate, described.ReceiveRate = link.Rates()
	return described
}

func (s *Server) listUnreachablePeers() []apitype.UnreachablePeer {
	peers := []apitype.UnreachablePeer{}
	for _, device := range s.peer.Replication().ListUnreachable() {
		reason := "connecting"
		if err := s.peer.Transport().GetDialError(device); err != nil {
			reason = err.Error()
		}
		peers = append(peers, apitype.UnreachablePeer{DeviceID: device.String(), Name: s.getDeviceName(device), Reason: reason})
	}
	slices.SortFunc(peers, func(a, b apitype.UnreachablePeer) int { return strings.Compare(a.Name, b.Name) })
	return peers
}

func (s *Server) listNetworkWarnings() []string {
	warnings := []string{}
	if s.peer.Transport().IsPaused() {
		warnings = append(warnings, `syncing is paused until "pmesh resume", or "Resume syncing" on the Activity page`)
	}
	for _, device := range s.peer.Transport().ListClonedDevices() {
		warnings = append(warnings, fmt.Sprintf(
			`two running peers share the identity of device %s: stop the copy and run "pmesh device renew --name NEW" on it`, s.getDeviceName(device)))
	}
	if err := s.peer.Transport().FindPermissionError(); err != nil {
		warnings = append(warnings, "cannot connect to "+err.Error())
	}
	return append(warnings, s.listClockWarnings()...)
}

// listClockWarnings blames this device if it disagrees with most of several neighbors.
func (s *Server) listClockWarnings() (warnings []string) {
	links := s.peer.Transport().ListLinks()
	var offsets []time.Duration
	for _, link := range links {
		if offsets = append(offsets, link.ClockOffset()); link.ClockOffset().Abs() > maxClockOffset {
			warnings = append(warnings, fmt.Sprintf("the clock of %s is %s this device's", s.getDeviceName(link.Remote()), describeClockOffset(link.ClockOffset())))
		}
	}
	slices.Sort(offsets)
	if len(warnings) > max(1, len(links)/2) && offsets[len(offsets)/2].Abs() > maxClockOffset {
		return []string{fmt.Sprintf("the clock of this device is %s most of its neighbors'", describeClockOffset(-offsets[len(offsets)/2]))}
	}
	slices.Sort(warnings)
	return warnings
}

func describeClockOffset(offset time.Duration) string {
	var reference time.Time
	return humanize.RelTime(reference.Add(offset.Round(time.Minute)), reference, "behind", "ahead of")
}

func (s *Server) getNetworkSettings(*call) (apitype.NetworkSettings, error) {
	settings := s.peer.GetNetworkSettings()
	return apitype.NetworkSettings{UploadLimit: settings.UploadLimit, DownloadLimit: settings.DownloadLimit, Paused: settings.Paused}, nil
}

func (s *Server) updateNetworkSettings(call *call, update apitype.NetworkUpdate) (apitype.NetworkSettings, error) {
	err := s.peer.UpdateNetworkSettings(func(settings *config.Config) {
		assignIfSet(&settings.UploadLimit, update.UploadLimit)
		assignIfSet(&settings.DownloadLimit, update.DownloadLimit)
		assignIfSet(&settings.Paused, update.Paused)
	})
	if err != nil {
		return apitype.NetworkSettings{}, err
	}
	return s.getNetworkSettings(call)
}

func assignIfSet[Value int64 | bool](field, value *Value) {
	if value != nil {
		*field = *value
	}
}
