package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const tablePath = projectName + "/shots.csv"

func listMergeBenchmarks() []Benchmark {
	return []Benchmark{{
		Name: "table-merge", Targets: []string{"T29"}, Pmesh: measureTableMerge,
		Description: "300 offline peers each change one row of a 5,000-row CSV file, then reconnect",
	}}
}

func generateShotRow(index int) string {
	return fmt.Sprintf("A%03dC%03d,scene %d,take %d,\"%s, handheld\"\r\n", index/100, index%100, index/40, index%7, rand.Text())
}

func putTable(ctx context.Context, peer *launcher.Peer, rows []string) error {
	_, err := peer.Client().PutFile(ctx, tablePath, strings.NewReader(strings.Join(rows, "")), client.PutOptions{})
	return err
}

// waitForTable waits until each peer lists one file, and has served it with rows.
func waitForTable(ctx context.Context, peers []*launcher.Peer, rows []string) error {
	expected := []byte(strings.Join(rows, ""))
	return launcher.RunParallel(ctx, peers, func(ctx context.Context, peer *launcher.Peer) error {
		return launcher.WaitUntil(ctx, func() error {
			root, err := peer.Client().GetEntry(ctx, projectName, client.ListOptions{Limit: 2})
			if err != nil {
				return err
			}
			if len(root.Entries) != 1 || !root.Entries[0].Complete {
				return fmt.Errorf("%s does not list exactly one complete file", peer.Name)
			}
			actual, err := peer.Client().ReadFile(ctx, tablePath, client.ReadOptions{})
			if err == nil && !bytes.Equal(expected, actual) {
				err = fmt.Errorf("the table on %s differs from the expected rows", peer.Name)
			}
			return err
		})
	})
}

// editTableOffline pauses the peers, and lets each change its own row. It returns the rows with all changes.
func editTableOffline(ctx context.Context, peers []*launcher.Peer, base []string) ([]string, error) {
	if err := launcher.RunParallel(ctx, peers, func(ctx context.Context, peer *launcher.Peer) error { return setPaused(ctx, peer, true) }); err != nil {
		return nil, err
	}
	merged := slices.Clone(base)
	return merged, launcher.RunParallel(ctx, peers, func(ctx context.Context, peer *launcher.Peer) error {
		rows, index := slices.Clone(base), 1+peer.Index*((len(base)-1)/len(peers))
		rows[index] = generateShotRow(index)
		merged[index] = rows[index]
		return putTable(ctx, peer, rows)
	})
}

func measureTableMerge(ctx context.Context, t *Trial) error {
	peers, err := t.StartKeepers(ctx, t.ScaleCount(300, 3), 0)
	if err != nil {
		return err
	}
	rows := []string{"clip,scene,take,note\r\n"}
	for len(rows) <= max(5000, len(peers)) {
		rows = append(rows, generateShotRow(len(rows)))
	}
	if err := putTable(ctx, peers[0], rows); err != nil {
		return err
	}
	if err := waitForTable(ctx, peers, rows); err != nil {
		return err
	}
	before, err := peers[0].Client().GetProject(ctx, projectName)
	if err != nil {
		return err
	}
	if rows, err = editTableOffline(ctx, peers, rows); err != nil {
		return err
	}
	t.StartProfiles(ctx, peers[len(peers)/2], peers[len(peers)-1])
	start := time.Now()
	if err := launcher.RunParallel(ctx, peers, func(ctx context.Context, peer *launcher.Peer) error { return setPaused(ctx, peer, false) }); err != nil {
		return err
	}
	if err := waitForTable(ctx, peers, rows); err != nil {
		return err
	}
	t.RecordValue(Metric{"T29", "300 offline edits of one table: from reconnecting until every peer serves one file with all of them", "s", "20 s", ""}, time.Since(start).Seconds())
	// The count includes the records of the devices whose turn comes last.
	if err := timing.Sleep(ctx, time.Duration(t.ScaleCount(25, 0))*time.Second); err != nil {
		return err
	}
	if err := launcher.WaitForProject(ctx, projectName, peers...); err != nil {
		return err
	}
	after, err := peers[0].Client().GetProject(ctx, projectName)
	if err != nil {
		return err
	}
	t.RecordValue(Metric{"T29", "Merge claims for that", "claims", "600", ""}, float64(after.ClaimCount-before.ClaimCount-int64(len(peers))))
	return waitForTable(ctx, peers, rows)
}
