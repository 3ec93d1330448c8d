package runner

import (
	"cmp"
	"context"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// runRequest sends a step at its time, or after the restart of its peer, and records the outcome.
func (r *runner) runRequest(ctx context.Context, task *task) {
	driver := r.drivers[task.Peer]
	request := &history.Request{Execution: task.Execution, Outcome: history.OutcomeUnsent}
	_ = timing.SleepUntil(ctx, task.scheduledTime) // waitForSession sees the end of ctx.
	if session := driver.waitForSession(ctx); session == nil {
		request.Start = history.Now()
		request.End = request.Start
	} else {
		ctx, cancel := session.bindContext(ctx)
		defer cancel()
		if task.Operation == schedule.Read {
			if entry := driver.readEntry(ctx, task.Execution, r.options.ReadLimit).Entry; entry != nil && entry.Type != apitype.TypeDirectory {
				driver.readBytes(ctx, task.Execution)
			}
			return
		}
		timeRequest(request, func() error { return sendMutation(ctx, driver.Client(), request, task.payload) })
	}
	if task.payload != nil {
		request.Body = task.payload.finishUpload()
	}
	if request.Claim != "" {
		r.acknowledged.addWrite(request)
	}
	r.history.WriteRecord(history.Record{Request: request})
}

// timeRequest calls send and stores the times and the outcome in request.
func timeRequest(request *history.Request, send func() error) {
	request.Start = history.Now()
	err := send()
	request.End = history.Now()
	if request.Outcome, request.Code = history.ClassifyError(err); err != nil {
		request.Message = err.Error()
	}
}

func getDestination(step schedule.Step) string {
	return slashpath.Join(cmp.Or(step.DestinationProject, step.Project), step.Destination)
}

func sendMutation(ctx context.Context, api *client.Client, request *history.Request, content *payload) (err error) {
	remotePath := slashpath.Join(request.Project, request.Path)
	var mutation apitype.Mutation
	switch request.Operation {
	case schedule.Tag:
		mutation, err = api.UpdateMetadata(ctx, remotePath, apitype.MetadataUpdate{AddTags: []string{request.Tag}})
	case schedule.Untag:
		mutation, err = api.UpdateMetadata(ctx, remotePath, apitype.MetadataUpdate{RemoveTags: []string{request.Tag}})
	case schedule.Move:
		mutation, err = api.Move(ctx, remotePath, getDestination(request.Step))
	case schedule.Delete:
		mutation, err = api.Delete(ctx, remotePath, client.DeleteOptions{Recursive: true})
	default:
		var entry apitype.Entry
		if entry, err = api.PutFile(ctx, remotePath, content.openReader(), client.PutOptions{}); err == nil {
			request.Entry, mutation.Claim = &entry, entry.Claim
		}
	}
	request.Claim = mutation.Claim
	return err
}

// readEntry records the entry of a step's path with up to limit children, or all of them if limit is 0.
func (d *peerDriver) readEntry(ctx context.Context, execution history.Execution, limit int) *history.Request {
	request := &history.Request{Execution: execution, ReadKind: history.ReadEntry}
	timeRequest(request, func() error {
		if request.RecordsState {
			request.StateBefore = d.getClaimState(ctx, request.Project)
			defer func() { request.StateAfter = d.getClaimState(ctx, request.Project) }()
		}
		var children []*apitype.Entry
		for options := (client.ListOptions{Limit: limit}); ; {
			page, err := d.Client().GetEntry(ctx, slashpath.Join(request.Project, request.Path), options)
			if err != nil {
				return err
			}
			for index := range page.Entries {
				children = append(children, &page.Entries[index])
			}
			if options.Cursor = page.NextCursor; limit > 0 || options.Cursor == "" {
				page.Entries = nil
				request.Entry, request.Children = &page, children
				return nil
			}
			request.IsPaged = true
		}
	})
	d.history.WriteRecord(history.Record{Request: request})
	return request
}

// getClaimState returns nil if the request fails.
func (d *peerDriver) getClaimState(ctx context.Context, project string) *history.ClaimState {
	state, err := d.Client().GetProject(ctx, project)
	if err != nil {
		return nil
	}
	return &history.ClaimState{State: state.State, Count: state.ClaimCount, Fingerprint: state.ClaimFingerprint}
}

// readBytes records the length and hash of the file at a step's path.
func (d *peerDriver) readBytes(ctx context.Context, execution history.Execution) {
	request := &history.Request{Execution: execution, ReadKind: history.ReadBytes}
	timeRequest(request, func() (err error) {
		options := client.ReadOptions{Wait: schedule.ConvertMilliseconds(float64(request.WaitMS))}
		request.Body, request.Claim, err = downloadFile(ctx, d.Client(), slashpath.Join(request.Project, request.Path), options)
		return err
	})
	d.history.WriteRecord(history.Record{Request: request})
}

func downloadFile(ctx context.Context, api *client.Client, remotePath string, options client.ReadOptions) (body *history.Body, claim string, err error) {
	file, err := api.OpenFile(ctx, remotePath, options)
	if err != nil {
		return nil, "", err
	}
	defer file.Close()
	body, err = hashBody(file)
	body.Ref, body.IsPrevious = file.Ref, file.IsPrevious
	return body, file.Claim, err
}
