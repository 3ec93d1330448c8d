package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// addRandomClaim signs one claim by a random actor, entitled or not. A few keys are admitted many times.
func addRandomClaim(m *testMesh, random *rand.Rand, builder *Catalog, actors []actor) []actor {
	author, target := actors[random.IntN(len(actors))], actors[random.IntN(len(actors))]
	var retained []blob.Ref
	for _, signed := range m.claims {
		if random.IntN(3) > 0 {
			retained = append(retained, signed.Ref)
		}
	}
	collidingTime := time.Unix(0, random.Int64N(4))
	switch choice := random.IntN(30); {
	case choice < 15:
		return append(actors, m.admitDevice(author, fmt.Sprint("device-", random.IntN(16)), fmt.Sprint("member-", random.IntN(2)), random.IntN(2) == 0))
	case choice < 19:
		m.revokeDevice(author, target, retained...)
	case choice < 20:
		m.signOperation(m.recovery, encodeRecovery(target.Device, retained))
	case choice < 22:
		m.signBody(author, builder.BuildKeepAll(collidingTime))
	default:
		m.signBody(author, builder.BuildSubscriptions([]string{fmt.Sprint("project-", random.IntN(2))}, Mode(random.IntN(3)), collidingTime)[0])
	}
	return actors
}

func formatState(c *Catalog) string {
	state := fmt.Sprintln(c.ListDevices())
	for _, project := range c.ListProjects() {
		subscribers := c.ListSubscribers(project.ID)
		slices.SortFunc(subscribers, func(a, b Subscriber) int { return a.Device.Compare(b.Device) })
		state += fmt.Sprintln(project, subscribers)
	}
	return state
}

func TestStateIsIndependentOfArrivalOrder(t *testing.T) {
	var memberCount, deviceCount int
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newTestMesh(t, testChunkSize)
		builder, actors := m.newEmptyCatalog(m.founder), []actor{m.founder, m.recovery}
		for range 60 {
			actors = addRandomClaim(m, random, builder, actors)
		}
		lostIndex := random.IntN(len(m.claims))
		m.claims = slices.Delete(m.claims, lostIndex, lostIndex+1)
		reference := m.newSyncedCatalog(m.founder)
		reference.evaluateGrants()
		expected := formatState(reference)
		memberCount, deviceCount = memberCount+len(listMemberNames(reference.ListDevices())), deviceCount+len(reference.ListDevices())
		for range 8 {
			deliveries := slices.Concat(m.claims, m.claims[random.IntN(len(m.claims)):])
			random.Shuffle(len(deliveries), func(i, j int) { deliveries[i], deliveries[j] = deliveries[j], deliveries[i] })
			shuffled := m.newEmptyCatalog(m.founder)
			for batch := range slices.Chunk(deliveries, 1+random.IntN(3)) {
				shuffled.Apply(batch)
			}
			if actual := formatState(shuffled); actual != expected {
				t.Fatalf("seed %d:\nexpected %s\nactual %s", seed, expected, actual)
			}
		}
	}
	if memberCount < deviceCount/4 || memberCount > deviceCount*3/4 {
		t.Fatalf("expected the generator to mix members and revoked devices, actual %d members of %d", memberCount, deviceCount)
	}
}
