package schedule

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
)

const header = `{"duration_ms":1000,"chunk_size":4096,"projects":["a"],"note":1,` +
	`"peers":[{"peer":1,"keeps":"all"},{"peer":0,"keeps":["a"],"clock_offset_ms":-5}]}` + "\n"

const validSchedule = header + `{"time_ms":20.5,"operation":"partition","groups":[[1]]}` + "\r\n\r\n" +
	`{"time_ms":-1,"operation":"put","peer":0,"project":"a","path":"x","size":9,"content_seed":0,"unknown":true}`

// The digests were computed with Python's hashlib.
func TestContentMatchesReferenceDigests(t *testing.T) {
	for expected, content := range map[string]Content{
		"467cfc53e2b99d29f851f75ed07dc9863fd68e1c93f639de533aa41beaf4a8ff": {Size: 10000, Seed: "7"},
		"823c9702fad5eb94678a373df03443f3bd8ff953d377b6d8bf3f8032537a9326": {
			Size: 3000000, Seed: "1180591620717411303424", Shared: &Extent{Seed: "-3", SourceOffset: 4000, Offset: 5, Length: 2000000},
		},
	} {
		for _, bufferSize := range []int{1000, 4 << 20} {
			digest := sha256.New()
			if _, err := io.CopyBuffer(digest, content.NewReader(), make([]byte, bufferSize)); err != nil {
				t.Fatal(err)
			}
			if actual := fmt.Sprintf("%x", digest.Sum(nil)); actual != expected {
				t.Errorf("seed %s, buffer size %d: expected %s, actual %s", content.Seed, bufferSize, expected, actual)
			}
		}
	}
}

func TestParseOrdersPeersAndSteps(t *testing.T) {
	parsed, err := Parse(strings.NewReader(validSchedule))
	if err != nil {
		t.Fatal(err)
	}
	expected := []Step{
		{TimeMS: -1, Operation: Put, Project: "a", Path: "x", Content: Content{Size: 9, Seed: "0"}},
		{TimeMS: 20.5, Operation: Partition, Groups: [][]int{{1}}},
	}
	if !reflect.DeepEqual(expected, parsed.Steps) {
		t.Errorf("steps: expected %+v, actual %+v", expected, parsed.Steps)
	}
	if expected, actual := []int{0, 1}, parsed.ListSubscribers()["a"].Keepers; !reflect.DeepEqual(expected, actual) {
		t.Errorf("keepers: expected %v, actual %v", expected, actual)
	}
}

func TestParseNamesTheInvalidField(t *testing.T) {
	const put = `{"time_ms":0,"operation":"put","peer":0,"project":"a","path":"x",`
	for _, testCase := range [][2]string{
		{"", "empty"},
		{put + `"size":1}`, "line 1: chunk_size"},
		{strings.Replace(header, `"all"`, `"some"`, 1), `keeps is "some"`},
		{strings.Replace(header, `"peer":1`, `"peer":4`, 1), "peer 4"},
		{header + `{"operation":"heal"}`, "line 2: time_ms is missing"},
		{header + `{"time_ms":-2,"operation":"heal"}`, "time_ms is -2"},
		{header + `{"time_ms":0,"operation":"reboot"}`, `"reboot"`},
		{header + `{"time_ms":0,"operation":"kill"}`, "peer is missing"},
		{header + `{"time_ms":0,"operation":"read","peer":0,"project":"b"}`, `project "b"`},
		{header + `{"time_ms":0,"operation":"partition","groups":[[0],[0]]}`, "groups has peer 0"},
		{header + `{"time_ms":0,"operation":"restore_disk","peer":1}`, "no earlier snapshot_disk"},
		{header + put + `"size":1}`, "content_seed"},
		{header + put + `"size":-1,"content_seed":1}`, "size is -1"},
		{header + put + `"size":5,"content_seed":1,"shared":{"seed":2,"offset":3,"length":3}}`, "do not fit in size 5"},
	} {
		if _, err := Parse(strings.NewReader(testCase[0])); err == nil || !strings.Contains(err.Error(), testCase[1]) {
			t.Errorf("expected an error with %q, actual %v", testCase[1], err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(validSchedule)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse(strings.NewReader(text))
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		if err := parsed.Encode(&encoded); err != nil {
			t.Fatal(err)
		}
		if _, err := Parse(&encoded); err != nil {
			t.Errorf("the encoding of a valid schedule is invalid: %v", err)
		}
	})
}
