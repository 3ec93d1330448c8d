package unit

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// Rename implements leaf.Handler. A program would go on to use the old path of a unit, so that must be idle.
func (h *Handler) Rename(source, destination leaf.Location) error {
	info, err := h.Stat(source, nil)
	switch {
	case err != nil:
		return err
	case info.IsDirectory():
		return h.renameDirectory(source, destination)
	case info.Kind == localfs.KindUnit:
		return h.renameBundle(source, destination)
	case info.Kind != localfs.KindFile:
		return h.files.Rename(source, destination)
	}
	if err := releaseDatabase(source.Parent, source.Name, info.StatSignature); err != nil {
		return err
	}
	if err := removeOrphanedSidecars(source, destination, info.StatSignature); err != nil {
		return err
	}
	if !isDatabase(source.Parent, source.Name, info.StatSignature) {
		return h.files.Rename(source, destination)
	}
	return renameUnit(source, destination, func(name string) error {
		// In this order, a connection that ends between the two checks is noticed by the log that it leaves.
		if isOpenElsewhere(source.Parent, name) || sqlitefile.HasSidecars(databaseDirectory{source.Parent}, source.Name) {
			return convertDatabaseError(sqlitefile.ErrInUse)
		}
		return nil
	})
}

func (h *Handler) renameBundle(source, destination leaf.Location) error {
	scanned, err := h.scanIdleBundle(source, nil)
	if err != nil {
		return err
	}
	if err := renameUnit(source, destination, func(name string) error { return scanned.checkUnused(source.Parent, name, nil) }); err != nil {
		return err
	}
	moveCache(h.getCachePath(source.Path, scanned.root.Inode), h.getCachePath(destination.Path, scanned.root.Inode))
	return nil
}

// renameUnit calls check between two renames, while no program can open the unit under either name.
func renameUnit(source, destination leaf.Location, check func(name string) error) error {
	d := newDisplacement(source)
	return d.runChange(func() error {
		if err := d.displaceUnit(func(name string) error {
			err := check(name)
			if _, statErr := source.Parent.Stat(source.Name); statErr == nil {
				return nil // A program has created the name again, so the rename cannot be taken back.
			}
			return err
		}); err != nil {
			return err
		}
		return cmp.Or(source.Parent.Rename(d.getDisplacedName(), destination.Parent, destination.Name), destination.Parent.Sync())
	})
}

// renameDirectory renames a plain directory while the units below it are idle. Sidecar files move with it, so it need not be displaced.
func (h *Handler) renameDirectory(source, destination leaf.Location) error {
	startTime := time.Now()
	if err := h.checkUnitsBelow(source.Parent, source.Name, ""); err != nil {
		return slowCheckError{err, time.Since(startTime)}
	}
	if err := h.files.Rename(source, destination); err != nil {
		return err
	}
	if err := h.checkUnitsBelow(destination.Parent, destination.Name, ""); err != nil && h.files.Rename(destination, source) == nil {
		return slowCheckError{err, time.Since(startTime)}
	}
	return nil
}

// checkUnitsBelow returns localfs.ErrInUse if a program uses a bundle or a database below the directory called name,
// whose path in the message is directoryPath. What cannot be read counts as idle.
func (h *Handler) checkUnitsBelow(parent localfs.Directory, name, directoryPath string) error {
	directory, err := parent.OpenDirectory(name)
	if err != nil {
		return nil //nolint:nilerr // The scan reports it.
	}
	defer directory.Close()
	names, _ := directory.ListNames()
	for _, childName := range names {
		childPath := slashpath.Join(directoryPath, childName)
		switch info, _ := directory.Stat(childName); {
		case info.IsDirectory() && h.HasBundleName(childName):
			scanned, _ := scanDirectory(directory, childName, filter{bundleName: getBundleName(childName)}, scanOptions{entersIgnored: true})
			if scanned == nil {
				continue
			}
			if err := scanned.checkUnused(directory, childName, nil); errors.Is(err, localfs.ErrInUse) {
				return fmt.Errorf("%q: %w", childPath, err)
			}
		case info.IsDirectory():
			if err := h.checkUnitsBelow(directory, childName, childPath); err != nil {
				return err
			}
		case info.Kind == localfs.KindFile && sqlitefile.IsDatabaseSize(info.Size) && isOpenElsewhere(directory, childName) && isDatabase(directory, childName, info.StatSignature):
			return fmt.Errorf("%q: %w", childPath, convertDatabaseError(sqlitefile.ErrInUse))
		}
	}
	return nil
}
