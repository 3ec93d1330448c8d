package workload

import (
	"cmp"
	"fmt"
)

// buildLargeFile has peer 0 put one clip into a project that all peers keep and edit meanwhile. It is
// meant for a network with slow uplinks.
func buildLargeFile(b *builder) {
	const project, clipSize, editSize, editedFileCount = "shoot", 200 << 20, 4096, 20
	b.ChunkSize = 2 << 20
	keepers := b.drawPeers(len(b.Peers))
	b.addProject(project, keepers)
	b.addPut(0, 0, project, "clip.mov", clipSize)
	for _, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, 2)) {
		b.addPut(timeMS, b.drawWriter(keepers, timeMS), project, fmt.Sprintf("note-%02d.txt", b.drawZipf(editedFileCount)), editSize)
	}
}
