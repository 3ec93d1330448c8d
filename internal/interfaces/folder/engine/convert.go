package engine

import (
	"cmp"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/unit"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// A recorded directory with a bundle's name is synced file by file for as long as only the project changes it.
// Its first local change publishes it as a bundle, and a bundle that arrives at its name takes it over. Either way
// its records become the one record of a leaf. After a crash before that, the bundle has arrived and takes it over.

// conversions is what one round has learned about such directories.
type conversions struct {
	// owners maps a directory to the outermost convertible one that contains or is it, or to nil.
	owners   map[*plan.Node]*plan.Node
	attempts map[*plan.Node]*conversionAttempt
	// localChanges caches the result of findLocalChanges.
	localChanges map[*plan.Node]localChanges
}

// localChanges describes the differences between the disk and the records below one directory. Each node is the first of its kind, or nil.
type localChanges struct {
	// doubted may differ because of the folder's own work, unread may have its recorded bytes, and held may come from a backup.
	doubted, unread, held *plan.Node
	// hasChange reports a difference that is not known to be in the stat signature alone.
	hasChange bool
}

type conversionAttempt struct {
	unit.ConversionResult
	// incoming is the node of the bundle that the project has at the directory's name, or nil.
	incoming *plan.Node
	// location is where the bundle is published.
	location plan.Location
	// member is the recorded version of any file in the directory. It is zero if there is none.
	member state.Version
	// wait is set if the attempt has to be repeated.
	wait    *plan.Wait
	isPlain bool
	// hasChange is that of localChanges.
	hasChange bool
	found     foundMembers
	// isPartialCopy reports that the directory may be an interrupted copy of the project's, which then stays as it is.
	isPartialCopy bool
	conflictName  string
}

func (a *conversionAttempt) isConverted() bool {
	return a.wait == nil && !a.isPlain && (a.Published != nil || a.incoming != nil || (a.isPartialCopy && !a.IsUnchanged))
}

// guardBundle returns operation, unless that would change one file of a directory that has to be synced as a whole.
func (r *round) guardBundle(operation plan.Operation) plan.Operation {
	node := operation.Node
	if renamed := r.findRenamedOwner(operation); renamed != nil {
		return plan.Operation{Kind: plan.KindWait, Node: node, Wait: plan.Wait{Cause: plan.CauseBusy, Blocker: renamed}}
	}
	directory := r.findConvertible(operation)
	if directory == nil {
		return operation
	}
	wait := plan.Operation{Kind: plan.KindWait, Node: node, Wait: plan.Wait{Cause: plan.CauseBusy, Condition: plan.ConditionScanComplete}}
	isPublication := operation.Kind >= plan.KindPublishContent
	if !r.planner.IsScanComplete {
		return wait
	}
	switch changes := r.findLocalChanges(directory); {
	case changes.held != nil:
		wait.Wait = r.planner.CheckPublishable(changes.held, wait).Wait
		return wait
	case changes.doubted != nil || (changes.unread != nil && !isPublication):
		wait.Wait = plan.Wait{Cause: plan.CauseBusy, Blocker: cmp.Or(changes.doubted, changes.unread), Deadline: r.now.Add(faultRetryDelay)}
		return wait
	case !isPublication && r.findIncomingBundle(directory) == nil && !changes.hasChange:
		return operation
	}
	switch attempt := r.attemptConversion(directory); {
	case attempt.wait != nil:
		wait.Wait = *attempt.wait
	case attempt.isConverted():
		wait.Wait = plan.Wait{Cause: plan.CauseBusy, Blocker: directory}
	case attempt.isPlain || (operation.Kind != plan.KindPublishContent && operation.Kind != plan.KindPublishEntry) || node == directory:
		return operation
	case node.Synced == nil:
		wait.Wait = plan.Wait{Cause: plan.CauseNotice, Reason: "not sent: it is a lock or temporary file of its bundle"}
	default:
		// Only a reader has changed the file, as "git status" does to the index.
		local := *node.Local
		local.Content = new(node.Synced.Content)
		r.trees.SetLocal(node, &local)
		return plan.Operation{Kind: plan.KindRecord, Node: node, Record: node.BuildRecord(node.Synced.Version)}
	}
	return wait
}

// findConvertible returns the directory with a bundle's name that operation would change a part of, or nil.
func (r *round) findConvertible(operation plan.Operation) *plan.Node {
	node := operation.Node
	// A delete needs no claim once a bundle has replaced the members, but its record alone shows that the directory has changed.
	isLocalDelete := operation.Kind == plan.KindForget && node.IsMissing() && !node.IsAbsenceDoubted()
	if r.options.Units == nil || (operation.Kind < plan.KindInstall && !isLocalDelete) {
		return nil
	}
	if r.conversions.owners == nil {
		r.conversions = conversions{owners: map[*plan.Node]*plan.Node{}, attempts: map[*plan.Node]*conversionAttempt{}, localChanges: map[*plan.Node]localChanges{}}
	}
	candidates := []*plan.Node{node.SyncedParent, node.GetLocation().Parent}
	switch {
	case node.IsDirectory && (operation.Kind == plan.KindRemove || operation.Kind == plan.KindPublishEntry):
		candidates = append(candidates, node)
	case node.Remote != nil && node.Synced == nil && node.Remote.Content.IsBundle():
		candidates = append(candidates, r.trees.FindInGroup(node.Remote.Location, func(other *plan.Node) bool {
			return other.IsDirectory && other.GetSyncedLocation() == node.Remote.Location
		}))
	}
	for _, candidate := range candidates {
		if owner := r.findOwner(candidate); owner != nil && (!isLocalDelete || r.findIncomingBundle(owner) != nil || r.findRenamedBundle(owner) != nil) {
			return owner
		}
	}
	return nil
}

func (r *round) findOwner(directory *plan.Node) *plan.Node {
	if directory == nil || directory.IsRoot() || !directory.IsOnDisk() {
		return nil
	}
	owner, isKnown := r.conversions.owners[directory]
	if isKnown {
		return owner
	}
	isStable := directory.Synced != nil && directory.GetSyncedLocation() == directory.Local.Location && !directory.Local.IsMountPoint
	if owner = r.findOwner(directory.Local.Parent); owner == nil && isStable &&
		(r.options.Units.HasBundleName(directory.Local.Name) || r.findIncomingBundle(directory) != nil || r.findRenamedBundle(directory) != nil) {
		owner = directory
	}
	r.conversions.owners[directory] = owner
	return owner
}

func (r *round) findIncomingBundle(directory *plan.Node) *plan.Node {
	location := directory.Local.Location
	return r.trees.FindInGroup(location, func(node *plan.Node) bool {
		return node.Synced == nil && node.Local == nil && node.Remote != nil && node.Remote.Location == location && node.Remote.Content.IsBundle()
	})
}

// findLocalChanges looks only at the nodes that the scheduler holds, because every other one is synced.
func (r *round) findLocalChanges(directory *plan.Node) localChanges {
	changes, isKnown := r.conversions.localChanges[directory]
	if isKnown {
		return changes
	}
	selectFirst := func(first **plan.Node, node *plan.Node, isMatch bool) {
		if isMatch && (*first == nil || node.ID < (*first).ID) {
			*first = node
		}
	}
	for node := range r.scheduler.works {
		if node == directory || node.IsIgnored() || (!directory.ContainsLocally(node) && !directory.ContainsLocally(node.SyncedParent)) {
			continue
		}
		selectFirst(&changes.doubted, node, node.Synced != nil && node.Synced.Doubt != state.DoubtNone)
		if r.isMemberChanged(node) {
			changes.hasChange = true
			selectFirst(&changes.unread, node, node.Synced != nil && node.Local != nil && !node.IsDirectory && node.Local.Content == nil && node.Failure == nil)
			selectFirst(&changes.held, node, r.planner.CheckPublishable(node, plan.Operation{}).Kind == plan.KindWait)
		}
	}
	r.conversions.localChanges[directory] = changes
	return changes
}

// isMemberChanged is HasLocalChange without a new stat signature of the same file, and without the record that
// format 1 has made of a sidecar file.
func (r *round) isMemberChanged(node *plan.Node) bool {
	switch synced, local := node.Synced, node.Local; {
	case synced == nil || !node.HasLocalChange():
		return node.HasLocalChange()
	case local == nil:
		return !r.options.Units.IsStoredSidecar(synced.Name, synced.Content, func(name string) (value claim.Content) {
			if database := r.findOccupant(node.SyncedParent, name); database != nil {
				value = database.GetKnownContent()
			}
			return value
		})
	default:
		return local.Location != node.GetSyncedLocation() || local.Content == nil || !plan.HasEqualBytes(*local.Content, synced.Content) ||
			local.IsExecutable != synced.StatSignature.IsExecutable
	}
}

// attemptConversion changes no tree, because tasks of the round may still use the directory's nodes.
func (r *round) attemptConversion(directory *plan.Node) *conversionAttempt {
	attempt := r.conversions.attempts[directory]
	if attempt != nil {
		return attempt
	}
	attempt = &conversionAttempt{incoming: r.findIncomingBundle(directory), location: directory.Local.Location}
	r.conversions.attempts[directory] = attempt
	if r.hasHeldDeletes(directory) {
		attempt.wait = &plan.Wait{Cause: plan.CauseIncomplete, Deadline: r.now.Add(saverule.AbsenceDelay)}
		return attempt
	}
	switch err := r.convertDirectory(directory, attempt); {
	case attempt.found.unidentified != nil:
		attempt.wait = &plan.Wait{Cause: plan.CauseBusy, Blocker: attempt.found.unidentified}
	case err != nil:
		attempt.wait = r.classifyError(err, 0)
	}
	return attempt
}

func (r *round) convertDirectory(directory *plan.Node, attempt *conversionAttempt) error {
	parent, err := r.openCached(directory.Local.Parent)
	if err != nil {
		return err
	}
	at, conversion := parent.getLocation(directory.Local.LocalName, directory.Local.Name, nil), unit.Conversion{}
	renamed := r.findRenamedBundle(directory)
	switch _, isParentListed := directory.Local.Parent.GetRemotePath(); {
	case attempt.incoming != nil:
		at.Known = attempt.incoming.Remote.Content
	case directory.Remote != nil:
		attempt.location = directory.Remote.Location
	case renamed != nil:
		at.Known, attempt.location = renamed.Content, renamed.Location
	case !isParentListed:
		attempt.isPlain = true // Publishing a change first restores the parent.
		return nil
	}
	if attempt.incoming == nil {
		conversion.ProjectPath = r.getRemotePath(attempt.location)
	}
	info, err := r.statEntry(at)
	if err != nil || info.Kind != localfs.KindUnit || plan.GetDebounceInterval(r.now, info.StatSignature) > 0 {
		return errors.Join(err, localfs.ErrChanged)
	}
	if attempt.hasChange = r.findLocalChanges(directory).hasChange; !attempt.hasChange {
		conversion.Unchanged = map[string]localfs.StatSignature{}
	}
	r.describeDescendants(directory, "", &conversion, attempt)
	if err := r.getQueryError(); err != nil || attempt.found.unidentified != nil {
		return err
	}
	if attempt.isPartialCopy = attempt.incoming == nil && attempt.found.hasUnknown && attempt.found.lacksListed; attempt.isPartialCopy {
		conversion.ProjectPath = ""
	}
	writer := r.options.Project.NewWriter()
	defer writer.Close()
	attempt.ConversionResult, err = r.options.Units.ConvertDirectory(r.ctx, at, conversion, writer)
	if err == nil && attempt.isPartialCopy && !attempt.IsUnchanged {
		return r.prepareRename(at, attempt)
	}
	return err
}

func (r *round) describeDescendants(directory *plan.Node, path string, conversion *unit.Conversion, attempt *conversionAttempt) {
	for _, node := range r.trees.ListChildren(directory) {
		attempt.found.addNode(node, node.GetRecovery(r.state.Header))
		if local := node.Local; local != nil && conversion.Unchanged != nil {
			conversion.Unchanged[slashpath.Join(path, local.Name)] = local.StatSignature
		}
		// The value of a database may lack its stored sidecar file.
		if local := node.Local; local != nil && local.Parent == directory && local.Content != nil && !r.options.Units.IsStoredDatabase(*local.Content) {
			conversion.Files = append(conversion.Files, unit.PlainFile{Path: slashpath.Join(path, local.Name), StatSignature: local.StatSignature, Content: *local.Content})
		}
		if node.SyncedParent != directory {
			continue
		}
		entry := namespace.Entry{Path: slashpath.Join(path, node.Synced.Name), Type: apitype.TypeFile, Claim: node.Synced.Claim, Content: node.Synced.Content}
		if node.IsDirectory {
			entry.Type = apitype.TypeDirectory
			r.describeDescendants(node, entry.Path, conversion, attempt)
		} else {
			attempt.member = node.Synced.Version
		}
		conversion.Synced = append(conversion.Synced, entry)
	}
}

// finishConversions replaces the nodes of each converted directory by one leaf.
func (r *round) finishConversions() error {
	var directories []*plan.Node
	for directory, attempt := range r.conversions.attempts {
		if attempt.isConverted() {
			directories = append(directories, directory)
		}
	}
	for _, directory := range plan.SortNodes(directories) {
		attempt := r.conversions.attempts[directory]
		if attempt.isPartialCopy {
			if err := r.renamePartialCopy(directory, attempt); err != nil {
				return err
			}
			continue
		}
		local := &plan.Local{Location: directory.Local.Location, LocalName: directory.Local.LocalName, Info: attempt.Info, Content: &attempt.Content}
		r.dropNodes(directory)
		r.dropSides(directory, local.Parent, true)
		node := attempt.incoming
		if node == nil {
			node = r.trees.NewNode(false)
			r.trees.SetRemote(node, &plan.Remote{Location: attempt.location, Version: r.convertVersion(attempt.Published)})
		}
		r.trees.SetLocal(node, local)
		switch version := node.Remote.Version; {
		case attempt.Published != nil:
			r.setSynced(node, node.BuildRecord(version))
		case attempt.IsUnchanged:
			// No version of the bundle has the claim of a member, so an edit before the install supersedes none.
			if version.Content, version.IsOwn = attempt.Content, false; !attempt.member.Claim.IsZero() {
				version.Claim, version.Timestamp = attempt.member.Claim, attempt.member.Timestamp
			}
			r.setSynced(node, node.BuildRecord(version))
		default:
			// Members that a plain directory ignores are no save, so they leave the name to the incoming version.
			node.IsLive = attempt.hasChange
		}
		r.unsynced[local.Parent] = struct{}{}
		r.scanner.markNode(node)
		r.scheduler.notifyChange(node)
	}
	return nil
}

// dropNodes takes the descendants of directory out of all three trees.
func (r *round) dropNodes(directory *plan.Node) {
	for _, node := range slices.Backward(r.trees.ListChildren(directory)) {
		if node.IsDirectory && (node.SyncedParent == directory || node.GetLocation().Parent == directory) {
			r.dropNodes(node)
		}
		r.dropSides(node, directory, node.SyncedParent == directory)
	}
}

// dropSides removes the sides that node has in parent. One that is elsewhere is observed again, as a new entry.
func (r *round) dropSides(node, parent *plan.Node, isRecordedHere bool) {
	if node.Remote != nil {
		r.scanner.markRemote(node.Remote.Location)
		r.trees.SetRemote(node, nil)
	}
	if isRecordedHere {
		r.setSynced(node, nil)
	} else if node.Synced != nil {
		r.scanner.permanodes = append(r.scanner.permanodes, node.Synced.Permanode)
	}
	if local := node.Local; local != nil && (local.Parent == parent || isRecordedHere) {
		r.scanner.markLocal(local.Parent, local.LocalName, hintNone)
		r.removeLocal(node, hintNone)
	}
	r.scheduler.notifyChange(node)
}
