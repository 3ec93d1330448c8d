package api_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestImportDiscardsAFileThatFailsWhileItIsSent(t *testing.T) {
	server := apitest.StartMesh(t, 1)[0]
	server.WriteFile("film/broken", "original")
	content := apitest.GenerateContent(1, 3<<20)
	result, err := tarstream.Pipe(func(output io.Writer) error {
		return tarstream.WritePartial(t.Context(), output, func(int64) {}, func(*tarstream.Failure) {}, func(submit func(string, tarstream.Opener) error) (err error) {
			for _, name := range []string{"before", "broken", "a.fcpbundle/event", "a.fcpbundle/broken", "after"} {
				err = errors.Join(err, submit(name, func() (tarstream.Member, error) {
					var source io.Reader = strings.NewReader(content)
					if strings.HasSuffix(name, "broken") {
						source = io.MultiReader(io.LimitReader(source, 1<<20), iotest.ErrReader(errors.New("input/output error")))
					}
					return tarstream.Member{Name: name, Content: io.NopCloser(source), Size: int64(len(content))}, nil
				}))
			}
			return err
		})
	}, func(archive io.Reader) (apitype.ImportResult, error) {
		return server.PutTree(t.Context(), "film", archive)
	})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []string{"film/a.fcpbundle"}, result.SkippedBundles)
	testutil.RequireEqual(t, int64(2), result.FileCount)
	for name, expected := range map[string]string{"before": content, "broken": "original", "after": content} {
		testutil.RequireEqual(t, true, expected == server.ReadFile("film/"+name))
	}
}
