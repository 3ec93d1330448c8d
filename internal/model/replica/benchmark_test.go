package replica

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// receivedClaim is a claim and its inline content.
type receivedClaim struct {
	claim   *claim.Claim
	content []store.Record
}

// generateHealedHistory returns 50,000 claims in causal order: 34,000 of connected peers, then 100
// concurrent branches. Four in five change one of 200 tags, and the others one of 1,000 files.
func generateHealedHistory(b *testing.B, project claim.ProjectID) (history []receivedClaim) {
	random, key := rand.New(rand.NewPCG(1, 0)), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	tags, files, directory := rand.NewZipf(random, 1.1, 1, 199), rand.NewZipf(random, 1.1, 1, 999), blob.Ref{1}
	for branch, length := range append([]int{34_000}, slices.Repeat([]int{160}, 100)...) {
		lastClaims := map[string][]blob.Ref{}
		for index := range length {
			var next receivedClaim
			name := fmt.Sprintf("tag-%03d", tags.Uint64())
			operations := []claim.Operation{{Permanode: directory, Key: claim.KeyPrefixTag + claim.Key(name), Value: [][]byte{nil, {}, {}}[random.IntN(3)]}}
			if random.IntN(5) == 0 {
				name = fmt.Sprintf("take-%04d.txt", files.Uint64())
				data, file := fmt.Appendf(nil, "%0128d", len(history)), blob.ComputeRef(fmt.Append(nil, branch, name))
				next.content = []store.Record{{Ref: blob.ComputeRef(data), Data: data}}
				operations[0] = claim.Operation{Permanode: file, Key: claim.KeyContent, Value: claim.Content{Root: tree.ComputeChunkRoot(data)}.Encode()}
				if lastClaims[name] == nil {
					operations = append(operations, claim.Operation{Permanode: file, Key: claim.KeyLocation, Value: claim.Location{Parent: directory, Name: name}.Encode()})
				}
			}
			operations[0].Supersedes = lastClaims[name]
			signed, err := claim.Sign(claim.Body{Project: project, Timestamp: int64(time.Minute) / int64(length) * int64(index), Operations: operations, Nonce: claim.Nonce{byte(branch)}}, key)
			testutil.RequireNoError(b, err)
			next.claim, lastClaims[name] = signed, []blob.Ref{signed.Ref}
			history = append(history, next)
		}
	}
	return history
}

// BenchmarkReceive looks up, stores and indexes verified claims. The replicas take turns, so that each batch
// finds the processor's caches cold. With -cpu 1 the time includes compactions and garbage collection.
func BenchmarkReceive(b *testing.B) {
	const replicaCount = 8
	history := generateHealedHistory(b, claim.ProjectID{2})
	for _, batchSize := range []int{50, 1000} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			var rowCount, tableBytes uint64
			for b.Loop() {
				replicas := make([]*fixture, replicaCount)
				for index := range replicas {
					replicas[index] = openFixtureWithStore(b, store.Options{Directory: b.TempDir()})
				}
				for batch := range slices.Chunk(history, batchSize) {
					for _, f := range replicas {
						f.receiveBatch(batch)
					}
				}
				rowCount, tableBytes = replicas[0].countIndexWrites()
				for _, f := range replicas {
					f.options.Content.Close()
					testutil.RequireNoError(b, f.options.Store.Close())
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*replicaCount*len(history)), "µs/claim")
			b.ReportMetric(float64(rowCount)/float64(len(history)), "rows/claim")
			b.ReportMetric(float64(tableBytes)/float64(len(history)), "table-B/claim")
		})
	}
}

func (f *fixture) receiveBatch(batch []receivedClaim) {
	var claims []*claim.Claim
	var records []store.Record
	ranks := make([]claim.Rank, 0, len(batch))
	for _, received := range batch {
		claims, records = append(claims, received.claim), append(records, received.content...)
		ranks = append(ranks, received.claim.Rank())
	}
	isStored, err := f.FindStoredClaims(f.project, ranks)
	testutil.RequireNoError(f.t, err)
	testutil.RequireEqual(f.t, 0, len(isStored))
	result := make(chan error, 1)
	f.SubmitReceived(Received{Claims: claims, Content: records}, func(err error) { result <- err })
	testutil.RequireNoError(f.t, <-result)
}

// countIndexWrites returns the number of committed rows, and the bytes that flushes and compactions wrote.
func (f *fixture) countIndexWrites() (rowCount, tableBytes uint64) {
	index := f.options.Store.Index()
	batch := index.NewBatch()
	defer batch.Close()
	testutil.RequireNoError(f.t, errors.Join(batch.Delete([]byte{0}, nil), batch.Commit(pebble.NoSync), index.Flush()))
	for _, level := range index.Metrics().Levels {
		tableBytes += level.TableBytesFlushed + level.TableBytesCompacted
	}
	return uint64(batch.SeqNum()), tableBytes
}
