package massedit_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/massedit"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestOnlyNewBytesInManyFilesAreReported(t *testing.T) {
	const fileCount = 2 * massedit.MinFileCount
	mesh := peertest.NewMesh(t, 1)
	node, saveCount := mesh.Nodes[0], 0
	saveVersions := func(projectName string, fileCount int, contents ...string) {
		project := mesh.CreateProject(projectName)
		for _, content := range contents {
			batch, err := node.Namespace().NewBatch(t.Context(), project, namespace.BatchOptions{})
			testutil.RequireNoError(t, err)
			saveCount++
			for index := range fileCount {
				options := namespace.PutOptions{ModTime: time.Unix(int64(saveCount), 0)}
				testutil.RequireNoError(t, batch.AddFile(t.Context(), fmt.Sprint(index), strings.NewReader(content), options))
			}
			_, err = batch.Commit(t.Context())
			batch.Close()
			testutil.RequireNoError(t, err)
		}
	}
	saveVersions("touched", fileCount, "a", "a")
	saveVersions("restored", fileCount, "a", "b", "a")
	saveVersions("busy", massedit.MinFileCount/5, strings.Split("abcdefghijkl", "")...)
	saveVersions("encrypted", fileCount, "a", "b", "c")
	testutil.WaitUntil(t, func() error {
		if !strings.Contains(fmt.Sprint(node.ListMassEditWarnings()), "encrypted") {
			return errors.New("the last project has no warning")
		}
		return nil
	})
	testutil.RequireEqual(t, 1, len(node.ListMassEditWarnings()))
}
