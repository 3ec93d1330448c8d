package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// The nominal size of the workload "households".
const (
	nominalPeerCount      = 600
	nominalHouseholdCount = 140
	nominalProjectCount   = 60
	nominalLargestCrew    = 60
	nominalEditRate       = 40
	nominalDuration       = 150 * time.Second
)

const (
	membersProject                     = "all-members"
	minHouseholdSize, maxHouseholdSize = 3, 6
	hostCapacity                       = 8_000_000_000
	slowMbit, mediumMbit, fastMbit     = 20, 100, 500
)

// HouseholdOptions vary the workload "households". The zero value selects the defaults.
type HouseholdOptions struct {
	// SlowDownloadMbit is the download rate of the households with the slowest uplink. 0 is their upload rate.
	SlowDownloadMbit float64
	// DocumentRate is the number of documents of 1 to 3 MB that are rewritten each second, and then read by a follower.
	DocumentRate float64
	// AuthorScale multiplies the number of footage authors. 0 is 1.
	AuthorScale float64

	// HasPrivateProjects makes every third project private.
	HasPrivateProjects bool

	OmitsFootage, OmitsChurn, OmitsHosts bool
}

// householdGroups lists the households at the nominal size.
var householdGroups = []struct {
	site        string
	mbit, count int
}{
	{"home", fastMbit, 9}, {"home", mediumMbit, 21}, {"home", slowMbit, 30},
	{"near", fastMbit, 5}, {"near", mediumMbit, 12}, {"near", slowMbit, 18},
	{"coast", fastMbit, 5}, {"coast", mediumMbit, 10}, {"coast", slowMbit, 15},
	{"abroad", fastMbit, 2}, {"abroad", mediumMbit, 6}, {"abroad", slowMbit, 7},
}

func listRoundTrips() []schedule.RoundTrip {
	const localMS = 15
	between := func(first, second string, milliseconds float64) schedule.RoundTrip {
		return schedule.RoundTrip{Sites: [2]string{first, second}, MS: milliseconds}
	}
	return []schedule.RoundTrip{
		between("home", "home", localMS), between("near", "near", localMS),
		between("coast", "coast", localMS), between("abroad", "abroad", localMS),
		between("home", "near", 20), between("home", "coast", 70), between("near", "coast", 60),
		between("home", "abroad", 150), between("near", "abroad", 140), between("coast", "abroad", 80),
	}
}

type deviceKind int

const (
	server deviceKind = iota
	desktop
	laptop
)

// crew is the subscribers of one project.
type crew struct {
	project          string
	peers, followers []int
	// writers are the peers that are not servers, from the busiest to the least busy.
	writers []int
	// author saves the project's footage if hasAuthor is set.
	author    int
	hasAuthor bool
}

// householdBuilder builds the main job. The duration has three phases: edits alone, the start of the churn, and
// edits beside churn and footage.
type householdBuilder struct {
	*builder
	HouseholdOptions
	// sizeScale is 1 at the nominal number of peers, and timeScale at the nominal duration.
	sizeScale, timeScale float64
	kinds                []deviceKind
	householdPeers       [][]int
	// crews is ordered from the largest to the smallest, and lacks sharedCrew.
	crews      []*crew
	sharedCrew *crew
}

func buildHouseholds(base *builder) {
	b := &householdBuilder{
		builder: base, HouseholdOptions: base.options.Households,
		sizeScale: float64(len(base.Peers)) / nominalPeerCount, timeScale: base.options.Duration.Seconds() / nominalDuration.Seconds(),
	}
	b.ChunkSize, b.RoundTrips = 2<<20, listRoundTrips()
	// Each part has its own random stream, so that an option changes no other part.
	for stream, addPart := range []func(){b.addHouseholds, b.addCrews, b.addFootage, b.addLaptopChurn, b.addEdits, b.addDocuments} {
		b.random = rand.New(rand.NewPCG(b.options.Seed, uint64(stream)))
		addPart()
	}
	for index := 1; b.HasPrivateProjects && index < len(b.Projects); index += 3 {
		b.PrivateProjects = append(b.PrivateProjects, b.Projects[index])
	}
}

// getLoadScale scales the largest crew and the edit rate. Below the nominal size, both shrink by the square root,
// which keeps the edits that each peer receives nearly constant.
func (b *householdBuilder) getLoadScale() float64 { return max(b.sizeScale, math.Sqrt(b.sizeScale)) }

func (b *householdBuilder) addHouseholds() {
	count := max(1, int(math.Round(nominalHouseholdCount*b.sizeScale)), (len(b.Peers)+maxHouseholdSize-1)/maxHouseholdSize)
	var nominal []schedule.Household
	for _, group := range householdGroups {
		household := schedule.Household{Site: group.site, UploadMbit: float64(group.mbit), DownloadMbit: float64(group.mbit)}
		if group.mbit == slowMbit {
			household.DownloadMbit = cmp.Or(b.SlowDownloadMbit, slowMbit)
		}
		nominal = append(nominal, slices.Repeat([]schedule.Household{household}, group.count)...)
	}
	for index := range count {
		b.Households = append(b.Households, nominal[index*len(nominal)/count])
	}
	sizes := slices.Repeat([]int{minHouseholdSize}, count)
	for remaining := len(b.Peers) - count*minHouseholdSize; remaining > 0; {
		if index := b.random.IntN(count); sizes[index] < maxHouseholdSize {
			sizes[index]++
			remaining--
		}
	}
	for household, size := range sizes {
		kinds := slices.Repeat([]deviceKind{laptop}, size)
		if kinds[0] = server; b.random.Float64() < 0.7 {
			kinds[1] = desktop
		}
		for _, kind := range kinds {
			peer := &b.Peers[len(b.kinds)]
			if peer.Household = household; kind == server && !b.OmitsHosts {
				peer.Capacity = hostCapacity
			}
			b.kinds = append(b.kinds, kind)
		}
	}
	b.householdPeers = b.ListHouseholdPeers()
}

func (b *householdBuilder) addCrews() {
	const minCrewSize, crewExponent = 3, 0.73
	largestSize := nominalLargestCrew * min(1, b.getLoadScale())
	for rank := 1; rank <= max(2, int(math.Round(nominalProjectCount*b.sizeScale))); rank++ {
		// Above the nominal size, each nominal crew occurs several times.
		nominalRank := math.Ceil(float64(rank) / max(1, b.sizeScale))
		peers := b.drawCrew(max(minCrewSize, int(math.Round(largestSize/math.Pow(nominalRank, crewExponent)))))
		followers := slices.DeleteFunc(slices.Clone(peers[:len(peers)-1]), func(peer int) bool {
			return b.kinds[peer] != laptop || b.random.IntN(2) == 0
		})
		b.crews = append(b.crews, b.addCrew(fmt.Sprintf("film-%02d", rank), peers, followers))
	}
	b.sharedCrew = b.addCrew(membersProject, slices.Concat(b.householdPeers...), nil)
}

// drawCrew returns up to size peers, one to three of each of at least two households. The first is a server.
func (b *householdBuilder) drawCrew(size int) (peers []int) {
	for _, household := range b.random.Perm(len(b.Households)) {
		server, workstations := b.householdPeers[household][0], b.householdPeers[household][1:]
		devices := b.drawSubset(workstations, 1+b.random.IntN(3)/2)
		if b.random.Float64() < 0.4 || len(peers) == 0 {
			devices = slices.Insert(devices, 0, server)
		}
		if peers = append(peers, devices[:min(len(devices), size-len(peers), size-1)]...); len(peers) == size {
			break
		}
	}
	return peers
}

func (b *householdBuilder) addCrew(project string, peers, followers []int) *crew {
	keepers := slices.DeleteFunc(slices.Clone(peers), func(peer int) bool { return slices.Contains(followers, peer) })
	b.addProject(project, keepers)
	for _, peer := range followers {
		b.Peers[peer].Follows = append(b.Peers[peer].Follows, project)
	}
	for _, directory := range []string{"edit", "footage", "documents"} {
		b.addPut(schedule.SetupTimeMS, slices.Min(keepers), project, directory+"/index.bin", 1000)
	}
	writers := slices.DeleteFunc(b.drawSubset(peers, len(peers)), func(peer int) bool { return b.kinds[peer] == server })
	return &crew{project: project, peers: peers, followers: followers, writers: writers}
}

func (b *householdBuilder) getHousehold(peer int) schedule.Household {
	return b.Households[b.Peers[peer].Household]
}
