package demo

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	pooledProject   = "lighthouse"
	pooledClipCount = 20
	pooledClipSize  = 1 << 20
	pooledCopyCount = 3
	// hostCapacity is less than the project, and enough for all its copies on four hosts.
	hostCapacity = 18 << 20
)

var hostMembers = []string{"ana", "ben", "cho", "dee", "eli"}

func formatClipPath(index int) string { return fmt.Sprintf("%s/clip-%02d.mov", pooledProject, index+1) }

func newClipReader(index int) io.Reader {
	return schedule.Content{Size: pooledClipSize, Seed: schedule.NewSeed(int64(100 + index))}.NewReader()
}

func (d *demo) startHosts(ctx context.Context) error {
	if err := launcher.CreateProject(ctx, pooledProject, d.peers[camera]); err != nil {
		return err
	}
	// The hosts receive the catalog from studio, which invites them.
	if err := launcher.WaitForCatalog(ctx, d.peers...); err != nil {
		return err
	}
	for index, member := range hostMembers {
		invite, err := d.peers[studio].Client().CreateInvite(ctx, apitype.InviteRequest{Member: member})
		if err != nil {
			return err
		}
		added, err := d.cluster.AddInvitedPeers(ctx, invite.Invite, launcher.PeerSpec{Index: len(d.peers) + index, Name: member + "-nas"})
		if err != nil {
			return err
		}
		host := added[0]
		if err := launcher.WaitForCatalog(ctx, d.peers[studio], host); err != nil {
			return err
		}
		d.printPeerLine(host.Name, fmt.Sprintf("pool join --capacity %dMiB %s", hostCapacity>>20, pooledProject))
		if _, err := host.Client().JoinPool(ctx, apitype.PoolJoinRequest{CapacityBytes: hostCapacity, Projects: []string{pooledProject}}); err != nil {
			return err
		}
		d.hosts = append(d.hosts, host)
	}
	return launcher.WaitForCatalog(ctx, d.cluster.Peers()...)
}

func (d *demo) fillPool(ctx context.Context) error {
	start, api := time.Now(), d.peers[camera].Client()
	d.printAction(camera, fmt.Sprintf("put  %d clips in %s, %s in all", pooledClipCount, pooledProject, formatSize(pooledClipCount*pooledClipSize)))
	for index := range pooledClipCount {
		if _, err := api.PutFile(ctx, formatClipPath(index), newClipReader(index), client.PutOptions{}); err != nil {
			return err
		}
	}
	if err := d.waitForPool(ctx, start); err != nil {
		return err
	}
	d.printAction(camera, "evict "+pooledProject)
	if _, err := api.EvictPath(ctx, pooledProject); err != nil {
		return err
	}
	d.printResult("only the hosts have the clips now")
	return nil
}

// waitForPool waits until the hosts in d.hosts report all copies of all clips, and prints the share of each.
func (d *demo) waitForPool(ctx context.Context, start time.Time) error {
	api := d.peers[studio].Client()
	var status apitype.PoolStatus
	err := launcher.WaitUntil(ctx, func() error {
		health, err := api.GetHealth(ctx, apitype.HealthRequest{Projects: []string{pooledProject}})
		if err != nil {
			return err
		}
		if actual := health.Projects[0]; actual.State != apitype.HealthHealthy || actual.VersionCount != pooledClipCount || actual.HostCount != len(d.hosts) {
			return fmt.Errorf("%s is %s with %d versions on %d hosts: %q", pooledProject, actual.State, actual.VersionCount, actual.HostCount, actual.Reasons)
		}
		if status, err = api.GetPoolStatus(ctx); err == nil && status.UsedBytes < pooledCopyCount*pooledClipCount*pooledClipSize {
			return fmt.Errorf("the hosts use only %d bytes", status.UsedBytes)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, host := range status.Hosts {
		d.printPeerLine(host.Name, fmt.Sprintf("holds %2d clips, %s of %s", host.VersionCount, formatSize(host.UsedBytes), formatSize(host.CapacityBytes)))
	}
	d.printResult(fmt.Sprintf("health: every clip has %d copies after %s", pooledCopyCount, time.Since(start).Round(time.Millisecond)))
	return nil
}

func (d *demo) replaceHost(ctx context.Context) error {
	start, lost := time.Now(), d.hosts[0]
	lost.Kill()
	d.hosts = d.hosts[1:]
	d.printResult(lost.Name + " is killed")
	d.printAction(studio, "device revoke "+lost.Name)
	if _, err := d.peers[studio].Client().RevokeDevice(ctx, apitype.RevokeRequest{Device: lost.Name}); err != nil {
		return err
	}
	if err := d.waitForPool(ctx, start); err != nil {
		return err
	}
	// With all but one of a clip's holders gone, a read succeeds only if the repair has made real copies.
	for _, host := range d.hosts[:pooledCopyCount-1] {
		host.Kill()
		d.printResult(host.Name + " is killed too")
	}
	d.printAction(laptop, "project follow "+pooledProject)
	if err := d.peers[laptop].Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{pooledProject}, Mode: apitype.ModeFollow}); err != nil {
		return err
	}
	for index := range pooledClipCount {
		actual, err := d.peers[laptop].Client().ReadFile(ctx, formatClipPath(index), client.ReadOptions{Wait: time.Minute})
		if err != nil {
			return err
		}
		if expected, err := io.ReadAll(newClipReader(index)); err != nil {
			return err
		} else if !bytes.Equal(expected, actual) {
			return fmt.Errorf("%s does not have the expected bytes", formatClipPath(index))
		}
	}
	fmt.Fprintf(d.output, "\nWith three of five hosts lost, laptop read all %d clips from the pool, byte for byte.\n", pooledClipCount)
	return nil
}
