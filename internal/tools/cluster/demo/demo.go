// Package demo shows replication, deduplication, the merge of offline edits and the repair of a pool on real peers.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	project   = "harbor"
	chunkSize = 64 << 10
	clipSize  = 24 << 20
	timeout   = 5 * time.Minute

	originalCut = "Scene 1: open on the harbor.\n"
	studioCut   = "Scene 1: open on the harbor at dawn.\n"
	laptopCut   = "Scene 1: open on the lighthouse.\n"
	callSheet   = "Call time 06:00.\n"
	laterSheet  = "Call time 05:30, bring rain covers.\n"
)

// Indexes of the peers.
const (
	studio = iota
	archive
	editSuite
	camera
	laptop
)

type demo struct {
	output  io.Writer
	cluster *launcher.Cluster
	// peers keep the first project, and hosts share the second.
	peers, hosts []*launcher.Peer
	// clip is the sample footage, and revisedClip the same with bytes inserted in the middle.
	clip, revisedClip []byte
}

// Run starts the peers with options, narrates each step to output, and fails if a result is wrong.
func Run(ctx context.Context, options launcher.Options, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	options.ChunkSize = chunkSize
	for index, name := range []string{studio: "studio", archive: "archive", editSuite: "edit-suite", camera: "camera", laptop: "laptop"} {
		options.Peers = append(options.Peers, launcher.PeerSpec{Index: index, Name: name})
	}
	cluster, err := launcher.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()

	d := &demo{output: output, cluster: cluster, peers: cluster.Peers()}
	if d.clip, err = io.ReadAll(schedule.Content{Size: clipSize, Seed: schedule.NewSeed(1)}.NewReader()); err != nil {
		return err
	}
	d.revisedClip = slices.Concat(d.clip[:clipSize/2], []byte("title card"), d.clip[clipSize/2:])
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Five peers form a mesh, each with its own process, port and directory", d.createProject},
		{"A file saved on one peer becomes readable on all", d.replicateFiles},
		{"Equal content is stored and sent once", d.deduplicateFiles},
		{"Separated peers change the same files", d.editSeparately},
		{"They reconnect and merge", d.reconnectPeers},
		{"Every peer has the same result", d.verifyPeers},
		{"Five more members lend space to a pool", d.startHosts},
		{"The pool holds a project that fits on no host", d.fillPool},
		{"A host is lost, and the others replace its copies", d.replaceHost},
	} {
		fmt.Fprintf(output, "\n%d. %s\n\n", index+1, step.title)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return nil
}

func (d *demo) printAction(peer int, description string) {
	d.printPeerLine(d.peers[peer].Name, description)
}

func (d *demo) printPeerLine(name, description string) {
	fmt.Fprintf(d.output, "   %-11s %s\n", name, description)
}

func (d *demo) printResult(description string) { fmt.Fprintf(d.output, "   -> %s\n", description) }

func formatSize(size int64) string { return humanize.IBytes(uint64(size)) }

// action is a change on one peer.
type action struct {
	peer        int
	description string
	send        func(context.Context, *client.Client) error
}

func newPut(peer int, path string, content []byte) action {
	detail := formatSize(int64(len(content)))
	if len(content) < chunkSize {
		detail = fmt.Sprintf("%q", bytes.TrimSpace(content))
	}
	return action{peer, fmt.Sprintf("put  %-30s %s", path, detail), func(ctx context.Context, api *client.Client) error {
		_, err := api.PutFile(ctx, project+"/"+path, bytes.NewReader(content), client.PutOptions{})
		return err
	}}
}

// runActions returns the time from the first action until peers have all results.
func (d *demo) runActions(ctx context.Context, peers []*launcher.Peer, actions ...action) (time.Duration, error) {
	start := time.Now()
	for _, action := range actions {
		d.printAction(action.peer, action.description)
		if err := action.send(ctx, d.peers[action.peer].Client()); err != nil {
			return 0, err
		}
	}
	err := launcher.WaitForProject(ctx, project, peers...)
	return time.Since(start).Round(time.Millisecond), err
}

func (d *demo) createProject(ctx context.Context) error {
	for index, peer := range d.peers {
		d.printAction(index, fmt.Sprintf("pid %-8d %s", peer.ProcessID(), peer.Endpoint.Listen))
	}
	if err := launcher.CreateProject(ctx, project, d.peers...); err != nil {
		return err
	}
	d.printResult(fmt.Sprintf("all keep the project %q", project))
	return nil
}

func (d *demo) replicateFiles(ctx context.Context) error {
	elapsed, err := d.runActions(ctx, d.peers,
		newPut(camera, "footage/take-1.mov", d.clip),
		newPut(studio, "cut.txt", []byte(originalCut)),
		newPut(studio, "call-sheet.txt", []byte(callSheet)))
	if err == nil {
		d.printResult(fmt.Sprintf("verified and on disk on all five peers after %s", elapsed))
	}
	return err
}

func (d *demo) deduplicateFiles(ctx context.Context) error {
	before, err := d.peers[archive].Client().GetStatus(ctx)
	if err != nil {
		return err
	}
	copied, revised := newPut(editSuite, "selects/take-1.mov", d.clip), newPut(editSuite, "selects/take-1-titled.mov", d.revisedClip)
	copied.description += ", a copy"
	revised.description += ", with 10 bytes inserted in the middle"
	if _, err := d.runActions(ctx, d.peers, copied, revised); err != nil {
		return err
	}
	after, err := d.peers[archive].Client().GetStatus(ctx)
	if err != nil {
		return err
	}
	storedBytes := after.StoredBytes - before.StoredBytes
	if storedBytes > clipSize/10 {
		return fmt.Errorf("the store grew by %d bytes, expected at most %d", storedBytes, clipSize/10)
	}
	d.printResult(fmt.Sprintf("for %s of new files, archive received %s and stored %s",
		formatSize(2*clipSize), formatSize(after.ReceivedBytes-before.ReceivedBytes), formatSize(storedBytes)))
	return nil
}

// editSeparately runs the two sides in turn, which separates them without a packet filter.
func (d *demo) editSeparately(ctx context.Context) error {
	d.peers[laptop].Kill()
	d.printResult("laptop is killed; the other four carry on")
	_, err := d.runActions(ctx, d.peers[:laptop],
		newPut(studio, "cut.txt", []byte(studioCut)),
		action{studio, "rm   call-sheet.txt", func(ctx context.Context, api *client.Client) error {
			_, err := api.Delete(ctx, project+"/call-sheet.txt", client.DeleteOptions{})
			return err
		}},
		action{editSuite, "mv   footage day-1", func(ctx context.Context, api *client.Client) error {
			_, err := api.Move(ctx, project+"/footage", project+"/day-1")
			return err
		}})
	if err != nil {
		return err
	}
	for _, peer := range d.peers[:laptop] {
		peer.Kill()
	}
	d.printResult("those four are killed; laptop starts alone and has seen none of that")
	if err := d.peers[laptop].Start(ctx); err != nil {
		return err
	}
	_, err = d.runActions(ctx, d.peers[laptop:],
		newPut(laptop, "cut.txt", []byte(laptopCut)),
		newPut(laptop, "call-sheet.txt", []byte(laterSheet)),
		action{laptop, fmt.Sprintf("tag  %-30s best-take", "footage/take-1.mov"), func(ctx context.Context, api *client.Client) error {
			_, err := api.UpdateMetadata(ctx, project+"/footage/take-1.mov", apitype.MetadataUpdate{AddTags: []string{"best-take"}})
			return err
		}})
	return err
}

func (d *demo) reconnectPeers(ctx context.Context) error {
	start := time.Now()
	err := launcher.RunParallel(ctx, d.peers[:laptop], func(ctx context.Context, peer *launcher.Peer) error { return peer.Start(ctx) })
	if err == nil {
		err = launcher.WaitForProject(ctx, project, d.peers...)
	}
	if err == nil {
		d.printResult(fmt.Sprintf("the four restarted, and all five had converged after %s", time.Since(start).Round(time.Millisecond)))
	}
	return err
}
