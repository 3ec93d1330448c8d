package offload_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const clipFormat = "card %03d clip %d"

// sequence sends cards of two clips to one peer, all from one mount point, and changes the project at random.
type sequence struct {
	t       *testing.T
	random  *rand.Rand
	server  *apitest.Server
	options offload.Options
	// destinations has the current or last path of each card's directory.
	destinations []string
	// contents maps each remote path to its content, which is empty for a directory.
	contents fileMap
}

func (s *sequence) readDirectory(directory string) {
	s.contents[directory] = ""
	for entry, err := range s.server.ListEntries(s.t.Context(), directory, client.ListOptions{}) {
		testutil.RequireNoError(s.t, err)
		if path := directory + "/" + entry.Name; entry.Type != apitype.TypeDirectory {
			s.contents[path] = s.server.ReadFile(path)
		} else if entry.Name != "ascmhl" {
			s.readDirectory(path)
		}
	}
}

func (s *sequence) selectPath(needsDirectory bool) string {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(s.contents)), func(path string) bool { return needsDirectory && s.contents[path] != "" })
	return paths[s.random.IntN(len(paths))]
}

// sendCard uploads or offloads all or a part of a card. It ignores errors, because the state may rightly refuse the card.
func (s *sequence) sendCard(cardIndex int) {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	testutil.RequireNoError(s.t, os.RemoveAll(s.options.CardDirectory))
	declaration := apitype.UploadDeclaration{Path: s.destinations[cardIndex], Source: "card", CopyCount: 1}
	var namesAndContents []string
	for clipIndex := range 2 {
		name, content := fmt.Sprintf("%d-%d.mov", cardIndex%2, clipIndex), fmt.Sprintf(clipFormat, cardIndex, clipIndex)
		writeFiles(s.t, s.options.CardDirectory, fileMap{name: content})
		testutil.RequireNoError(s.t, os.Chtimes(filepath.Join(s.options.CardDirectory, name), time.Time{}, time.Unix(int64(1e9+cardIndex), 0)))
		declaration.Files, namesAndContents = append(declaration.Files, apitype.DeclaredFile{Path: name, Size: int64(len(content))}), append(namesAndContents, name, content)
	}
	if s.random.IntN(3) > 0 {
		s.options.RemotePath, s.options.Observer = declaration.Path, hooks{[]string{"importing", "reading back", "copies", "", "", ""}[s.random.IntN(6)]: cancel}
		_, _ = offload.Run(ctx, s.server.Client, s.options)
	} else if declared, err := s.server.DeclareUpload(ctx, declaration); err == nil {
		_, _ = s.server.SendUpload(ctx, declared.ID, apitest.CreateArchive(s.t, namesAndContents[:2*min(s.random.IntN(4), 2)]...))
	}
}

func (s *sequence) applyStep(stepIndex int) {
	path, newPath := s.selectPath(false), fmt.Sprint(s.selectPath(true), "/", stepIndex)
	switch step := s.random.IntN(12); {
	case step < 3 || len(s.destinations) == 0:
		if step == 0 && newPath != fmt.Sprint("film/", stepIndex) {
			newPath = slashpath.GetParent(newPath)
		}
		s.destinations = append(s.destinations, newPath)
		s.sendCard(len(s.destinations) - 1)
	case step < 6:
		s.sendCard(s.random.IntN(len(s.destinations)))
	case step < 10:
		if _, err := s.server.Move(s.t.Context(), path, newPath); err == nil {
			for index, destination := range s.destinations {
				if slashpath.Contains(path, destination) {
					s.destinations[index] = newPath + destination[len(path):]
				}
			}
		}
	case step < 11 && s.contents[path] != "":
		_, err := s.server.Delete(s.t.Context(), path, client.DeleteOptions{})
		testutil.RequireNoError(s.t, err)
	case step == 11:
		s.server = s.server.Restart()
	}
	clear(s.contents)
	s.readDirectory("film")
}

// checkVerdicts requires that each card with its destination or a clip at or below a safe path has both clips in the project.
func (s *sequence) checkVerdicts() (safeCount int) {
	verifyUploads(s.t, s.server, "film")
	for path := range s.contents {
		list, err := s.server.ListVerdicts(s.t.Context(), path)
		if testutil.RequireNoError(s.t, err); !list.SafeToErase {
			continue
		}
		safeCount++
		for cardIndex, destination := range s.destinations {
			isBelowPath, isListed := slashpath.Contains(path, destination), map[string]bool{}
			for filePath, content := range s.contents {
				if content == fmt.Sprintf(clipFormat, cardIndex, 0) || content == fmt.Sprintf(clipFormat, cardIndex, 1) {
					isBelowPath, isListed[content] = isBelowPath || slashpath.Contains(path, filePath), true
				}
			}
			if isBelowPath && len(isListed) < 2 {
				s.t.Fatalf("%q is safe, but card %d with the destination %q has %d of 2 clips in %q", path, cardIndex, destination, len(isListed), s.contents)
			}
		}
	}
	return safeCount
}

func TestNoSequenceOfInterruptionsAndMovesMakesAPathWithAPartialCardSafe(t *testing.T) {
	t.Parallel()
	for seed := range testutil.SelectSize(8, 64) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &sequence{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), server: startPeer(t), options: createCard(t, nil), contents: fileMap{"film": ""}}
			for stepIndex, safeCount := 0, 0; stepIndex < 40 || safeCount == 0; stepIndex++ {
				if stepIndex == 400 {
					t.Fatalf("expected a safe verdict within %d steps", stepIndex)
				}
				s.applyStep(stepIndex)
				safeCount += s.checkVerdicts()
			}
		})
	}
}
