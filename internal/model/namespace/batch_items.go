package namespace

import (
	"cmp"
	"context"
	"io"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// AddFile stores the bytes of source and adds a put of them.
func (b *Batch) AddFile(ctx context.Context, path string, source io.Reader, options PutOptions) error {
	return b.addItem(ctx, false, []string{path}, func(g *batchGroup, paths []string) (planStep, error) {
		hasBase := options.Base != (Base{})
		if !hasBase || b.refusesCatchUpWrite {
			current, err := g.start.findPutTarget(paths[0])
			if current != nil && current.head.Content().IsBundle() {
				return nil, newIsDirectoryError(paths[0])
			}
			if err == nil {
				err = checkCondition(options.Condition, current) // This saves the upload; planPut decides.
			}
			if indexErr := g.start.view.Err(); indexErr != nil || (err != nil && b.refusesCatchUpWrite) {
				return nil, cmp.Or(indexErr, err)
			}
			if !hasBase {
				options.Base = getBase(current)
			}
		}
		root, err := g.writer.WriteFile(ctx, source)
		g.byteCount += root.Size
		return func(p *plan) (outcome, error) {
			// A claim that has not arrived may have moved the listed file, which the caller cannot even read.
			if !hasBase && p.isCatchingUp {
				if current := p.findItem(paths[0]); current != nil && !b.namespace.isCatchUpWrite(p.resolver, current) {
					options.Base = getBase(nil)
				}
			}
			return b.planPut(p, paths[0], root, options)
		}, err
	})
}

func (b *Batch) planPut(p *plan, path string, root tree.Root, options PutOptions) (outcome, error) {
	if options.Condition != nil && p.isCatchingUp {
		return outcome{}, errcode.CatchingUp.Errorf("cannot check a precondition on %.200q while the project is catching up", path)
	}
	current, err := p.findPutTarget(path)
	if err == nil {
		err = checkCondition(options.Condition, current)
	}
	if err != nil {
		return outcome{}, err
	}
	value := claim.Content{Root: root, IsSymlink: options.IsSymlink, IsExecutable: options.IsExecutable, ModTime: convertTime(options.ModTime), Bundle: options.Bundle}
	if current != nil && options.IsExclusive {
		if listed := current.head.Content(); listed.Root != root || listed.IsSymlink != options.IsSymlink {
			return outcome{}, errcode.Conflict.Errorf("path %.200q already has different content", path)
		}
	}
	// While catching up, a claim that has not arrived yet may have superseded the listed version.
	if current != nil && !b.options.WriteUnchanged && !p.isCatchingUp {
		listed := current.head.Content()
		if options.ModTime.IsZero() {
			value.ModTime = listed.ModTime
		}
		if value == listed && p.confirmsUnchanged {
			entry := p.confirmItem(current)
			return outcome{entry: entry, isUnchanged: true, confirmation: p.trackVersion(*entry, current.head.Value)}, nil
		}
		if value == listed {
			return outcome{entry: new(p.describeItem(current)), isUnchanged: true}, nil
		}
	}
	if options.ModTime.IsZero() {
		value.ModTime = p.timestamp
	}
	entry, err := p.putFile(path, current, value.Encode(), options.Base, Entry{})
	return outcome{entry: entry}, err
}

// AddDirectory adds a CreateDirectory.
func (b *Batch) AddDirectory(ctx context.Context, path string) error {
	return b.addCopy(ctx, path, Entry{Type: apitype.TypeDirectory}, Base{})
}

// addCopy adds a file or an empty directory with the stored content and the metadata of template.
func (b *Batch) addCopy(ctx context.Context, path string, template Entry, base Base) error {
	isDirectory := template.Type == apitype.TypeDirectory
	return b.addItem(ctx, isDirectory, []string{path}, func(g *batchGroup, paths []string) (planStep, error) {
		if isDirectory {
			return func(p *plan) (outcome, error) { return p.makeDirectory(paths[0], template) }, nil
		}
		return func(p *plan) (result outcome, err error) {
			current, err := p.findPutTarget(paths[0])
			if err == nil {
				result.entry, err = p.putFile(paths[0], current, template.Content.Encode(), base, template)
			}
			return result, err
		}, g.writer.AdoptTree(ctx, template.Content.Root)
	})
}

// AddDelete adds a Delete. Its default base is the version that is listed when its group is committed.
func (b *Batch) AddDelete(ctx context.Context, path string, options DeleteOptions) error {
	return b.addItem(ctx, false, []string{path}, func(g *batchGroup, paths []string) (planStep, error) {
		g.hasDelete = true
		return requireCaughtUp(paths[0], func(p *plan) (outcome, error) { return outcome{}, p.deletePath(paths[0], options) }), nil
	})
}

func requireCaughtUp(path string, step planStep) planStep {
	return func(p *plan) (outcome, error) {
		if p.isCatchingUp {
			return outcome{}, errcode.CatchingUp.Errorf("cannot delete or move %.200q while the project is catching up", path)
		}
		return step(p)
	}
}
