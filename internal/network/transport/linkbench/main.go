// Command linkbench measures the latency of edits and control messages, and the throughput of bulk data, between the
// devices of one household and devices on fast links. Each device is a process on kernel TCP. It needs what package
// netlab needs.
//
//	go run ./internal/network/transport/linkbench -mbit 20 -devices 3 -remotes 6 -upload
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const basePort = 10000

type options struct {
	megabits, remoteMegabits, editRate, documentRate, lossPercent float64
	deviceCount, remoteCount                                      int
	roundTrip, farRoundTrip, queueDelay, duration, warmUp         time.Duration
	congestionControl                                             string
	isUpload, hasBulk, hasReturnBulk, hasForeignTraffic, isMesh   bool

	// The remaining fields are set in a child process.
	index                   int
	addresses, lanAddresses string
	startNanos              int64
}

func main() {
	var o options
	flag.Float64Var(&o.megabits, "mbit", 20, "rate of the household's link in Mbit/s, in each direction")
	flag.Float64Var(&o.remoteMegabits, "remote-mbit", 500, "rate of each remote device's link in Mbit/s")
	flag.IntVar(&o.deviceCount, "devices", 3, "number of devices in the household")
	flag.IntVar(&o.remoteCount, "remotes", 4, "number of remote devices, to each of which each device has a link")
	flag.BoolVar(&o.isUpload, "upload", false, "send from the household instead of to it")
	flag.BoolVar(&o.isMesh, "mesh", false, "send from every device to all others, with the rates for each receiver; for -devices 1")
	flag.BoolVar(&o.hasBulk, "bulk", true, "fill all links with bulk data")
	flag.BoolVar(&o.hasReturnBulk, "return-bulk", false, "also send bulk data in the other direction, on the links of device 0")
	flag.Float64Var(&o.editRate, "edit-rate", 10, "edits of 4 to 300 kB per second, in all")
	flag.Float64Var(&o.documentRate, "document-rate", 0, "edits of 3 MB per second, in all")
	flag.BoolVar(&o.hasForeignTraffic, "foreign", false, "add a plain TCP transfer in the same direction")
	flag.DurationVar(&o.roundTrip, "round-trip", 40*time.Millisecond, "round trip of the empty path")
	flag.DurationVar(&o.farRoundTrip, "far-round-trip", 0, "round trip to every second remote device (default: -round-trip)")
	flag.DurationVar(&o.queueDelay, "buffer", time.Second, "buffer of each link")
	flag.Float64Var(&o.lossPercent, "loss", 0, "percentage of lost packets in each direction")
	flag.StringVar(&o.congestionControl, "congestion", "", "TCP congestion control, which the devices cannot change (default: their choice)")
	flag.DurationVar(&o.warmUp, "warm-up", 5*time.Second, "time of load before the measurement")
	flag.DurationVar(&o.duration, "duration", 25*time.Second, "time to measure")
	flag.IntVar(&o.index, "index", -1, "set in the child processes")
	flag.StringVar(&o.addresses, "addresses", "", "set in the child processes")
	flag.StringVar(&o.lanAddresses, "lan-addresses", "", "set in the child processes")
	flag.Int64Var(&o.startNanos, "start", 0, "set in the child processes")
	flag.Parse()
	if err := o.runRole(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func (o options) runRole(ctx context.Context) error {
	switch {
	case o.index >= 0:
		return o.runDevice(ctx)
	case network.IsInNamespace():
		return o.runLab(ctx)
	default:
		return network.RunInNamespace(newChild(ctx))
	}
}

func newChild(ctx context.Context, arguments ...string) *exec.Cmd {
	child := exec.CommandContext(ctx, "/proc/self/exe", slices.Concat(os.Args[1:], arguments)...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	return child
}

// createHeader puts the first deviceCount peers in household 0, and each other one in a household of its own.
func (o options) createHeader() schedule.Header {
	header := schedule.Header{
		Households: []schedule.Household{{Site: "home", UploadMbit: o.megabits, DownloadMbit: o.megabits}},
		RoundTrips: []schedule.RoundTrip{
			{Sites: [2]string{"home", "near"}, MS: o.roundTrip.Seconds() * 1000},
			{Sites: [2]string{"home", "far"}, MS: cmp.Or(o.farRoundTrip, o.roundTrip).Seconds() * 1000},
			{Sites: [2]string{"near", "far"}, MS: cmp.Or(o.farRoundTrip, o.roundTrip).Seconds() * 1000},
			{Sites: [2]string{"near", "near"}, MS: o.roundTrip.Seconds() * 1000},
			{Sites: [2]string{"far", "far"}, MS: o.roundTrip.Seconds() * 1000},
		},
	}
	for index := range o.deviceCount + o.remoteCount {
		household := max(index-o.deviceCount+1, 0)
		if header.Peers = append(header.Peers, schedule.Peer{Peer: index, Household: household}); household > 0 {
			site := []string{"far", "near"}[household%2]
			header.Households = append(header.Households, schedule.Household{Site: site, UploadMbit: o.remoteMegabits, DownloadMbit: o.remoteMegabits})
		}
	}
	return header
}

func (o options) runLab(ctx context.Context) error {
	header := o.createHeader()
	lab, err := netlab.NewEmulatedHouseholds(ctx, header, netlab.HouseholdOptions{BasePort: basePort, QueueDelay: o.queueDelay, LossRate: o.lossPercent / 100})
	if err != nil {
		return err
	}
	defer lab.Close()
	var addresses, lanAddresses []string
	for index := range header.Peers {
		endpoint, err := lab.AllocateEndpoint(index)
		if err == nil && o.congestionControl != "" {
			err = lab.GetHost(index).RunInside(o.setCongestionControl)
		}
		if err != nil {
			return err
		}
		addresses = append(addresses, endpoint.Forwarded.String())
		lanAddresses = append(lanAddresses, fmt.Sprintf("192.168.1.%d:%d", 2+index, endpoint.Listen.Port())) // netlab leases them in order.
	}
	start := time.Now().Add(8*time.Second + time.Duration(o.lossPercent)*time.Second)
	reports := make([]report, len(addresses))
	children, ctx := errgroup.WithContext(ctx)
	for index := range addresses {
		children.Go(func() error {
			child := newChild(ctx, fmt.Sprint("-index=", index), fmt.Sprint("-start=", start.UnixNano()),
				"-addresses="+strings.Join(addresses, ","), "-lan-addresses="+strings.Join(lanAddresses, ","))
			var output bytes.Buffer
			child.Stdout = &output
			if err := lab.GetHost(index).RunInside(child.Run); err != nil {
				return err
			}
			return json.Unmarshal(output.Bytes(), &reports[index])
		})
	}
	if err := children.Wait(); err != nil {
		return err
	}
	o.printReports(reports)
	fmt.Println(" ", lab.DescribeEmulation())
	return nil
}

// setCongestionControl changes the default route of the calling thread's namespace.
func (o options) setCongestionControl() error {
	route, err := exec.Command("ip", "route", "show", "default").Output()
	if err != nil {
		return err
	}
	return exec.Command("ip", slices.Concat([]string{"route", "change"}, strings.Fields(string(route)), []string{"congctl", "lock", o.congestionControl})...).Run()
}

func (o options) printReports(reports []report) {
	var total report
	for _, device := range reports {
		for kind := range kindCount {
			total.Latencies[kind] = append(total.Latencies[kind], device.Latencies[kind]...)
			total.SentCounts[kind] += device.SentCounts[kind]
			total.ReceivedBytes[kind] += device.ReceivedBytes[kind]
		}
		total.ClosedLinkCount += device.ClosedLinkCount
	}
	for kind, name := range [...]string{kindControl: "control", kindEdit: "edit", kindDocument: "document"} {
		if latencies := total.Latencies[kind]; total.SentCounts[kind] > 0 {
			slices.Sort(latencies)
			formatQuantile := func(fraction float64) string {
				if index := int(fraction * float64(total.SentCounts[kind]-1)); index < len(latencies) {
					return fmt.Sprint(latencies[index].Milliseconds())
				}
				return "unfinished"
			}
			fmt.Printf("%s p50/p90/p99 %s/%s/%s ms | ", name, formatQuantile(0.5), formatQuantile(0.9), formatQuantile(0.99))
		}
	}
	megabits := o.megabits
	if o.isMesh {
		megabits += float64(o.remoteCount) * o.remoteMegabits
	}
	getShare := func(byteCount int64) float64 { return float64(byteCount) * 8e-4 / megabits / o.duration.Seconds() }
	fmt.Printf("bulk %.0f%% return %.0f%% edits %.0f%% foreign %.0f%% | closed links %d | announced Mbit/s: home %d, remote %d\n",
		getShare(total.ReceivedBytes[kindBulk]), getShare(total.ReceivedBytes[kindReturnBulk]),
		getShare(total.ReceivedBytes[kindEdit]+total.ReceivedBytes[kindDocument]),
		getShare(total.ReceivedBytes[kindForeign]), total.ClosedLinkCount, reports[0].UploadRate*8/1e6, reports[o.deviceCount].UploadRate*8/1e6)
}
