package upload_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const sequenceCopyCount = 2

// sequence applies random steps to two peers. Its uploads stand for tabs, and a verdict request for a reload.
type sequence struct {
	t       *testing.T
	random  *rand.Rand
	servers []*apitest.Server
	// isKeeperStopped describes servers[1].
	isKeeperStopped bool
	uploads         []*sequenceUpload
	nameCount       int
}

type sequenceUpload struct {
	id       string
	original card
	// isVerified is set by a verification with a running keeper, and cleared by a restart of the uploading peer.
	isVerified bool
}

func selectItem[Item any](random *rand.Rand, items []Item) Item {
	return items[random.IntN(len(items))]
}

// listPaths returns the paths of the project's directories, its root included, and of its files.
func listPaths(t *testing.T, server *apitest.Server, directory string) (directories, files []string) {
	directories = []string{directory}
	for entry, err := range server.ListEntries(t.Context(), directory, client.ListOptions{}) {
		testutil.RequireNoError(t, err)
		if path := directory + "/" + entry.Name; entry.Type == apitype.TypeDirectory {
			childDirectories, childFiles := listPaths(t, server, path)
			directories, files = append(directories, childDirectories...), append(files, childFiles...)
		} else {
			files = append(files, path)
		}
	}
	return directories, files
}

// declareCard declares a card whose names and sizes equal those of all others.
func (s *sequence) declareCard(directories []string) {
	original := newCard(fmt.Sprintf("card %03d", len(s.uploads)))
	declaration := original.buildDeclaration(selectItem(s.random, directories), sequenceCopyCount)
	declaration.Replace = s.random.IntN(2) == 0
	s.uploads = append(s.uploads, &sequenceUpload{id: declareUpload(s.t, s.servers[0], declaration).ID, original: original})
}

// applyStep ignores the errors of requests that the state may rightly refuse.
func (s *sequence) applyStep() {
	ctx, server := s.t.Context(), s.servers[0]
	directories, files := listPaths(s.t, server, "film")
	entry := selectItem(s.random, slices.Concat(directories, files))
	if len(s.uploads) == 0 {
		s.declareCard(directories)
	}
	upload := selectItem(s.random, s.uploads[max(0, len(s.uploads)-3):])
	paths := upload.original.listPaths()
	s.nameCount++
	switch step := s.random.IntN(20); {
	case step < 2:
		s.declareCard(directories)
	case step < 7:
		_, _ = server.SendUpload(ctx, upload.id, upload.original.buildArchive(s.t, paths[s.random.IntN(2):]...))
	case step < 8: // A canceled request ends within a file.
		_, _ = server.SendUpload(ctx, upload.id, io.LimitReader(upload.original.buildArchive(s.t, paths...), int64(1024*s.random.IntN(3)+520)))
	case step < 11:
		_, _ = server.Move(ctx, entry, fmt.Sprintf("%s/%d", selectItem(s.random, directories), s.nameCount))
	case step < 12:
		_, _ = server.Delete(ctx, entry, client.DeleteOptions{Recursive: true})
	case step < 13 && len(files) > 0:
		server.WriteFile(selectItem(s.random, files), "card 999 take one")
	case step < 14 && !s.isKeeperStopped:
		s.servers[0] = server.Restart()
		for _, other := range s.uploads {
			other.isVerified = false
		}
	case step < 15 || s.isKeeperStopped:
		if s.isKeeperStopped = !s.isKeeperStopped; s.isKeeperStopped {
			s.servers[1].Stop()
		} else {
			s.servers[1] = s.servers[1].Restart()
		}
	default:
		s.servers[1].SyncProjects()
		_, err := server.GetVerdict(ctx, upload.id, true)
		testutil.RequireNoError(s.t, err)
		upload.isVerified = true
	}
}

// checkVerdicts requires, for each safe verdict, that both peers list and return every file of the card.
func (s *sequence) checkVerdicts() (safeCount int) {
	list, err := s.servers[0].ListVerdicts(s.t.Context(), "film")
	testutil.RequireNoError(s.t, err)
	testutil.RequireEqual(s.t, len(s.uploads), len(list.Uploads))
	for _, verdict := range list.Uploads {
		if !verdict.SafeToErase {
			testutil.RequireEqual(s.t, false, list.SafeToErase)
			continue
		}
		safeCount++
		upload := s.uploads[slices.IndexFunc(s.uploads, func(upload *sequenceUpload) bool { return upload.id == verdict.ID })]
		if s.isKeeperStopped || !upload.isVerified {
			s.t.Fatalf("expected no safe verdict with isKeeperStopped=%t and isVerified=%t", s.isKeeperStopped, upload.isVerified)
		}
		for _, server := range s.servers {
			server.SyncProjects()
			_, files := listPaths(s.t, server, "film")
			for path, content := range upload.original {
				if !slices.ContainsFunc(files, func(file string) bool { return server.ReadFile(file) == content }) {
					s.t.Fatalf("the verdict is safe, but no listed file has the content %q of %q", content, path)
				}
			}
		}
	}
	return safeCount
}

func TestNoSequenceOfUploadsRenamesAndStopsGivesAFalseSafeVerdict(t *testing.T) {
	t.Parallel()
	for seed := range testutil.SelectSize(8, 64) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &sequence{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), servers: apitest.StartMesh(t, 2)}
			safeCount := 0
			for stepCount := 0; stepCount < 120 || safeCount == 0; stepCount++ {
				if stepCount == 1000 {
					t.Fatalf("expected a safe verdict within %d steps", stepCount)
				}
				s.applyStep()
				safeCount += s.checkVerdicts()
			}
			t.Logf("checked %d safe verdicts", safeCount)
		})
	}
}
