package purge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxPendingRoots bounds the trees that wait for their lookup in the store.
const maxPendingRoots = 4096

// usageCounter adds up the sizes of files by entry. The files of one entry are visited together.
type usageCounter struct {
	*Service
	meter  *retention.StorageMeter
	result apitype.DiskUsage
	// entry is the one that is being counted. Its StoredBytes lacks pendingRoots.
	entry          apitype.SpaceUsage
	pendingRoots   []tree.Root
	pendingProject claim.ProjectID
	// isCounted has the current trees at filePath. Files with one path and equal bytes are one listed entry.
	filePath  string
	isCounted map[tree.Root]bool
}

// MeasurePath returns the sizes at or below path, and those of each of its listed or deleted entries.
func (s *Service) MeasurePath(ctx context.Context, project catalog.Project, path string) (apitype.DiskUsage, error) {
	path, err := namespace.NormalizePath(path)
	if err != nil {
		return apitype.DiskUsage{}, err
	}
	return s.countUsage(ctx, func(c *usageCounter) error {
		c.result.Path = slashpath.Join(project.Name, path)
		return s.options.Namespace.WalkFileHistories(ctx, project.ID, path, func(file namespace.FileHistory) error {
			name, _, _ := strings.Cut(strings.TrimPrefix(file.Path[len(path):], "/"), "/")
			return c.addFile(ctx, project.ID, slashpath.Join(c.result.Path, name), file)
		})
	})
}

// MeasureProjects is MeasurePath with the subscribed projects as its entries.
func (s *Service) MeasureProjects(ctx context.Context) (apitype.DiskUsage, error) {
	return s.countUsage(ctx, func(c *usageCounter) error {
		for _, project := range s.catalog.ListSubscribedProjects() {
			err := errors.Join(c.startEntry(ctx, project.Name), s.options.Namespace.WalkFileHistories(ctx, project.ID, "", func(file namespace.FileHistory) error {
				return c.addFile(ctx, project.ID, project.Name, file)
			}))
			if errors.Is(err, errcode.CatchingUp) || errors.Is(err, errcode.UpgradeRequired) {
				c.result.SkippedProjects, c.entry = append(c.result.SkippedProjects, project.Name), apitype.SpaceUsage{}
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Service) countUsage(ctx context.Context, addFiles func(*usageCounter) error) (apitype.DiskUsage, error) {
	meter := s.options.Retention.NewStorageMeter()
	c := &usageCounter{Service: s, meter: meter, result: apitype.DiskUsage{Entries: []apitype.SpaceUsage{}}}
	err := addFiles(c)
	if err == nil {
		err = c.startEntry(ctx, "")
	}
	c.truncateEntries()
	return c.result, errors.Join(err, meter.Close())
}

func (c *usageCounter) addFile(ctx context.Context, project claim.ProjectID, entryPath string, file namespace.FileHistory) error {
	if entryPath != c.entry.Path {
		if err := c.startEntry(ctx, entryPath); err != nil {
			return err
		}
	}
	if project != c.pendingProject {
		if err := c.measurePending(ctx); err != nil {
			return err
		}
		c.pendingProject = project
	}
	if c.filePath != file.Path || c.isCounted == nil {
		c.filePath, c.isCounted = file.Path, map[tree.Root]bool{}
	}
	// Equal heads are one listed version, and a listed move stands for the version that it repeats.
	isUncounted := map[tree.Root]bool{}
	for _, head := range file.View.ListVersions(file.Permanode) {
		if root := head.Content().Root; !c.isCounted[root] {
			isUncounted[root], c.isCounted[root] = true, true
		}
	}
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyMerge} {
		for head := range file.View.ScanHistory(file.Permanode, key) {
			value := head.Content()
			switch {
			case !file.IncludesVersion(&head):
				continue
			case file.View.IsPurged(file.Permanode, key, &head):
				if isErased, err := c.options.Retention.IsErased(project, newVersion(file.Permanode, &head), false); err != nil {
					return err
				} else if isErased {
					continue
				}
				c.entry.PurgedBytes += value.GetSize()
			case isUncounted[value.Root]:
				c.entry.FileCount, c.entry.CurrentBytes, isUncounted[value.Root] = c.entry.FileCount+1, c.entry.CurrentBytes+value.GetSize(), false
			default:
				c.entry.OldVersionCount, c.entry.OldBytes = c.entry.OldVersionCount+1, c.entry.OldBytes+value.GetSize()
			}
			c.pendingRoots = append(c.pendingRoots, value.Root)
		}
	}
	if len(c.pendingRoots) < maxPendingRoots {
		return nil
	}
	return c.measurePending(ctx)
}

func (c *usageCounter) measurePending(ctx context.Context) error {
	byteCount, err := c.meter.AddTrees(ctx, c.pendingProject, c.pendingRoots)
	c.entry.StoredBytes, c.pendingRoots = c.entry.StoredBytes+byteCount, c.pendingRoots[:0]
	return err
}

// startEntry adds the previous entry, if there is one, to the result.
func (c *usageCounter) startEntry(ctx context.Context, path string) error {
	err := c.measurePending(ctx)
	finished, total := c.entry, &c.result
	if c.entry, c.isCounted = (apitype.SpaceUsage{Path: path}), nil; finished.Path == "" {
		return err
	}
	total.FileCount += finished.FileCount
	total.CurrentBytes += finished.CurrentBytes
	total.OldVersionCount += finished.OldVersionCount
	total.OldBytes += finished.OldBytes
	total.PurgedBytes += finished.PurgedBytes
	total.StoredBytes += finished.StoredBytes
	total.EntryCount++
	if total.Entries = append(total.Entries, finished); len(total.Entries) == 2*apitype.MaxListedPurgeItems {
		c.truncateEntries()
	}
	return err
}

func (c *usageCounter) truncateEntries() {
	entries := c.result.Entries
	slices.SortFunc(entries, func(a, b apitype.SpaceUsage) int {
		return cmp.Or(cmp.Compare(b.StoredBytes, a.StoredBytes), cmp.Compare(b.CurrentBytes+b.OldBytes, a.CurrentBytes+a.OldBytes), cmp.Compare(a.Path, b.Path))
	})
	c.result.Entries = entries[:min(len(entries), apitype.MaxListedPurgeItems)]
}
