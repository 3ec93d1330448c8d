package check

import (
	"fmt"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// contentIndex relates content refs to the bytes that clients sent. Equal bytes have equal refs on every peer.
type contentIndex struct {
	// putCounts counts the puts that may have been saved, and refs has their refs, by SHA-256.
	putCounts map[string]int
	refs      map[string]string
	bodies    map[string]*history.Body
	// unnamedSizes has the sizes of the puts that may have been saved without a response.
	unnamedSizes map[int64]bool
}

// indexContents also rejects bytes that nobody sent, and a ref and bytes that do not determine each other.
func (c *checker) indexContents() {
	index := &contentIndex{putCounts: map[string]int{}, refs: map[string]string{}, bodies: map[string]*history.Body{}, unnamedSizes: map[int64]bool{}}
	c.contents = index
	for _, put := range c.history.Requests {
		if !put.Operation.HasContent() || put.Body == nil || put.Outcome == history.OutcomeUnsent {
			continue
		}
		if index.putCounts[put.Body.SHA256]++; put.Entry != nil {
			c.bindRef(put, put.Entry.Ref)
		} else {
			index.unnamedSizes[put.Body.Size] = true
		}
	}
	for _, read := range c.history.Requests {
		switch {
		case read.ReadKind != history.ReadBytes || read.Outcome != history.OutcomeOK || read.Body == nil:
		case index.putCounts[read.Body.SHA256] == 0:
			c.rejectRequest(Integrity, read, fmt.Sprintf("returned %d bytes with SHA-256 %.12s, which no client had sent", read.Body.Size, read.Body.SHA256))
		default:
			c.bindRef(read, read.Body.Ref)
		}
	}
}

func (c *checker) bindRef(request *history.Request, ref string) {
	index, body := c.contents, request.Body
	if known := index.bodies[ref]; known != nil && known.SHA256 != body.SHA256 {
		c.rejectRequest(Integrity, request, fmt.Sprintf("has bytes with SHA-256 %.12s under ref %.12s, expected %.12s", body.SHA256, ref, known.SHA256))
	} else if expected, ok := index.refs[body.SHA256]; ok && expected != ref {
		c.rejectRequest(Integrity, request, fmt.Sprintf("has ref %.12s for the bytes of ref %.12s", ref, expected))
	} else {
		index.bodies[ref], index.refs[body.SHA256] = body, ref
	}
}

// isUnique reports whether no other put sent the bytes of put.
func (x *contentIndex) isUnique(put *view) bool {
	return put.Body != nil && x.putCounts[put.Body.SHA256] == 1
}

// mayHaveRef reports whether ref can name the bytes of put.
func (x *contentIndex) mayHaveRef(put *view, ref string) bool {
	if known := x.bodies[ref]; known != nil {
		return put.Body != nil && known.SHA256 == put.Body.SHA256
	}
	return put.Entry == nil
}

// checkContents compares the ref, size, claim and completeness of every entry with the puts.
func (p *project) checkContents() {
	isChecked := map[*apitype.Entry]bool{}
	for _, v := range p.views {
		for entry := range v.listFiles() {
			if !isChecked[entry] {
				isChecked[entry] = true
				p.checkEntry(v, entry)
			}
			if !entry.Complete {
				p.checkIncompleteEntry(v, entry)
			}
		}
	}
}

func (p *project) checkEntry(v *view, entry *apitype.Entry) {
	body, write := p.contents.bodies[entry.Ref], p.writesByClaim[entry.Claim]
	switch {
	case body == nil && !p.contents.unnamedSizes[entry.Size]:
		p.rejectRequest(Integrity, v.Request, fmt.Sprintf("shows %q with ref %.12s, which no put produced", entry.Name, entry.Ref))
	case body != nil && body.Size != entry.Size:
		p.rejectRequest(Integrity, v.Request, fmt.Sprintf("shows %q with size %d, expected %d", entry.Name, entry.Size, body.Size))
	case write != nil && write.Entry != nil && write.Entry.Ref != entry.Ref:
		p.rejectRequest(Integrity, v.Request, fmt.Sprintf("shows %q with ref %.12s and the claim of ref %.12s", entry.Name, entry.Ref, write.Entry.Ref))
	}
}

func (p *project) checkIncompleteEntry(v *view, entry *apitype.Entry) {
	put := p.writesByClaim[entry.Claim]
	if put != nil && put.Operation.HasContent() && (v == put || v.disk.evidence[put.writeIndex].complete.isBy(v.Start)) {
		p.rejectRequest(Durability, v.Request, fmt.Sprintf("shows the version of %s as incomplete, although this peer or one that it has converged with had it complete", p.describeRequest(put.Request)))
	}
}
