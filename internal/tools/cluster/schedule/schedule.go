// Package schedule reads and writes the timed requests and faults that a cluster run replays.
package schedule

import (
	"encoding/json"
	"fmt"
	"time"
)

// SetupTimeMS is the time of the steps that run, and converge, before the clock starts.
const SetupTimeMS = -1

// Schedule is a header and its steps in time order.
type Schedule struct {
	Header
	Steps []Step
}

// Header describes the mesh. Peers[i].Peer is i.
type Header struct {
	DurationMS float64  `json:"duration_ms"`
	ChunkSize  int64    `json:"chunk_size"`
	Projects   []string `json:"projects"`
	Peers      []Peer   `json:"peers"`
	// Households, if not empty, puts each peer on a LAN with a limited link.
	Households []Household `json:"households,omitempty"`
	RoundTrips []RoundTrip `json:"round_trips,omitempty"`
	// PrivateProjects are accessible only to the households of their subscribers, and the first.
	PrivateProjects []string `json:"private_projects,omitempty"`
	// Features are exercised beside the steps, by random actions that derive from FeatureSeed.
	Features    []Feature `json:"features,omitempty"`
	FeatureSeed uint64    `json:"feature_seed,omitempty"`
}

// Feature is a part of the product that steps do not reach.
type Feature string

// The features.
const (
	FeatureDocuments  Feature = "documents"
	FeatureEviction   Feature = "eviction"
	FeatureFolders    Feature = "folders"
	FeaturePurges     Feature = "purges"
	FeatureRevocation Feature = "revocation"
	FeatureSaves      Feature = "saves"
	FeatureVersions   Feature = "versions"
	// FeaturePool and FeatureTheft revoke some of the schedule's peers, so each excludes the other features.
	FeaturePool  Feature = "pool"
	FeatureTheft Feature = "theft"
	// FeatureMixed applies several of the other features to one project, and excludes them too.
	FeatureMixed Feature = "mixed"
	// FeatureSubscriptions keeps its peers catching up, which would disturb the other features.
	FeatureSubscriptions Feature = "subscriptions"
	// FeatureLocks excludes the others, because their workloads lose disks.
	FeatureLocks Feature = "locks"
)

// exclusiveFeatures can only be used alone.
var exclusiveFeatures = []Feature{FeatureLocks, FeatureMixed, FeaturePool, FeatureSubscriptions, FeatureTheft}

// ListFeatures returns the features that can be combined.
func ListFeatures() []Feature {
	return []Feature{FeatureDocuments, FeatureEviction, FeatureFolders, FeaturePurges, FeatureRevocation, FeatureSaves, FeatureVersions}
}

// Peer describes one peer's subscriptions and clock.
type Peer struct {
	Peer          int      `json:"peer"`
	Keeps         Keeps    `json:"keeps"`
	Follows       []string `json:"follows,omitempty"`
	ClockOffsetMS float64  `json:"clock_offset_ms"`
	// Capacity, in bytes, makes the peer a host of all projects unless it is 0.
	Capacity int64 `json:"capacity,omitempty"`
	// Household is an index of Header.Households, or 0 if that is empty.
	Household int `json:"household"`
}

// Keeps is a list of project names, or the string "all" in JSON.
type Keeps struct {
	All      bool
	Projects []string
}

// MarshalJSON implements json.Marshaler.
func (k Keeps) MarshalJSON() ([]byte, error) {
	if k.All {
		return json.Marshal("all")
	}
	return json.Marshal(append([]string{}, k.Projects...))
}

// UnmarshalJSON implements json.Unmarshaler.
func (k *Keeps) UnmarshalJSON(data []byte) error {
	*k = Keeps{All: string(data) == `"all"`}
	if !k.All && json.Unmarshal(data, &k.Projects) != nil {
		return fmt.Errorf(`keeps is %.80s, expected a list of names or "all"`, data)
	}
	return nil
}

// Subscribers lists the peers of one project, each list in ascending order.
type Subscribers struct {
	Keepers, Followers []int
}

// ListSubscribers returns the subscribers of each project.
func (h Header) ListSubscribers() map[string]Subscribers {
	result := make(map[string]Subscribers, len(h.Projects))
	for _, peer := range h.Peers {
		kept := peer.Keeps.Projects
		if peer.Keeps.All {
			kept = h.Projects
		}
		for _, project := range kept {
			result[project] = Subscribers{append(result[project].Keepers, peer.Peer), result[project].Followers}
		}
		for _, project := range peer.Follows {
			result[project] = Subscribers{result[project].Keepers, append(result[project].Followers, peer.Peer)}
		}
	}
	return result
}

// Operation is the kind of a step.
type Operation string

// The requests.
const (
	Put       Operation = "put"
	Overwrite Operation = "overwrite"
	Tag       Operation = "tag"
	Untag     Operation = "untag"
	Move      Operation = "move"
	Delete    Operation = "delete"
	Read      Operation = "read"
)

// The faults.
const (
	Kill         Operation = "kill"
	Restart      Operation = "restart"
	Pause        Operation = "pause"
	Resume       Operation = "resume"
	WipeDisk     Operation = "wipe_disk"
	SnapshotDisk Operation = "snapshot_disk"
	RestoreDisk  Operation = "restore_disk"
	Partition    Operation = "partition"
	Heal         Operation = "heal"
)

// HasContent reports whether the operation uploads a file.
func (o Operation) HasContent() bool { return o == Put || o == Overwrite }

// IsMutation reports whether the operation is a request that writes a claim.
func (o Operation) IsMutation() bool {
	return o.HasContent() || o == Tag || o == Untag || o == Move || o == Delete
}

// IsRequest reports whether the operation is sent to a peer's API.
func (o Operation) IsRequest() bool { return o.IsMutation() || o == Read }

// KillsPeer reports whether the operation leaves its peer without a process.
func (o Operation) KillsPeer() bool {
	return o == Kill || o == WipeDisk || o == SnapshotDisk || o == RestoreDisk
}

// IsPeerFault reports whether the operation acts on one peer's process or disk.
func (o Operation) IsPeerFault() bool {
	return o.KillsPeer() || o == Restart || o == Pause || o == Resume
}

// IsNetworkFault reports whether the operation replaces the partition.
func (o Operation) IsNetworkFault() bool { return o == Partition || o == Heal }

// ResetsConvergence reports whether the operation can give the running peers something new to exchange.
// A resume counts as a restart, and a partition as a heal of the previous one.
func (o Operation) ResetsConvergence() bool {
	return o.IsMutation() || o.IsNetworkFault() || o == Restart || o == Resume
}

// Step is one request or fault. Operation determines which other fields apply.
type Step struct {
	TimeMS    float64   `json:"time_ms"`
	Operation Operation `json:"operation"`
	Peer      int       `json:"peer"`
	Project   string    `json:"project,omitempty"`
	Path      string    `json:"path,omitempty"`
	Content
	Tag                string  `json:"tag,omitempty"`
	Destination        string  `json:"destination,omitempty"`
	DestinationProject string  `json:"destination_project,omitempty"`
	Groups             [][]int `json:"groups,omitempty"`
	// RecordsState makes a read also get the project's state before and after the entry.
	RecordsState bool `json:"record_state,omitempty"`
	// WaitMS is how long a read waits for incomplete content. 0 selects the peer's default.
	WaitMS uint32 `json:"wait_ms,omitempty"`
}

// IsSetup reports whether the step runs before the clock starts.
func (s Step) IsSetup() bool { return s.TimeMS == SetupTimeMS }

// ConvertMilliseconds converts a value of a field whose name ends in _ms.
func ConvertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
