package feature

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	documentGroupSize     = 4
	maxDocumentGroupCount = 20
	// The actors edit in at most maxRoundCount rounds, at least minRoundInterval ticks apart, which leaves time for a merge.
	maxRoundCount    = 40
	minRoundInterval = 4
	// contendedRowCount is the number of rows that the edits of history.ContendedDocument choose from.
	contendedRowCount   = 24
	documentReadTimeout = time.Second
)

// documentEditor edits two documents at the same times as the project's other subscribers.
type documentEditor struct{ *actor }

// setUpDocuments leaves out the founder, like setUpVersions. It has its own random stream, so it changes no draw of another feature.
func (d *Driver) setUpDocuments(ctx context.Context) error {
	defer func(shared *rand.Rand) { d.random = shared }(d.random)
	d.random = rand.New(rand.NewPCG(d.header.FeatureSeed, 1))
	groups := d.drawGroups(1, documentGroupSize, maxDocumentGroupCount)
	return d.addProjects(ctx, schedule.FeatureDocuments, groups, func(ctx context.Context, a *actor) (err error) {
		e := documentEditor{a}
		a.runTick, a.runAudit = e.runRound, func(ctx context.Context) { a.recordAction(ctx, history.ActionListVersions, "", e.auditDocuments) }
		switch slices.Index(groups[a.groupIndex], a.peer) {
		case 0:
			if err = e.saveDocument(ctx, history.DisjointDocument, "", nil, "", ""); err == nil {
				err = e.saveDocument(ctx, history.ContendedDocument, "", nil, "", "")
			}
		case 1:
			err = a.runAction(ctx, history.ActionFollow, "", a.followProject)
		}
		return err
	})
}

func formatRowName(index int) string { return fmt.Sprintf("row-%03d", index) }

// formatDocument returns a line for each row, with the values in rows.
func formatDocument(rows map[string]string) (document []byte) {
	for index := range maxRoundCount * documentGroupSize {
		document = fmt.Appendf(document, "%s,%s\nseparator-%d,\n", formatRowName(index), rows[formatRowName(index)], index)
	}
	return document
}

// parseDocument is the inverse of formatDocument. For other bytes it returns a row that no edit has written.
func parseDocument(document []byte) map[string]string {
	rows := map[string]string{}
	for line := range strings.FieldsSeq(string(document)) {
		if name, value, _ := strings.Cut(line, ","); value != "" {
			rows[name] = value
		}
	}
	if !bytes.Equal(formatDocument(rows), document) {
		rows["malformed"] = hashBytes(document)
	}
	return rows
}

func (e documentEditor) runRound(ctx context.Context, tick int) {
	interval, random := max(minRoundInterval, e.countTicks()/maxRoundCount+1), e.newRandom(tick)
	if tick%interval != 0 {
		return
	}
	if random.IntN(4) > 0 {
		e.editRow(ctx, history.DisjointDocument, tick/interval*documentGroupSize+slices.Index(e.listGroup(), e.actor))
	}
	if percentile := random.IntN(100); percentile < 50 {
		e.editRow(ctx, history.ContendedDocument, random.IntN(contendedRowCount))
	} else if percentile < 65 {
		e.discardCopy(ctx, history.ContendedDocument)
	}
}

// listDocument returns the versions of a document, primary first, or nil after an error.
func (e documentEditor) listDocument(ctx context.Context, name string) []apitype.Entry {
	directory, _ := e.getDirectory(ctx, name)
	return directory.Entries
}

// getDirectory returns the parent of a document, with only that document's versions as its entries.
func (e documentEditor) getDirectory(ctx context.Context, name string) (apitype.Entry, error) {
	return e.peer.Client().GetEntry(ctx, path.Dir(e.getRemotePath(name)), client.ListOptions{Prefix: path.Base(name)})
}

func (e documentEditor) readVersion(ctx context.Context, name, claim string) ([]byte, error) {
	return e.readContent(ctx, name, client.ReadOptions{Version: claim, Wait: documentReadTimeout})
}

func (e documentEditor) readDocument(ctx context.Context, name string, entry apitype.Entry) (rows map[string]string, err error) {
	err = e.runAction(ctx, history.ActionReadDocument, name, func(ctx context.Context, action *history.Action) error {
		document, err := e.readVersion(ctx, name, entry.Claim)
		if err == nil {
			action.Ref, action.IsMerged, action.SHA256 = entry.Ref, entry.Merged, hashBytes(document)
			action.Files, rows = parseDocument(document), parseDocument(document)
		}
		return err
	})
	return rows, err
}

func (e documentEditor) editRow(ctx context.Context, name string, rowIndex int) {
	entries := e.listDocument(ctx, name)
	if len(entries) == 0 {
		return
	}
	if rows, err := e.readDocument(ctx, name, entries[0]); err == nil {
		value, replaced := e.allocateName(), rows[formatRowName(rowIndex)]
		rows[formatRowName(rowIndex)] = value
		_ = e.saveDocument(ctx, name, entries[0].Claim, rows, value, replaced) // The checker judges a failure.
	}
}

func (e documentEditor) saveDocument(ctx context.Context, name, base string, rows map[string]string, value, replaced string) error {
	return e.runAction(ctx, history.ActionEditDocument, name, func(ctx context.Context, action *history.Action) error {
		document := formatDocument(rows)
		action.Ref, action.ReplacedRef, action.Files, action.SHA256 = value, replaced, rows, hashBytes(document)
		_, err := e.peer.Client().PutFile(ctx, e.getRemotePath(name), bytes.NewReader(document), client.PutOptions{Base: base})
		return err
	})
}

func (e documentEditor) discardCopy(ctx context.Context, name string) {
	entries := e.listDocument(ctx, name)
	if len(entries) < 2 {
		return
	}
	if rows, err := e.readDocument(ctx, name, entries[1]); err == nil {
		e.recordAction(ctx, history.ActionDiscard, name, func(ctx context.Context, action *history.Action) error {
			action.Files = rows
			_, err := e.peer.Client().ResolveConflict(ctx, apitype.ResolveRequest{Path: e.getRemotePath(entries[1].Name), Resolution: apitype.ResolutionDiscard})
			return err
		})
	}
}

func (e documentEditor) auditDocuments(ctx context.Context, action *history.Action) error {
	action.Files = map[string]string{}
	return e.addVersions(ctx, action, history.DisjointDocument, history.ContendedDocument)
}

// addVersions adds the listed and the saved versions of the documents names to action.
func (e documentEditor) addVersions(ctx context.Context, action *history.Action, names ...string) error {
	for _, name := range names {
		directory, err := e.getDirectory(ctx, name)
		if err != nil && (path.Dir(name) == "." || !errors.Is(err, apitype.CodeNotFound)) {
			return err
		}
		for _, entry := range directory.Entries {
			action.Files[name+"/listed/"+entry.Claim], action.Files[name+"/file/"+entry.Permanode] = entry.Ref, ""
			_, _ = e.readDocument(ctx, name, entry) // The checker judges a failure.
		}
		versions, _ := e.peer.Client().ListHistory(ctx, e.getRemotePath(name)) // A failure makes the peers' results differ.
		for _, version := range slices.DeleteFunc(versions, func(version apitype.Version) bool { return version.Merged || version.Deleted }) {
			action.Files[name+"/saved/"+version.Claim] = ""
			if document, err := e.readVersion(ctx, name, version.Claim); err == nil {
				action.Files[name+"/saved/"+version.Claim] = hashBytes(document)
			}
		}
	}
	return nil
}
