//go:build linux

package mount_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const benchmarkFileSize = 1 << 30

// BenchmarkRead reads a mounted file, whole and in 64 KiB ranges at random offsets, without the mount's page cache.
func BenchmarkRead(b *testing.B) {
	for _, chunkSize := range []int{2 << 20, 4 << 10} {
		b.Run(fmt.Sprint("chunk_size=", chunkSize), func(b *testing.B) {
			path := mountBenchmarkFile(b, chunkSize)
			b.Run("sequential", func(b *testing.B) { measureReads(b, path, benchmarkFileSize) })
			b.Run("seek", func(b *testing.B) { measureReads(b, path, 64<<10) })
		})
	}
}

func mountBenchmarkFile(b *testing.B, chunkSize int) (path string) {
	node := peertest.NewNode(b, "peer0")
	_, err := peer.Init(peer.InitOptions{Directory: node.Options.Directory, DeviceName: "peer0", ChunkSize: chunkSize, Config: peertest.NewConfig()})
	testutil.RequireNoError(b, err)
	node.Start()
	server := apitest.StartServer(b, node)
	_, err = server.CreateProjects(b.Context(), apitest.Project)
	testutil.RequireNoError(b, err)
	_, err = server.PutFile(b.Context(), "film/clip", io.LimitReader(rand.NewChaCha8([32]byte{}), benchmarkFileSize), client.PutOptions{})
	testutil.RequireNoError(b, err)
	film, _ := startMount(b, server, mount.Options{Timeout: longTimeout})
	return film + "/clip"
}

func measureReads(b *testing.B, path string, length int64) {
	random, buffer := rand.New(rand.NewPCG(1, 0)), make([]byte, min(length, 1<<20))
	b.SetBytes(length)
	for b.Loop() {
		file, err := os.Open(path)
		testutil.RequireNoError(b, err)
		start := random.Int64N(benchmarkFileSize - length + 1)
		for offset := start; offset < start+length; offset += int64(len(buffer)) {
			_, err = file.ReadAt(buffer, offset)
			testutil.RequireNoError(b, err)
		}
		b.StopTimer()
		testutil.RequireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		file.Close()
		b.StartTimer()
	}
}
