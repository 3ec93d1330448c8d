package bench

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	hotDirectoryName = "hot"
	// initialFileCount files exist before the measurement and are never deleted, so a page is always full.
	initialFileCount = 100
	hotFileSize      = 256
	hotTagCount      = 200
)

// chainID names a sequence of operations on one register, each of which supersedes the previous one.
// The chains of different branches are concurrent.
type chainID struct {
	permanode blob.Ref
	key       claim.Key
	branch    int
}

// claimGenerator signs the claims of many authors on one directory.
type claimGenerator struct {
	project claim.ProjectID
	keys    []ed25519.PrivateKey
	random  *rand.Rand

	// directories are the permanodes that merge into the directory.
	directories, files []blob.Ref
	chainEnds          map[chainID][]blob.Ref

	claims   []*claim.Claim
	contents map[blob.Ref][]byte
	err      error
}

// newClaimGenerator returns a generator whose first claims create the directory directoryCount times, and its initial files.
func newClaimGenerator(project claim.ProjectID, keys []ed25519.PrivateKey, directoryCount int, seed uint64) *claimGenerator {
	g := &claimGenerator{
		project: project, keys: keys, random: rand.New(rand.NewPCG(seed, 0)), chainEnds: map[chainID][]blob.Ref{}, contents: map[blob.Ref][]byte{},
	}
	for range directoryCount {
		g.directories = append(g.directories, g.createPermanode(claim.Location{Name: hotDirectoryName}, claim.KeyDirectory, []byte{}))
	}
	for range initialFileCount {
		g.createFile()
	}
	return g
}

// signBody gives the claim a random author and a random time in the past year. Reconciliation proceeds
// in timestamp order, so only unordered timestamps shuffle the whole delivery.
func (g *claimGenerator) signBody(body claim.Body, branch int) {
	body.Project, body.Nonce = g.project, claim.NewNonce()
	body.Timestamp = time.Now().UnixNano() - g.random.Int64N(int64(365*24*time.Hour))
	for index, operation := range body.Operations {
		body.Operations[index].Supersedes = g.chainEnds[chainID{operation.Permanode, operation.Key, branch}]
	}
	signed, err := claim.Sign(body, g.keys[g.random.IntN(len(g.keys))])
	if err != nil {
		g.err = errors.Join(g.err, err)
		return
	}
	for _, operation := range body.Operations {
		g.chainEnds[chainID{operation.Permanode, operation.Key, branch}] = []blob.Ref{signed.Ref}
	}
	g.claims = append(g.claims, signed)
}

func (g *claimGenerator) createPermanode(location claim.Location, key claim.Key, value []byte) blob.Ref {
	nonce := claim.NewNonce()
	permanode := claim.ComputePermanodeRef(nonce)
	g.signBody(claim.Body{Permanodes: []claim.Nonce{nonce}, Operations: []claim.Operation{
		{Permanode: permanode, Key: claim.KeyLocation, Value: location.Encode()}, {Permanode: permanode, Key: key, Value: value},
	}}, 0)
	return permanode
}

func formatHotFileName(index int) string { return fmt.Sprintf("file-%06d.txt", index) }

func (g *claimGenerator) createFile() {
	location := claim.Location{Parent: g.drawDirectory(), Name: formatHotFileName(len(g.files))}
	g.files = append(g.files, g.createPermanode(location, claim.KeyContent, g.drawContent()))
}

func (g *claimGenerator) extendChain(chain chainID, value []byte) {
	g.signBody(claim.Body{Operations: []claim.Operation{{Permanode: chain.permanode, Key: chain.key, Value: value}}}, chain.branch)
}

func (g *claimGenerator) drawDirectory() blob.Ref {
	return g.directories[g.random.IntN(len(g.directories))]
}

func (g *claimGenerator) drawContent() []byte {
	data := make([]byte, hotFileSize)
	_, _ = cryptorand.Read(data) // Documented never to return an error.
	root := tree.ComputeChunkRoot(data)
	g.contents[root.Ref] = data
	return claim.Content{Root: root, ModTime: time.Now().UnixNano()}.Encode()
}

func (g *claimGenerator) drawZipf(count int) int {
	return int(rand.NewZipf(g.random, 1.1, 1, uint64(count-1)).Uint64())
}

func (g *claimGenerator) changeTag(permanode blob.Ref, tagIndex int) {
	var value []byte
	if g.random.IntN(2) == 0 {
		value = []byte{}
	}
	g.extendChain(chainID{permanode: permanode, key: claim.KeyPrefixTag + claim.Key(fmt.Sprintf("tag-%d", tagIndex))}, value)
}

// addMixedClaim changes a tag of the directory (40%) or of a file (40%), or adds (10%), overwrites,
// re-adds or deletes a file.
func (g *claimGenerator) addMixedClaim() {
	const fileTagCount = 8
	fileIndex := g.drawZipf(len(g.files))
	contentChain := chainID{permanode: g.files[fileIndex], key: claim.KeyContent}
	switch percentile := g.random.IntN(100); {
	case percentile < 40:
		g.changeTag(g.drawDirectory(), g.drawZipf(hotTagCount))
	case percentile < 80:
		g.changeTag(g.files[fileIndex], g.drawZipf(fileTagCount))
	case percentile < 90:
		g.createFile()
	case percentile < 96 || fileIndex < initialFileCount:
		g.extendChain(contentChain, g.drawContent())
	default:
		g.extendChain(contentChain, nil)
	}
}

func (g *claimGenerator) addOneFileClaim() {
	g.extendChain(chainID{permanode: g.files[0], key: claim.KeyContent}, g.drawContent())
}

func (g *claimGenerator) addOneTagClaim() { g.changeTag(g.directories[0], 0) }

// addConcurrentClaim overwrites one file in one of as many branches as there are authors.
func (g *claimGenerator) addConcurrentClaim() {
	g.extendChain(chainID{g.files[0], claim.KeyContent, g.random.IntN(len(g.keys))}, g.drawContent())
}
