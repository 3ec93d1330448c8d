package history

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// encodeShard returns the history of one of two peers, which reports a claim and lists a child for each name.
func encodeShard(t testing.TB, peer int, names ...string) string {
	var output bytes.Buffer
	writer := NewWriter(&output, Header{Header: schedule.Header{ChunkSize: 64, Peers: []schedule.Peer{{Peer: 0}, {Peer: 1}}}, LocalPeers: []int{peer}})
	writer.WriteRecord(Record{Milestone: &Milestone{Phase: PhaseLoad}})
	read := &Request{Execution: Execution{Step: schedule.Step{Operation: schedule.Read, Peer: peer}}}
	for _, name := range names {
		writer.WriteEvents(peer, []apitype.Event{{Type: apitype.EventReadable, Claim: name}})
		read.Children = append(read.Children, &apitype.Entry{Name: name})
	}
	writer.WriteRecord(Record{Request: read})
	writer.WriteRecord(Record{Milestone: &Milestone{Phase: PhaseDone}})
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestMergeResolvesTheIDsOfEachShard(t *testing.T) {
	var merged History
	if err := merged.Merge(strings.NewReader(encodeShard(t, 0, "a", "b", "a") + encodeShard(t, 1, "b", "c"))); err != nil {
		t.Fatal(err)
	}
	var claims, children []string
	for _, batch := range merged.Events {
		claims = append(claims, merged.Claims[batch.ClaimIDs[0]].Ref)
	}
	for _, request := range merged.Requests {
		for _, child := range request.Children {
			children = append(children, child.Name)
		}
	}
	if expected := []string{"a", "b", "a", "b", "c"}; !reflect.DeepEqual(expected, claims) || !reflect.DeepEqual(expected, children) {
		t.Errorf("expected %v, actual claims %v and children %v", expected, claims, children)
	}
	if err := merged.ValidateCompleteness(); err != nil {
		t.Error(err)
	}
}

func TestPartialHistoriesAreRefused(t *testing.T) {
	first, second := encodeShard(t, 0, "a"), encodeShard(t, 1, "a")
	for expected, text := range map[string]string{
		"covers 1 of 2 peers":        first,
		"also in a previous history": first + first,
		"different schedule":         first + strings.Replace(second, `"chunk_size":64`, `"chunk_size":65`, 1),
		"truncated":                  first + second[:strings.LastIndex(second, `{"milestone"`)],
		"claim id 7":                 strings.Replace(first, `"claim_ids":[0]`, `"claim_ids":[7]`, 1),
	} {
		var merged History
		err := merged.Merge(strings.NewReader(text))
		if err == nil {
			err = merged.ValidateCompleteness()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}

func FuzzMerge(f *testing.F) {
	f.Add(encodeShard(f, 0, "a", "b"))
	f.Fuzz(func(t *testing.T, text string) {
		var merged History
		if merged.Merge(strings.NewReader(text)) != nil {
			return
		}
		for _, batch := range merged.Events {
			for _, id := range batch.ClaimIDs {
				if actual := merged.ClaimIDs[merged.Claims[id].Ref]; actual != id {
					t.Errorf("claim id: expected %d, actual %d", id, actual)
				}
			}
		}
	})
}
