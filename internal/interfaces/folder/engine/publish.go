package engine

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// publication is a task that changes the project.
type publication struct {
	*task
	change namespace.Change
	// location is that of the remote entry which results.
	location plan.Location
	// ancestry is that of the version which an edit creates.
	ancestry state.Ancestry
}

// publishChanges commits the deletes apart, because all of one review share a write time. Restore then sees them as one command.
func (r *round) publishChanges() error {
	var changes, deletes []*publication
	isPublished := r.newPublicationTest()
	for _, next := range r.publications {
		if r.reportFailure(next) {
			continue
		}
		r.markUnsynced(next.Node)
		if next.Kind != plan.KindPublishDelete {
			changes = append(changes, r.buildPublication(next, isPublished))
			continue
		}
		deletion := r.buildPublication(next, isPublished)
		if next.Node.IsDirectory {
			r.forgetIgnoredChildren(next.Node)
			if name := r.findRetainedChild(deletion); name != "" {
				if r.forgetNode(next.Node); r.isIgnored(next.Node.GetPath(), name, true) {
					next.Node.HiddenName = name
				}
				continue
			}
		}
		deletes = append(deletes, deletion)
	}
	if err := r.getQueryError(); err != nil || len(changes)+len(deletes) == 0 {
		return err
	}
	if err := r.syncDirectories(); err != nil {
		return err
	}
	changes, err := r.commitFoundBundles(changes)
	if err != nil {
		return err
	}
	if err := r.commitPublications(changes, new(int64)); err != nil {
		return err
	}
	if err := r.commitPublications(deletes, &r.absences.writeTime); err != nil || r.options.Units == nil {
		return err
	}
	return r.deleteStoredSidecars(append(changes, deletes...))
}

// findRetainedChild returns the name of an entry that keeps a deleted directory in the project, or "". System files go with it.
func (r *round) findRetainedChild(deletion *publication) string {
	for _, entry := range r.remote.mirror.ListChildren(deletion.change.Path, nil) {
		if bundleview.IsDirectory(entry.Entry) || !r.GetRules().IsSystemFile(entry.RealName) || !r.isIgnored(deletion.Node.GetPath(), entry.Name, false) {
			return entry.RealName
		}
		deletion.change.DeletedChildren = append(deletion.change.DeletedChildren, entry.RealName)
	}
	return ""
}

// findHiddenChildWait returns the notice of a directory that the project still keeps for its plan.Facts.HiddenName, or nil.
func (r *round) findHiddenChildWait(directory *plan.Node) *plan.Wait {
	if _, isListed := directory.GetRemotePath(); !isListed || len(r.listRemoteChildren(directory, []string{directory.HiddenName})) == 0 {
		return nil
	}
	reason := fmt.Sprintf(`deleted here, but kept because the project has the ignored entry %q in it; "pmesh rm -r" deletes both`, directory.HiddenName)
	return &plan.Wait{Cause: plan.CauseNotice, Reason: reason, Deadline: r.now.Add(scanInterval)}
}

func (r *round) getRemotePath(location plan.Location) string {
	parentPath, _ := location.Parent.GetRemotePath()
	return r.getProjectPath(slashpath.Join(parentPath, location.Name))
}

func (r *round) buildPublication(planned *task, isPublished func(blob.Ref) bool) *publication {
	node := planned.Node
	p := &publication{task: planned, change: namespace.Change{Content: planned.Content, Base: namespace.Base{IsNone: true}}}
	switch _, isListed := node.GetRemotePath(); {
	case isListed && (planned.Kind == plan.KindPublishDelete || planned.Kind == plan.KindPublishContent):
		p.location = node.Remote.Location
	case planned.Kind == plan.KindPublishDelete:
		p.location = node.GetSyncedLocation()
	case planned.KeepsSubstitute && !node.Local.HasSubstitute():
		// As for any second spelling, the substitute is that of the local name.
		p.location = plan.Location{Parent: node.Local.Parent, Name: node.Local.LocalName}
		p.location.Name = r.chooseRemoteSubstitute(p.location)
	case planned.UsesSubstitute:
		p.location = plan.Location{Parent: node.Local.Parent, Name: r.chooseRemoteSubstitute(node.Local.Location)}
	default:
		p.location = node.Local.Location
	}
	p.change.Path, p.change.Parent = r.getRemotePath(p.location), p.location.Parent.Remote.Permanode
	// A conflict copy that is published as a file of its own leaves the version alone if that is the only one.
	if isPut := planned.Kind < plan.KindPublishMove; node.Synced != nil && (!isPut || !node.Synced.IsConflict || (planned.Kind == plan.KindPublishEntry && len(r.trees.ListOtherVersions(node)) > 0)) {
		p.change.Origin = r.buildOrigin(planned, isPublished)
	}
	switch planned.Kind {
	case plan.KindPublishDelete:
		p.change.Kind, p.change.Base = namespace.ChangeDelete, namespace.Base{Claim: node.Synced.Claim, Permanode: node.Synced.Permanode}
		if node.IsDirectory {
			p.change.Base.Permanode = node.Remote.Permanode
		}
	case plan.KindPublishMove:
		if p.change.Kind = namespace.ChangeMove; node.Remote != nil {
			p.change.Source, p.change.Base = r.getRemotePath(node.Remote.Location), namespace.Base{Claim: node.Remote.Claim, Permanode: node.Remote.Permanode}
		}
	case plan.KindPublishContent:
		r.setEditBase(p)
	default:
		if node.IsDirectory {
			p.change.Kind = namespace.ChangeCreateDirectory
		}
		if r.options.FindMetadata != nil && node.Synced == nil {
			p.change.Template = r.options.FindMetadata(node.Local.Info)
		}
	}
	return p
}

// setEditBase supersedes no version that has left the folder: the edit becomes a new file.
func (r *round) setEditBase(p *publication) {
	node, base, verdict := p.Node, r.selectEditBase(p.Node), r.classifySave(p.task)
	ancestry := r.extendAncestry(node, base)
	switch verdict {
	case saverule.VerdictStale:
		base = node.Synced.Loaded.Version
		ancestry = state.Ancestry{Base: base.Claim, Timestamp: max(ancestry.Timestamp, node.Synced.Timestamp)}
	case saverule.VerdictDoubtful:
		p.change.StaleSave = r.describeDoubtfulSave(node.Synced)
	}
	isElsewhere := r.remote.mirror.IsListedElsewhere(base.Permanode, p.change.Path)
	switch {
	case verdict == saverule.VerdictStale && (isElsewhere || plan.HasEqualBytes(base.Content, p.Content)):
		// An origin would supersede the unread version, and a merge would undo a save that equals its base.
		p.change.Origin = nil
		parentPath, name := slashpath.Split(p.change.Path)
		if entries := r.remote.mirror.ListChildren(parentPath, []string{name}); len(entries) > 0 {
			p.change.Template = r.remote.mirror.GetMetadata(entries[0].Permanode)
		}
	case !isElsewhere:
		p.change.Base, p.ancestry = namespace.Base{Claim: base.Claim, Permanode: base.Permanode}, ancestry
	}
}

// selectEditBase returns the version that an edit supersedes. If the store has lost the recorded one, that is
// the newest of its ancestors that the store has.
func (r *round) selectEditBase(node *plan.Node) state.Version {
	synced := node.Synced
	if node.Remote != nil && plan.HasEqualBytes(node.Remote.Content, synced.Content) && (!plan.HasRecordedVersion(node) || !plan.IsLostEditOfOtherFile(node, r.store)) {
		return node.Remote.Version
	}
	if !synced.Ancestry.Base.IsZero() && !r.store.HasClaim(synced.Version) {
		for _, stored := range r.remote.mirror.ListVersions([]blob.Ref{synced.Permanode}) {
			if version := r.convertStoredVersion(stored); synced.DescendsFrom(version) {
				return version
			}
		}
		// ListVersions omits a base that has been pruned since.
		if head, isStored := r.remote.mirror.View().GetVersion(synced.Permanode, synced.Ancestry.Base); isStored {
			return state.Version{Permanode: synced.Permanode, Claim: head.Claim, Timestamp: head.Timestamp}
		}
	}
	return synced.Version
}

// extendAncestry returns the ancestry of an edit of node that supersedes base. A concurrent version starts a new series.
func (r *round) extendAncestry(node *plan.Node, base state.Version) state.Ancestry {
	switch synced, remote := node.Synced, node.Remote; {
	case remote == nil:
		ancestry := state.Ancestry{Base: base.Claim, Timestamp: base.Timestamp}
		// After a restore, this device may have written versions that the disk has not had.
		for _, stored := range r.remote.mirror.ListVersions([]blob.Ref{base.Permanode}) {
			ancestry.Timestamp = max(ancestry.Timestamp, stored.Timestamp)
		}
		return ancestry
	case remote.Claim != synced.Claim || synced.Ancestry.Base.IsZero():
		return state.Ancestry{Base: base.Claim, Timestamp: max(base.Timestamp, remote.Timestamp)}
	}
	return node.Synced.Ancestry
}

func (r *round) chooseRemoteSubstitute(location plan.Location) string {
	for {
		location.Name = localname.FormatSubstitute(location.Name)
		if r.trees.FindInGroup(location, func(node *plan.Node) bool { return node.Remote != nil && node.Remote.Location == location }) == nil {
			return location.Name
		}
	}
}

// commitPublications sets writeTime if it is zero.
func (r *round) commitPublications(publications []*publication, writeTime *int64) error {
	if len(publications) == 0 {
		return nil
	}
	changes := make([]namespace.Change, len(publications))
	for index, p := range publications {
		changes[index] = p.change
	}
	var intents []state.Intent
	results, err := r.options.Project.PublishChanges(r.ctx, changes, namespace.PublishOptions{
		WriteTime: *writeTime, FolderMark: r.createFolderMark(),
		BeforeCommit: func(claimTime int64, first int, results []namespace.ChangeResult) error {
			*writeTime, r.state.Header.LastWriteTime = claimTime, claimTime
			for offset, result := range results {
				if result.Err == nil {
					intents = append(intents, r.buildIntent(publications[first+offset], result.Entry, claimTime))
				}
			}
			return r.commitIntents(intents...)
		},
	})
	if err != nil {
		return err
	}
	for index, p := range publications {
		if p.err = results[index].Err; !r.reportFailure(p.task) {
			r.rememberPublication(p, results[index].Entry, *writeTime)
			r.finishPublication(p, results[index].Entry)
		} else if isRace(p.err) {
			r.scanner.markRemote(p.location)
		}
	}
	return nil
}

func (r *round) buildIntent(p *publication, entry *namespace.Entry, writeTime int64) state.Intent {
	if entry == nil {
		return state.Intent{Record: *p.Node.Synced, IsDelete: true, Permanode: p.change.Base.Permanode, WriteTime: writeTime}
	}
	return state.Intent{Record: *r.buildPublishedRecord(p, entry), Permanode: entry.Permanode, WriteTime: writeTime}
}

func (r *round) buildPublishedRecord(p *publication, entry *namespace.Entry) (record *state.Record) {
	node := p.Node
	if p.Kind != plan.KindPublishMove {
		record = node.BuildRecord(r.convertVersion(entry))
		record.Ancestry = p.ancestry
	} else if record = node.BuildMovedRecord(node.Local.Location, node.Local.LocalName); entry.Content == record.Content {
		record.Version = r.convertVersion(entry)
	}
	if node.Synced != nil && node.Synced.Permanode == record.Permanode {
		record.Seen = plan.MergeSeen(node)
	}
	// The record says that the local entry had the substitute too, so its real name is a move that is yet to be published.
	if p.UsesSubstitute {
		record.Name, record.LocalName = p.location.Name, p.location.Name
	}
	return record
}

func (r *round) finishPublication(p *publication, entry *namespace.Entry) {
	node, previous := p.Node, p.Node.Remote
	r.scanner.markRemote(p.location)
	if entry == nil {
		r.trees.SetRemote(node, nil)
		r.setSynced(node, nil)
		return
	}
	if p.Kind == plan.KindPublishMove && previous == nil {
		r.setSynced(node, r.buildPublishedRecord(p, entry)) // The directory stays deleted.
		return
	}
	if p.Kind == plan.KindPublishEntry && !node.IsDirectory && node.Synced == nil {
		r.absences.noteAddition(node, r.countFiles(entry.Content), r.now)
		r.scanner.noteAddedFile(entry.Permanode, entry.Claim)
	} else if p.Kind == plan.KindPublishMove {
		r.absences.noteMove(node, r.now)
	}
	remote := &plan.Remote{Location: p.location, Version: r.convertVersion(entry)}
	if previous != nil {
		if r.scanner.markRemote(previous.Location); p.Kind == plan.KindPublishMove && node.IsDirectory {
			remote.Members = slices.Clone(previous.Members)
		}
	}
	if node.IsDirectory && p.Kind == plan.KindPublishEntry {
		if path, _ := r.remote.mirror.Locate(entry.Permanode); path != "" {
			r.scanner.invalidateDirectory(node, false) // The project had it already.
		}
	}
	if r.trees.SetRemote(node, remote); p.KeepsSubstitute || (p.UsesSubstitute && p.location.Name == node.Local.LocalName) {
		local := *node.Local
		local.Name = p.location.Name
		r.trees.SetLocal(node, &local)
	}
	if local := *node.Local; p.change.Kind == namespace.ChangePut && node.IsStored && local.Content != nil && local.Content.Root != p.Content.Root {
		local.Content = new(p.Content) // The image of a database has become a version.
		r.trees.SetLocal(node, &local)
	}
	node.Absence, node.IsOverwritten, node.UnreachableLocation = plan.AbsenceRemoved, false, plan.Location{}
	r.setSynced(node, r.buildPublishedRecord(p, entry))
}
