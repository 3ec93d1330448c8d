package push_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// The rates are in bytes per second.
	homeRate, fiberRate = 2_500_000, 62_500_000
	editsPerSecond      = 8
)

// crew is one project whose push tree is built. Each node is a household of its own.
type crew struct {
	*simtest.Mesh
	t          *testing.T
	project    claim.ProjectID
	households []*simtest.Household
	random     *rand.Rand
	editCount  int
}

// runCrew calls test with one node for each rate, of which the first keeperCount keep the project. Rates that fall
// make the index of a node its rank.
func runCrew(t *testing.T, rates []int, keeperCount int, test func(c *crew)) {
	simtest.RunWithChunkSize(t, len(rates), tree.DefaultMeanChunkSize, func(t *testing.T, mesh *simtest.Mesh) {
		c := &crew{Mesh: mesh, t: t, random: rand.New(rand.NewPCG(1, 2))}
		for index, rate := range rates {
			c.households = append(c.households, mesh.CreateHousehold(rate, mesh.Nodes[index]))
		}
		c.project = mesh.CreateProject("film", mesh.Nodes[:keeperCount]...)
		mesh.Nodes[0].PutFile(c.project, "first", []byte("first"))
		mesh.Advance(20 * time.Second)
		test(c)
	})
}

// listRates returns fastCount falling fast rates, and then slowCount slow ones.
func listRates(fastCount, slowCount int) (rates []int) {
	for index := range fastCount {
		rates = append(rates, fiberRate-index)
	}
	return append(rates, slices.Repeat([]int{homeRate}, slowCount)...)
}

// measureEdits saves new files of 5 to 300 kB on random nodes for duration. It returns the sorted times until each
// was readable on each of nodes, and the size of all files.
func (c *crew) measureEdits(nodes []*simtest.Node, duration time.Duration) (times []time.Duration, savedBytes int64) {
	var subscriptions []*event.Subscription
	for _, node := range nodes {
		subscriptions = append(subscriptions, node.Bus.Subscribe(event.Filter{Project: c.project, Types: []event.Type{event.Readable}}, 1<<16))
	}
	saveTimes := map[blob.Ref]time.Time{}
	for range duration * editsPerSecond / time.Second {
		c.editCount++
		author, size := nodes[c.random.IntN(len(nodes))], int(5000*math.Pow(60, c.random.Float64()))
		saveTimes[author.PutFile(c.project, fmt.Sprint("edit", c.editCount), testutil.GenerateBytes(c.editCount, size)).Claim] = time.Now()
		savedBytes += int64(size)
		c.Advance(time.Second / editsPerSecond)
	}
	c.WaitUntilSynced(c.project, nodes...)
	for _, subscription := range subscriptions {
		events, _ := subscription.TakeEvents()
		for _, readable := range events {
			if saveTime, isEdit := saveTimes[readable.Claim]; isEdit {
				times = append(times, readable.Time.Sub(saveTime))
			}
		}
	}
	testutil.RequireEqual(c.t, len(saveTimes)*len(nodes), len(times))
	slices.Sort(times)
	c.t.Logf("p50 %v, p90 %v, p99 %v, last %v", getPercentile(times, 50), getPercentile(times, 90), getPercentile(times, 99), slices.Max(times))
	return times, savedBytes
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[len(sorted)*percent/100].Round(time.Millisecond)
}

func (c *crew) sumSentBytes() (total int64) {
	for _, household := range c.households {
		total += household.SentBytes()
	}
	return total
}

func requireAtMost[T cmp.Ordered](t *testing.T, name string, limit, actual T) {
	t.Helper()
	t.Logf("%s: %v", name, actual)
	if actual > limit {
		t.Fatalf("%s: expected at most %v, actual %v", name, limit, actual)
	}
}
