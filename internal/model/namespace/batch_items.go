package namespace

import (
	"cmp"
	"context"
	"io"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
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
			if err == nil && b.options.WriteUnchanged {
				err = g.start.checkUnlocked(current)
			}
			if indexErr := g.start.view.Err(); indexErr != nil || (err != nil && b.refusesCatchUpWrite) {
				return nil, cmp.Or(indexErr, err)
			}
			if !hasBase {
				if options.Base, err = b.options.Start.findBase(paths[0]); err != nil {
					return nil, err
				}
			}
		}
		root, err := g.writer.WriteFile(ctx, source)
		g.byteCount += root.Size
		return func(p *plan) (outcome, error) {
			if !hasBase {
				options.Base = b.adjustDefaultBase(p, paths[0], options)
			}
			return b.planPut(p, paths[0], root, options)
		}, err
	})
}

// adjustDefaultBase returns the base of a put that has taken options.Base from the start of its request.
func (b *Batch) adjustDefaultBase(p *plan, path string, options PutOptions) Base {
	switch current := p.findItem(path); {
	case current != nil && p.isCatchingUp && !b.namespace.isCatchUpWrite(p.resolver, current):
		// A claim that has not arrived may have moved the listed file, so only a forwarded one can be the base.
		return b.namespace.forwardedBases.getBase(b.project, path)
	case options.IsExclusive, current != nil && b.options.Start.isOwnWrite(current):
		return getBase(current)
	case options.Condition != nil:
		// The condition holds for path, so the put does not follow a move.
		if basePath, _ := p.view.GetPath(options.Base.Permanode); getDependencyKey(basePath) != getDependencyKey(path) {
			return getBase(nil)
		}
	}
	return options.Base
}

// confirmStaleBase plans a put of the unchanged bytes of its base, which an edit has superseded since. The edit
// stays listed, as it does if it arrives after the put. The entry is nil for any other put.
func (p *plan) confirmStaleBase(current *item, value claim.Content, base Base) outcome {
	index, isMember := current.findMember(base.Permanode)
	if !isMember {
		return outcome{}
	}
	head, isFound := p.view.GetVersion(base.Permanode, base.Claim)
	if !isFound || head.Content() != value || p.view.IsVersionPurged(base.Permanode, base.Claim) {
		return outcome{}
	}
	entry := p.describeItem(&item{version: version{head: head, members: current.members[index : index+1]}, path: current.path, realName: current.realName})
	p.addOperations(repeatHeads(base.Permanode, claim.KeyMovedContent, []fold.Head{head}, nil))
	return outcome{entry: &entry, isUnchanged: true, confirmation: p.trackVersion(entry, head.Value)}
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
			entry := p.confirmUpload(current)
			return outcome{entry: entry, isUnchanged: true, confirmation: p.trackVersion(*entry, current.head.Value)}, nil
		}
		if value == listed {
			return outcome{entry: new(p.describeItem(current)), isUnchanged: true}, nil
		}
		if p.confirmsUnchanged && options.Condition == nil {
			if result := p.confirmStaleBase(current, value, options.Base); result.entry != nil {
				return result, nil
			}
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
	return b.addCopy(ctx, b.project, path, Entry{Type: apitype.TypeDirectory}, Base{}, nil)
}

// addCopy adds a file or an empty directory with the stored content and the metadata of template, an entry of source. checkTarget,
// unless it is nil, can refuse the item while its path is locked.
func (b *Batch) addCopy(ctx context.Context, source claim.ProjectID, path string, template Entry, base Base, checkTarget func(*resolver) error) error {
	isDirectory := template.Type == apitype.TypeDirectory
	return b.addItem(ctx, isDirectory, []string{path}, func(g *batchGroup, paths []string) (_ planStep, err error) {
		if !isDirectory {
			err = g.writer.CopyTree(ctx, b.namespace.options.Content.GetTrees(source), template.Content.Root)
		}
		return func(p *plan) (result outcome, err error) {
			if checkTarget != nil {
				if err := checkTarget(p.resolver); err != nil {
					return result, err
				}
			}
			if isDirectory {
				return p.makeDirectory(paths[0], template)
			}
			current, err := p.findPutTarget(paths[0])
			if err == nil {
				result.entry, err = p.putFile(paths[0], current, template.Content.Encode(), base, template)
			}
			return result, err
		}, err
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
