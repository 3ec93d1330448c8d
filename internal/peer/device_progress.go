package peer

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// progressServiceName ends in the version of the messages. The request is empty, and the answer a JSON object
	// with a projectProgress for each project name.
	progressServiceName = "progress/1"
	progressTimeout     = 5 * time.Second
	// progressAgreementTimeout bounds the wait for the caller's access digests, for all projects together.
	progressAgreementTimeout = time.Second
)

// projectProgress is how far one device has synced a project.
type projectProgress struct {
	State       apitype.State
	ClaimCount  int64
	Fingerprint blob.Ref
}

func (p *Peer) getProgress(id claim.ProjectID) (projectProgress, error) {
	claims, err := p.sets.GetClaimSet(id).Summarize()
	return projectProgress{State: p.replication.GetState(id), ClaimCount: claims.Count, Fingerprint: claims.Fingerprint}, err
}

func (p *Peer) answerProgressCall(ctx context.Context, remote claim.DeviceID, _ []byte) (_ []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, progressAgreementTimeout)
	defer cancel()
	projects := map[string]projectProgress{}
	for _, project := range p.catalog.ListSubscribedProjects() {
		if p.catalog.WaitForAccess(ctx, remote, project.ID) != nil {
			continue
		}
		if projects[project.Name], err = p.getProgress(project.ID); err != nil {
			return nil, err
		}
	}
	return json.Marshal(projects)
}

// GetDeviceProgress asks another device how far it has synced each of its projects.
func (p *Peer) GetDeviceProgress(ctx context.Context, device claim.DeviceID) (apitype.DeviceProgress, error) {
	callContext, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	var reports map[string]projectProgress
	answer, callErr := p.transport.Call(callContext, device, progressServiceName, nil)
	if callErr == nil {
		if err := json.Unmarshal(answer, &reports); err != nil {
			return apitype.DeviceProgress{}, fmt.Errorf("decode the answer of device %s: %w", device, err)
		}
	}
	progress := apitype.DeviceProgress{Online: callErr == nil, Projects: []apitype.ProjectProgress{}}
	for _, project := range p.catalog.ListProjects() {
		mode := p.catalog.GetMode(device, project.ID)
		if mode == catalog.ModeNone {
			continue
		}
		described := apitype.ProjectProgress{Project: project.Name, Mode: apitype.Mode(mode.String()), State: apitype.ProgressUnknown}
		if report, isReported := reports[project.Name]; isReported {
			described.State, described.Reason = p.assessProgress(project, report)
		}
		progress.Projects = append(progress.Projects, described)
	}
	return progress, ctx.Err()
}

// assessProgress compares a report with this device's claims, if it subscribes to the project.
func (p *Peer) assessProgress(project catalog.Project, report projectProgress) (_ apitype.Progress, reason string) {
	if own, err := p.getProgress(project.ID); err == nil && project.Mode != catalog.ModeNone && own.Fingerprint != report.Fingerprint {
		if own.ClaimCount > report.ClaimCount {
			return apitype.ProgressBehind, "lacks at least " + english.Plural(int(own.ClaimCount-report.ClaimCount), "change", "")
		}
		return apitype.ProgressUnknown, "has changes that this device lacks"
	}
	switch report.State {
	case apitype.StateSynced:
		return apitype.ProgressCurrent, ""
	case apitype.StateOffline:
		return apitype.ProgressUnknown, "reaches no other device with the project"
	case apitype.StateUpgradeRequired:
		return apitype.ProgressBehind, "needs an upgrade"
	default:
		return apitype.ProgressBehind, "is still receiving changes or files"
	}
}
