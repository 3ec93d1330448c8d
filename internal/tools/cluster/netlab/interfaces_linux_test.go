package netlab_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

func TestLinkMovesFromSlowWiFiToANewCable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router := s.addRouter(netlab.PortPreservingNAT)
		a, b := s.addHost(router), s.addHost(router)
		for _, peer := range []int{a, b} {
			s.requireNoError(s.hosts[peer].LimitUplink(20e6, 50*time.Millisecond))
		}
		s.startPeers(a, b)
		s.waitForPath(a, b, apitype.PathLAN)
		s.requireNoError(s.hosts[b].RunInside(func() error {
			namespace := fmt.Sprintf("/proc/%d/task/%d/ns/net", os.Getpid(), unix.Gettid())
			s.configureHost(a, "link add cable type veth peer name cable netns "+namespace)
			return nil
		}))
		for _, peer := range []int{a, b} {
			s.configureHost(peer, fmt.Sprintf("address add 172.20.0.%d/24 dev cable", 1+peer), "link set cable up")
		}
		s.waitForPeerList(a, "a link on the cable", func(list apitype.PeerList) bool {
			return slices.ContainsFunc(list.Links, func(link apitype.Link) bool {
				return strings.HasPrefix(link.Address, "172.20.0.") || strings.Contains(link.Address, "%cable")
			})
		})
		s.requireSync(a, b)
	})
}

// serveUPnP makes router answer searches, and grant every mapping without forwarding the port.
func (s *scenario) serveUPnP(router *netlab.Node) {
	const service = "urn:schemas-upnp-org:service:WANIPConnection:1"
	var searches *net.UDPConn
	var listener net.Listener
	s.requireNoError(router.RunInside(func() error {
		lan, err := net.InterfaceByName("pmesh-lan")
		if err != nil {
			return err
		}
		addresses, _ := lan.Addrs()
		searches, err = net.ListenMulticastUDP("udp4", lan, &net.UDPAddr{IP: net.IPv4(239, 255, 255, 250), Port: 1900})
		var listenErr error
		listener, listenErr = net.Listen("tcp", net.JoinHostPort(addresses[0].(*net.IPNet).IP.String(), "0"))
		return errors.Join(err, listenErr)
	}))
	s.t.Cleanup(func() { _, _ = searches.Close(), listener.Close() })
	go func() {
		buffer := make([]byte, 2048)
		for count, source, err := searches.ReadFrom(buffer); err == nil; count, source, err = searches.ReadFrom(buffer) {
			_, rest, _ := strings.Cut(string(buffer[:count]), "\r\nST: ")
			target, _, _ := strings.Cut(rest, "\r\n")
			_, _ = searches.WriteTo(fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nST: %s\r\nUSN: uuid:router\r\nLOCATION: http://%s/\r\n\r\n", target, listener.Addr()), source)
		}
	}()
	handler := func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			fmt.Fprintf(writer, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service>
				<serviceType>%s</serviceType><controlURL>/control</controlURL></service></serviceList></device></root>`, service)
			return
		}
		fmt.Fprintf(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><Response>
			<NewRSIPAvailable>0</NewRSIPAvailable><NewNATEnabled>1</NewNATEnabled>
			<NewExternalIPAddress>%s</NewExternalIPAddress></Response></s:Body></s:Envelope>`, router.PublicIP)
	}
	go func() { _ = http.Serve(listener, http.HandlerFunc(handler)) }()
}

func TestUPnPMapsAPortBesideAFirewalledInterface(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router := s.addRouter(netlab.RandomNAT)
		s.serveUPnP(router)
		server := s.addHost(router)
		s.configureHost(server, "link add second up type veth peer name other", "link set other up", "address add 172.21.0.1/24 dev second")
		s.requireNoError(s.hosts[server].RunInside(exec.CommandContext(s.t.Context(), "nft",
			"add table ip firewall; add chain ip firewall output { type filter hook output priority 0; }; add rule ip firewall output oifname second drop").Run))
		s.startPeers(server)
		s.waitForFirstAddress(server, router.PublicIP.String()+":")
	})
}
