package namespace

import (
	"context"
	"math"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// CreateDirectory creates the directory at path and its missing parents. The claim is zero if the
// directory already exists.
func (n *Namespace) CreateDirectory(ctx context.Context, project claim.ProjectID, path string) (blob.Ref, error) {
	summary, err := n.runBatch(ctx, project, BatchOptions{}, func(batch *Batch) error { return batch.AddDirectory(ctx, path) })
	return summary.Claim, err
}

// CreateDirectoryIf is CreateDirectory with a condition, which may be nil.
func (n *Namespace) CreateDirectoryIf(ctx context.Context, project claim.ProjectID, path string, condition Condition) (blob.Ref, error) {
	if condition == nil {
		return n.CreateDirectory(ctx, project, path)
	}
	path, err := n.admitRequest(ctx, project, path)
	if err != nil {
		return blob.Ref{}, err
	}
	summary, err := n.runCommand(ctx, project, []string{path}, func(p *plan) error {
		if err := checkCondition(condition, p.findItem(path)); err != nil {
			return err
		}
		_, err := p.makeDirectory(path, Entry{})
		return err
	})
	return summary.Claim, err
}

// makeDirectory plans a mkdir. A new directory gets the tags and attributes of template.
func (p *plan) makeDirectory(path string, template Entry) (outcome, error) {
	if permanode, isNew := p.newDirectories[path]; isNew {
		return outcome{entry: newEntry(path, permanode, Entry{})}, nil
	}
	existing := p.findAncestor(path)
	if existing == nil {
		if err := p.checkCreatable(path); err != nil {
			return outcome{}, err
		}
		return outcome{entry: p.createDirectory(path, template)}, nil
	}
	if !existing.isDirectory() {
		return outcome{}, errcode.Conflict.Errorf("path %.200q exists and is not a directory", path)
	}
	// While catching up, a claim that has not arrived yet may have deleted the directory.
	if p.isCatchingUp || p.confirmsUnchanged {
		return outcome{entry: p.confirmItem(existing), isUnchanged: !p.isCatchingUp || path == ""}, nil
	}
	return outcome{entry: new(p.describeItem(existing)), isUnchanged: true}, nil
}

// createLocation creates the missing parents of path and returns its encoded location.
func (p *plan) createLocation(path string) []byte {
	parentPath, name := slashpath.Split(path)
	parent, isNew := p.newDirectories[parentPath]
	if !isNew {
		if existing := p.findAncestor(parentPath); existing != nil {
			parent = existing.members[0].Permanode
		} else {
			parent = p.createDirectory(parentPath, Entry{}).Permanode
		}
	}
	return claim.Location{Parent: parent, Name: name}.Encode()
}

func (p *plan) createDirectory(path string, template Entry) *Entry {
	entry := newEntry(path, p.createPermanode(path, claim.KeyDirectory, []byte{}), template)
	p.newDirectories[path] = entry.Permanode
	p.addMetadata(entry)
	return entry
}

// createFile adds a file whose claim has a timestamp above primaryTimestamp.
func (p *plan) createFile(path string, value []byte, template Entry, primaryTimestamp int64) *Entry {
	entry := p.trackVersion(*newEntry(path, p.createPermanode(path, claim.KeyContent, value), template), value)
	p.exceedTimestamp(primaryTimestamp)
	p.addMetadata(entry)
	return entry
}

// noPrimary is the primaryTimestamp of a path without a file.
const noPrimary = math.MinInt64

func (p *plan) createPermanode(path string, key claim.Key, value []byte) blob.Ref {
	nonce := claim.NewNonce()
	permanode := claim.ComputePermanodeRef(nonce)
	p.appendOperations(newOperation(permanode, claim.KeyLocation, p.createLocation(path), nil), newOperation(permanode, key, value, nil))
	p.body.Permanodes = append(p.body.Permanodes, nonce)
	return permanode
}

// newEntry returns the entry of a new directory with the tags and attributes of template.
func newEntry(path string, permanode blob.Ref, template Entry) *Entry {
	entry := &Entry{Type: apitype.TypeDirectory, Permanode: permanode, Tags: template.Tags, Attributes: template.Attributes, IsComplete: true}
	entry.setPath(path)
	return entry
}

// addMetadata gives a new permanode the tags and attributes of its entry.
func (p *plan) addMetadata(entry *Entry) {
	for _, tag := range entry.Tags {
		p.addOperations(newOperation(entry.Permanode, claim.KeyPrefixTag+claim.Key(tag), []byte{}, nil))
	}
	for name, value := range entry.Attributes {
		p.addOperations(newOperation(entry.Permanode, claim.KeyPrefixAttribute+claim.Key(name), append([]byte{}, value...), nil))
	}
}
