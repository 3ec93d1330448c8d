package fold

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// historyBuilder writes claims in causal order. Each operation supersedes the last one on its register.
type historyBuilder struct {
	claims []*claim.Claim
	last   map[registerID]blob.Ref
}

func (h *historyBuilder) addClaim(operations ...claim.Operation) {
	c := newClaim(len(h.claims), operations...)
	if h.last == nil {
		h.last = map[registerID]blob.Ref{}
	}
	for index, operation := range operations {
		id := registerID{operation.Permanode, operation.Key}
		if last, ok := h.last[id]; ok {
			operations[index].Supersedes = []blob.Ref{last}
		}
		h.last[id] = c.Ref
	}
	h.claims = append(h.claims, c)
}

func (h *historyBuilder) addDirectories(count int) (directories []blob.Ref) {
	for number := range count {
		directory := computeRef("directory %d", number)
		h.addClaim(
			claim.Operation{Permanode: directory, Key: claim.KeyLocation, Value: claim.Location{Name: "hot"}.Encode()},
			claim.Operation{Permanode: directory, Key: claim.KeyDirectory, Value: []byte{}},
		)
		directories = append(directories, directory)
	}
	return directories
}

// generateHotDirectory mixes adds, overwrites, deletes, renames and changes of the directory's 50 tags
// in the ratio 40:20:5:5:tagWeight.
func generateHotDirectory(claimCount, directoryCount, tagWeight int) []*claim.Claim {
	var history historyBuilder
	var files []blob.Ref
	random, directories := rand.New(rand.NewPCG(1, 0)), history.addDirectories(directoryCount)
	for number := range claimCount - directoryCount {
		location := claim.Location{Parent: directories[random.IntN(directoryCount)], Name: fmt.Sprintf("clip-%d.mov", number)}
		choice := random.IntN(70 + tagWeight)
		if choice < 40 || len(files) == 0 {
			files = append(files, computeRef("file %d", number))
			history.addClaim(newFileOperations(files[len(files)-1], location, number)...)
			continue
		}
		operation := claim.Operation{Permanode: files[random.IntN(len(files))], Key: claim.KeyContent}
		switch {
		case choice < 60:
			operation.Value = encodeContent(number)
		case choice < 65:
		case choice < 70:
			operation.Key, operation.Value = claim.KeyLocation, location.Encode()
		default:
			operation.Permanode, operation.Key = location.Parent, claim.KeyPrefixTag+claim.Key(strconv.Itoa(random.IntN(50)))
			operation.Value = [][]byte{nil, {}}[choice%2]
		}
		history.addClaim(operation)
	}
	return history.claims
}

// generateOneRegister writes chainCount concurrent chains of claims on one register.
func generateOneRegister(claimCount, chainCount int, key claim.Key) []*claim.Claim {
	var history historyBuilder
	history.addClaim(newFileOperations(blob.Ref{1}, claim.Location{Name: "cut.mov"}, 0)...)
	for number := 1; number < claimCount; number++ {
		if number%(claimCount/chainCount) == 0 {
			clear(history.last)
		}
		history.addClaim(claim.Operation{Permanode: blob.Ref{1}, Key: key, Value: encodeContent(number)})
	}
	return history.claims
}

func generateFiles(fileCount int) []*claim.Claim {
	var history historyBuilder
	parent := history.addDirectories(1)[0]
	for number := range fileCount {
		clear(history.last)
		history.addClaim(newFileOperations(computeRef("file %d", number), claim.Location{Parent: parent, Name: strconv.Itoa(number)}, number)...)
	}
	return history.claims
}

// BenchmarkApply folds and commits shuffled claims. With -cpu 1 the time includes compactions and
// garbage collection. growth is the time of the last quarter of the claims over that of the second.
func BenchmarkApply(b *testing.B) {
	shapes := map[string]func() []*claim.Claim{
		"hot-50k":         func() []*claim.Claim { return generateHotDirectory(50_000, 1, 280) },
		"mixed-50k":       func() []*claim.Claim { return generateHotDirectory(50_000, 1, 30) },
		"merged-300-50k":  func() []*claim.Claim { return generateHotDirectory(50_000, 300, 280) },
		"one-file-50k":    func() []*claim.Claim { return generateOneRegister(50_000, 1, claim.KeyContent) },
		"one-tag-50k":     func() []*claim.Claim { return generateOneRegister(50_000, 1, testTag) },
		"heads-300-50k":   func() []*claim.Claim { return generateOneRegister(50_000, 300, claim.KeyContent) },
		"large-hot-500k":  func() []*claim.Claim { return generateHotDirectory(500_000, 1, 280) },
		"large-file-500k": func() []*claim.Claim { return generateOneRegister(500_000, 1, claim.KeyContent) },
		"large-adds-1m":   func() []*claim.Claim { return generateFiles(1_000_000) },
	}
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		for _, batchSize := range []int{1000, 1} {
			b.Run(fmt.Sprintf("%s/batch=%d", name, batchSize), func(b *testing.B) {
				measureApply(b, shuffleClaims(rand.New(rand.NewPCG(2, 0)), shapes[name]()), batchSize)
			})
		}
	}
}

// BenchmarkApplyAfterPartition folds in causal order, as reconciliation delivers: 34,000 claims of the
// connected peers, then 100 concurrent branches of 160 claims.
func BenchmarkApplyAfterPartition(b *testing.B) {
	claims, branches := generateHotDirectory(50_000, 1, 280), map[blob.Ref]int{}
	for index, c := range claims {
		branches[c.Ref] = max(0, index-34_000+160) / 160
		operation := &c.Operations[0]
		operation.Supersedes = slices.DeleteFunc(operation.Supersedes, func(ref blob.Ref) bool { return branches[ref] != branches[c.Ref] })
	}
	for _, batchSize := range []int{1000, 1} {
		b.Run(fmt.Sprint("hot-50k/batch=", batchSize), func(b *testing.B) { measureApply(b, claims, batchSize) })
	}
}

func measureApply(b *testing.B, claims []*claim.Claim, batchSize int) {
	var quarters [4]time.Duration
	for b.Loop() {
		f := newFixture(b, store.Options{Directory: b.TempDir()})
		for index := range quarters {
			start := time.Now()
			for group := range slices.Chunk(claims[index*len(claims)/4:(index+1)*len(claims)/4], batchSize) {
				f.commitClaims(group...)
			}
			quarters[index] += time.Since(start)
		}
		f.closeStore()
	}
	total := quarters[0] + quarters[1] + quarters[2] + quarters[3]
	b.ReportMetric(float64(total.Microseconds())/float64(b.N*len(claims)), "µs/claim")
	b.ReportMetric(quarters[3].Seconds()/quarters[1].Seconds(), "growth")
}
