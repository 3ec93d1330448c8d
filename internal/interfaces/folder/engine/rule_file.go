package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// An entry is ignored if any current version of the rule file excludes it: the one on the disk, or one that the project
// lists, also as a conflict copy. A new rule therefore applies at once, and a rule ends only once no side has it.

// startupRulesTimeout bounds the time for which new entries wait for rules that were added while the peer was stopped.
const startupRulesTimeout = 2 * time.Second

var errRulesIncomplete = fmt.Errorf("the content of the project's %s has not arrived", ignore.FileName)

// ruleVersion is the text of one version of the rule file, or why that cannot be used.
type ruleVersion struct {
	text string
	err  error
}

// ruleFile is what is known about the versions of the rule file.
type ruleFile struct {
	local ruleVersion
	// signature is that of local, and changeTime when it was first seen.
	signature  localfs.StatSignature
	changeTime time.Time
	// stableText joins the texts that the closed file has had since isStable last held. They apply until it holds again.
	stableText string
	isStable   bool
	// isUnshared reports that the file on the disk excludes itself, and so replaces the project's rules on this device.
	isUnshared bool
	remote     map[claim.Content]ruleVersion
	// err is the reason why the rules are not known, and no content may be published.
	err       error
	startTime time.Time
}

// isRuleFileName includes the names of the conflict copies.
func isRuleFileName(name string) bool {
	source, isDerived := fold.ParseConflictName(name)
	return name == ignore.FileName || (isDerived && source == ignore.FileName)
}

// loadRules starts a scan if the rules have changed.
func (e *Engine) loadRules() error {
	f, header := &e.ruleFile, &e.state.Header
	previous := *f
	if e.GetRules() == nil {
		f.startTime, f.stableText = e.now, header.Rules
	}
	var record state.Record
	location := plan.Location{Parent: e.trees.Root, Name: ignore.FileName}
	if node := e.trees.FindInGroup(location, func(node *plan.Node) bool { return node.GetSyncedLocation() == location }); node != nil {
		record = *node.Synced
	}
	e.loadLocalRules(&record)
	texts := append(e.loadRemoteRules(&record), f.local.text, f.stableText)
	if !hasEqualText(f.err, previous.err) || !maps.EqualFunc(f.remote, previous.remote, func(a, b ruleVersion) bool { return hasEqualText(a.err, b.err) }) {
		e.scheduler.wakeCondition(plan.ConditionRulesChanged)
	}
	text := ignore.JoinTexts(texts)
	// The digest stays empty until the folder has first known its rules.
	isFirstKnown := header.RulesDigest == "" && f.err == nil
	if e.GetRules() == nil || text != header.Rules || f.isUnshared != previous.isUnshared || isFirstKnown {
		e.applyRules(text, header.RulesDigest != "" || isFirstKnown)
	}
	return nil
}

func (e *Engine) applyRules(text string, savesDigest bool) {
	header := &e.state.Header
	// A file that was ignored has no record, and may be an old copy.
	digest := blob.ComputeRef([]byte(text)).String()
	if header.RulesDigest != "" && header.RulesDigest != digest && header.RulesDigest != blob.ComputeRef(nil).String() {
		header.EndRules()
	}
	if header.Rules = text; savesDigest {
		header.RulesDigest = digest
	}
	e.rules.Store(ignore.Parse(text))
	for _, node := range e.trees.ListNodes() {
		node.IsListed = false
	}
	e.RequestScan()
}

func hasEqualText(a, b error) bool { return fmt.Sprint(a) == fmt.Sprint(b) }

func (e *Engine) loadLocalRules(record *state.Record) {
	f, now := &e.ruleFile, e.options.Now()
	info, err := e.root.Stat(ignore.FileName)
	isAbsent := errors.Is(err, fs.ErrNotExist)
	if err != nil {
		info = localfs.Info{}
	}
	if info.StatSignature != f.signature {
		f.signature, f.changeTime = info.StatSignature, now
	} else if f.isStable {
		return
	}
	previousErr, hasWriter := f.local.err, false
	switch f.local, f.isStable = (ruleVersion{}), false; {
	case isAbsent:
		f.isStable = now.Sub(f.changeTime).Abs() >= saverule.AbsenceDelay
	case err != nil:
		f.local.err = err
	default:
		if f.local, hasWriter = e.readLocalRules(info); !hasWriter {
			f.stableText = ignore.JoinTexts([]string{f.stableText, f.local.text})
		}
		f.isStable = f.local.err == nil && !hasWriter && (info.StatSignature == record.StatSignature || plan.GetDebounceInterval(now, info.StatSignature) == 0)
	}
	f.isUnshared = e.hasUnsharedRules(record) || (f.isUnshared && !f.isStable)
	switch {
	case f.isStable:
		if f.stableText = f.local.text; !f.isUnshared {
			e.state.Header.PatternsExcludeRuleFile = false
		}
	case f.local.err == nil:
		e.scanner.nextRootCheckTime = timing.SelectEarliest(e.scanner.nextRootCheckTime, now.Add(inUseRetryDelay))
		if hasWriter || isAbsent {
			f.local.err = previousErr // Like the text of a valid version, it applies until the program has saved the next one.
		}
	}
}

// hasUnsharedRules reports whether the rule file on the disk excludes itself, and is not the synced version in record.
func (e *Engine) hasUnsharedRules(record *state.Record) bool {
	text := e.ruleFile.local.text
	if ignore.ExcludesRuleFile(text) {
		return record.IsIgnored || !e.hasRecordedRules(record)
	}
	return e.state.Header.PatternsExcludeRuleFile && ignore.Parse(text).IsIgnored(ignore.FileName, false) && !e.hasRecordedRules(record)
}

// hasRecordedRules reports whether the rule file on the disk has the bytes of record. A text of one chunk needs no stored content for that.
func (e *Engine) hasRecordedRules(record *state.Record) bool {
	text, root := e.ruleFile.local.text, record.Content.Root
	return record.StatSignature.EqualsAfterRename(e.ruleFile.signature) || root == tree.ComputeChunkRoot([]byte(text)) ||
		(root.Size == int64(len(text)) && e.readRemoteRules(&namespace.Entry{Type: apitype.TypeFile, Content: record.Content}, false).text == text)
}

// isChanging reports that rules apply which will end once a program has finished saving the file.
func (f *ruleFile) isChanging() bool {
	return f.local.err == nil && f.stableText != f.local.text
}

func (e *Engine) readLocalRules(info localfs.Info) (version ruleVersion, hasWriter bool) {
	if err := ignore.CheckFile(info.Kind == localfs.KindFile, info.Size); err != nil {
		return ruleVersion{err: err}, false
	}
	file, err := e.root.OpenFile(ignore.FileName)
	if err != nil {
		return ruleVersion{err: err}, false
	}
	defer file.Close()
	hasWriter = file.HasWriter()
	version = readRuleVersion(file)
	actual, err := file.Stat()
	return version, hasWriter || err != nil || actual.StatSignature != info.StatSignature
}

func readRuleVersion(reader io.Reader) ruleVersion {
	data, err := io.ReadAll(io.LimitReader(reader, ignore.MaxFileSize))
	if err = cmp.Or(err, ignore.CheckEncoding(string(data))); err != nil {
		return ruleVersion{err: err}
	}
	return ruleVersion{text: string(data)}
}

// loadRemoteRules returns the texts of the project's versions, and sets ruleFile.err. An invalid version is not
// written to the disk, so a folder that has had rules goes on with those.
func (e *Engine) loadRemoteRules(record *state.Record) (texts []string) {
	f := &e.ruleFile
	cached := f.remote
	if f.remote, f.err = map[claim.Content]ruleVersion{}, f.local.err; f.isUnshared {
		return nil
	}
	for _, entry := range e.remote.mirror.ListChildren(e.options.Binding.Path, []string{ignore.FileName}) {
		version, isCached := cached[entry.Content]
		if !isCached || version.err != nil {
			version = e.readRemoteRules(&entry.Entry, !isCached)
		}
		f.remote[entry.Content], texts = version, append(texts, version.text)
		isFirstVersion := !entry.IsConflict && e.state.Header.RulesDigest == "" && f.local.text == ""
		if entry.Content.Root != record.Content.Root && (isFirstVersion || errors.Is(version.err, errRulesIncomplete)) {
			f.err = cmp.Or(f.err, version.err)
		}
	}
	return texts
}

func (e *Engine) readRemoteRules(entry *namespace.Entry, requestsContent bool) ruleVersion {
	root := entry.Content.Root
	if err := ignore.CheckFile(entry.Type == apitype.TypeFile && !entry.Content.IsBundle(), root.Size); err != nil {
		return ruleVersion{err: err}
	}
	if !e.store.IsComplete(root) {
		if requestsContent {
			_ = e.options.Project.RequestContent(e.convertVersion(entry)) // The entry's own fetch reports the error.
		}
		return ruleVersion{err: errRulesIncomplete}
	}
	reader, err := e.options.Project.OpenTree(root)
	if err != nil {
		return ruleVersion{err: fmt.Errorf("%w: %w", errRulesIncomplete, err)}
	}
	defer reader.Close()
	return readRuleVersion(reader)
}

// guardRules returns operation, unless that needs rules which are not known, or writes a rule file that cannot be used.
func (r *round) guardRules(operation plan.Operation) plan.Operation {
	if wait := r.findRulesWait(operation); wait != nil {
		return plan.Operation{Kind: plan.KindWait, Node: operation.Node, Wait: *wait}
	}
	return operation
}

func (r *round) findRulesWait(operation plan.Operation) *plan.Wait {
	f, node, kind := &r.ruleFile, operation.Node, operation.Kind
	isRuleFile := func(location plan.Location) bool {
		return location.Parent == r.trees.Root && isRuleFileName(location.Name)
	}
	isSent, isReceived := kind == plan.KindPublishEntry || kind == plan.KindPublishContent, kind == plan.KindInstall || kind == plan.KindCreateDirectory
	switch startupDeadline := f.startTime.Add(startupRulesTimeout); {
	case (isReceived || kind == plan.KindRename) && node.Remote.Location == plan.Location{Parent: r.trees.Root, Name: ignore.FileName}:
		return newRulesWait("not written", f.remote[node.Remote.Content].err)
	case kind == plan.KindNone && node.HiddenName != "":
		return r.findHiddenChildWait(node)
	case isSent && isRuleFile(node.Local.Location):
		return newRulesWait("not sent", f.local.err)
	case isSent && f.err != nil:
		return newRulesWait("not sent", f.err)
	case isReceived && errors.Is(f.err, errRulesIncomplete) && !isRuleFile(node.Remote.Location):
		return newRulesWait("not written", f.err)
	case isSent && node.Synced == nil && !r.isReconciled && r.now.Before(startupDeadline) && !r.now.Before(f.startTime):
		return &plan.Wait{Cause: plan.CauseBusy, Condition: plan.ConditionReconciled, Deadline: startupDeadline}
	}
	return r.findMovedIgnoredWait(node, isSent)
}

// newRulesWait returns nil if err is.
func newRulesWait(consequence string, err error) *plan.Wait {
	if err == nil {
		return nil
	}
	wait := &plan.Wait{Cause: plan.CauseFault, Reason: consequence + ": " + err.Error(), Condition: plan.ConditionRulesChanged}
	if errors.Is(err, errRulesIncomplete) || isRace(err) {
		wait.Cause = plan.CauseIncomplete
	}
	return wait
}
