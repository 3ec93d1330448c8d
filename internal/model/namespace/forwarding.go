package namespace

import (
	"context"
	"fmt"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/recent"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// forwardedBaseCount is the number of forwarded files whose versions are remembered as the bases of puts.
const forwardedBaseCount = 4096

// Forwarder sends the lookups of a new subscription to a ready subscriber.
type Forwarder interface {
	// MayForward reports whether project is catching up and has never answered on this device.
	MayForward(project claim.ProjectID) bool
	// Forward returns the page of a lookup, which is nil for an absent path, and the device that has answered. That is zero
	// if none has. The claims of a file's entry are then stored here.
	Forward(ctx context.Context, project claim.ProjectID, lookup Lookup) (page *Page, device claim.DeviceID)
}

// ForwardedRead is the state of one request whose lookups may be forwarded. It is for one goroutine.
type ForwardedRead struct {
	// Device has answered the last forwarded lookup. It is zero if there was none.
	Device claim.DeviceID
	// hasFailed keeps the further lookups of the request from waiting for the subscribers again.
	hasFailed bool
	// entries holds the results of GetEntry, by path.
	entries map[string]*Page
}

type forwardedReadKey struct{}

// AllowForwarding returns a context with which GetEntry and ListEntries answer for a new subscription. The caller
// labels what it gets with ForwardedRead.Device. All other requests wait for the project, because they act on the local claims.
func AllowForwarding(ctx context.Context) (context.Context, *ForwardedRead) {
	read := &ForwardedRead{}
	return context.WithValue(ctx, forwardedReadKey{}, read), read
}

// MayForward reports whether a lookup with ctx may be forwarded, so that the local claims say nothing about its answer.
func (n *Namespace) MayForward(ctx context.Context, project claim.ProjectID) bool {
	read, _ := ctx.Value(forwardedReadKey{}).(*ForwardedRead)
	return read != nil && !read.hasFailed && n.options.Forwarder != nil && n.options.Forwarder.MayForward(project)
}

// forwardLookup reports whether another device has answered. Otherwise the local claims decide.
func (n *Namespace) forwardLookup(ctx context.Context, project claim.ProjectID, lookup Lookup) (_ Page, isAnswered bool, err error) {
	if !n.MayForward(ctx, project) {
		return Page{}, false, nil
	}
	if lookup.Path, err = NormalizePath(lookup.Path); err != nil {
		return Page{}, true, err
	}
	read := ctx.Value(forwardedReadKey{}).(*ForwardedRead)
	page, isKnown := read.entries[lookup.Path]
	if !isKnown || lookup.Children != nil {
		var device claim.DeviceID
		if page, device = n.options.Forwarder.Forward(ctx, project, lookup); device == (claim.DeviceID{}) {
			read.hasFailed = true
			return Page{}, false, nil
		}
		if read.Device = device; read.entries == nil {
			read.entries = map[string]*Page{}
		}
		read.entries[lookup.Path] = page
	}
	if page == nil {
		return Page{}, true, newNotFoundError(lookup.Path)
	}
	return *page, true, n.adoptPage(project, page)
}

// adoptPage gives a forwarded page the completeness of this device. It checks a file against its signed claim, so that a
// read returns no bytes that nobody has saved there.
func (n *Namespace) adoptPage(project claim.ProjectID, page *Page) error {
	entries := []*Entry{&page.Entry}
	for index := range page.Entries {
		entries = append(entries, &page.Entries[index])
	}
	roots := make([]tree.Root, len(entries))
	for index, entry := range entries {
		if roots[index] = entry.Content.Root; entry.Type == apitype.TypeDirectory {
			roots[index] = tree.GetEmptyRoot()
		}
	}
	areComplete, err := n.options.Content.AreComplete(project, roots)
	for index, isComplete := range areComplete {
		entries[index].IsComplete = isComplete
	}
	file := page.Entry
	if err != nil || file.Type == apitype.TypeDirectory {
		return err
	}
	return n.readSnapshot(project, func(r *resolver) error {
		if head, isFound := r.view.GetVersion(file.VersionOwner, file.Claim); !isFound || head.Content().Root != file.Content.Root {
			return fmt.Errorf("the forwarded version of %.200q is not that of claim %s", file.Path, file.Claim)
		}
		n.forwardedBases.putBase(project, file.Path, Base{Claim: file.Claim, Permanode: file.VersionOwner})
		return nil
	})
}

// baseTable holds the last forwarded version of each file, which a put replaces while the project is catching up.
type baseTable struct {
	mutex sync.Mutex
	bases recent.Map[projectPath, Base]
}

type projectPath struct {
	project claim.ProjectID
	path    string
}

func (t *baseTable) putBase(project claim.ProjectID, path string, base Base) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bases.Put(projectPath{project, path}, base, forwardedBaseCount)
}

// getBase returns the base of an independent add for a file that was not forwarded.
func (t *baseTable) getBase(project claim.ProjectID, path string) Base {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if base, isFound := t.bases.Get(projectPath{project, path}); isFound {
		return base
	}
	return getBase(nil)
}
