package upload

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// applySidecars replaces a SQLite database by its image once the upload has saved it and all its declared sidecar
// files. It considers the databases of which one of the files in saved is a part.
func (s *saver) applySidecars(ctx context.Context, saved []savedFile) error {
	for _, file := range saved {
		databasePath, _ := sqlitefile.CutSuffix(s.upload.Files[file.Index].Path)
		if err := s.applySidecarsAt(ctx, databasePath); err != nil {
			return err
		}
	}
	return nil
}

func (s *saver) applySidecarsAt(ctx context.Context, path string) error {
	databaseIndex, isDeclared := s.upload.findFile(path)
	if !isDeclared || !sqlitefile.IsDatabaseSize(s.upload.Files[databaseIndex].Size) {
		return nil
	}
	s.upload.imageMutex.Lock()
	defer s.upload.imageMutex.Unlock()
	database, sidecars := s.upload.getSaved(databaseIndex), map[string]savedFile{}
	files := namespace.DatabaseFiles{Database: database.getContent(), Sidecars: map[string]claim.FileContent{}}
	for _, suffix := range sqlitefile.ListSuffixes() {
		if index, isDeclared := s.upload.findFile(path + suffix); isDeclared {
			if sidecars[suffix] = s.upload.getSaved(index); sidecars[suffix].Ref.IsZero() {
				return nil
			}
			files.Sidecars[suffix] = sidecars[suffix].getContent()
		}
	}
	if len(sidecars) == 0 || database.Ref.IsZero() || database.Image != nil {
		return nil
	}
	applied, err := s.options.Namespace.ApplySidecars(ctx, s.upload.getProject(), files)
	if len(applied.Suffixes) == 0 {
		return err
	}
	replaced := []savedFile{database}
	for _, suffix := range applied.Suffixes {
		replaced = append(replaced, sidecars[suffix])
	}
	for index := range replaced {
		replaced[index].Image = &savedFile{Index: databaseIndex, Permanode: database.Permanode, Ref: applied.Image.Content.Root.Ref}
	}
	if err := s.requestCopies(ctx, []namespace.BoundFile{{Content: applied.Image.Content}}); err != nil {
		return err
	}
	return s.upload.appendSaved(replaced)
}

func (f savedFile) getContent() claim.FileContent {
	return claim.FileContent{Permanode: f.Permanode, Ref: f.Ref}
}

// hasDeclaredLog reports whether the upload has a file that may be a log or a journal of Files[index].
func (d *declaration) hasDeclaredLog(index int) bool {
	database := d.Files[index]
	return sqlitefile.IsDatabaseSize(database.Size) && slices.ContainsFunc([]string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal}, func(suffix string) bool {
		logIndex, isDeclared := d.findFile(database.Path + suffix)
		return isDeclared && d.Files[logIndex].Size > 0
	})
}
