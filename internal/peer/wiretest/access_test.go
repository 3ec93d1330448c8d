package wiretest_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	scriptedMemberName = "scripted"
	privateProjectName = "sources"
	ownFileName        = "named-by-the-member"
	barrierID          = math.MaxUint64
)

// secrets is what the target has saved in one project. Its names are unique to the project.
type secrets struct {
	project                           claim.ProjectID
	projectName, liveName, purgedName string
	// file is locked, and has data.
	file  namespace.Entry
	data  []byte
	purge catalog.Purge
}

// accessFixture has a target that hosts a private project, and an open one to which the member has access.
type accessFixture struct {
	t             *testing.T
	member        *wiretest.Member
	private, open *secrets
	barrier       workqueue.Signal
	writeCount    int

	mutex sync.Mutex
	// messages has all that the member has received, and responses the results of its calls, errors included.
	messages, responses [][]byte
}

func acceptExclusion(catalog.Project, []catalog.Device) error { return nil }

// newAccessFixture runs restrict, which must leave privateProjectName as a private project, before it saves any file.
func newAccessFixture(t *testing.T, isGuest bool, restrict func(f *accessFixture)) *accessFixture {
	testutil.FindProgram(t, "ffmpeg")
	member := wiretest.NewInvitedMember(t, peer.InviteOptions{MemberName: scriptedMemberName, IsGuest: isGuest})
	f := &accessFixture{t: t, member: member, barrier: workqueue.NewSignal()}
	apitest.StartServer(t, member.Target) // It registers the service of thumbnails.
	for messageType := range byte(math.MaxUint8) {
		member.SetHandler(messageType, func(link *transport.Link, decoder *codec.Decoder) {
			f.recordMessage(link, append([]byte{messageType}, decoder.ReadFixed(decoder.Len())...))
		})
	}
	if isGuest {
		f.setRole("film", catalog.RoleWrite)
	}
	restrict(f)
	_, err := member.Target.Pool().Join(t.Context(), 1<<30, catalog.ProjectSet{IsAll: true})
	testutil.RequireNoError(t, err)
	f.private, f.open = f.saveSecrets(privateProjectName), f.saveSecrets("film")
	return f
}

func (f *accessFixture) createPrivateProject() {
	_, err := f.member.Target.CreatePrivateProjects(f.t.Context(), []string{privateProjectName})
	testutil.RequireNoError(f.t, err)
}

func (f *accessFixture) setRole(projectName string, role catalog.Role) {
	_, err := f.member.Target.SetGrant(f.t.Context(), catalog.Grant{ProjectName: projectName, MemberName: scriptedMemberName, Role: role}, acceptExclusion)
	testutil.RequireNoError(f.t, err)
}

func (f *accessFixture) generateData(size int) []byte {
	f.writeCount++
	return testutil.GenerateBytes(f.writeCount, size)
}

func (f *accessFixture) saveSecrets(projectName string) *secrets {
	target, ctx := f.member.Target, f.t.Context()
	id := claim.ComputeProjectID(target.Catalog().MeshID(), projectName)
	s := &secrets{project: id, projectName: projectName, liveName: projectName + "-live", purgedName: projectName + "-purged", data: f.generateData(20 << 10)}
	s.file = target.PutFile(id, projectName+"-file", s.data)
	target.PutFile(id, s.purgedName, f.generateData(100))
	_, err := target.Locking().Lock(ctx, id, s.file.Path)
	testutil.RequireNoError(f.t, err)
	project, _ := target.Catalog().GetProject(id)
	_, err = target.Purges().PurgePath(ctx, project, s.purgedName, true)
	testutil.RequireNoError(f.t, err)
	s.purge = target.Catalog().ListPurges(id)[0]
	return s
}

func (f *accessFixture) recordMessage(link *transport.Link, message []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.messages = append(f.messages, message)
	switch id := codec.NewDecoder(message[1:]).ReadUvarint(); {
	case message[0] == wiretest.TypeExchangeStart:
		link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeExchangeRefuse, id^1))
	case message[0] == wiretest.TypeExchangeRefuse && id^1 == barrierID:
		f.barrier.Notify()
	case message[0] == wiretest.TypeRequestTree || message[0] == wiretest.TypeRequestBlobs:
		link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeReply, id))
	}
}

func (f *accessFixture) buildSubject(project claim.ProjectID, named *secrets, firstID uint64) probeSubject {
	ownClaim, err := claim.Sign(wiretest.BuildFileBody(project, ownFileName, named.file.Content.Root), f.member.Key)
	testutil.RequireNoError(f.t, err)
	sets, emptyProject := f.member.Target.Sets(), claim.ProjectID{1}
	_, claimOpening, claimErr := reconcile.StartExchange(sets.GetClaimSet(emptyProject), reconcile.Options{})
	_, contentOpening, contentErr := reconcile.StartExchange(sets.GetContentSet(emptyProject), reconcile.Options{})
	testutil.RequireNoError(f.t, errors.Join(claimErr, contentErr))
	return probeSubject{
		secrets: named, project: project, firstID: firstID, ownClaim: ownClaim,
		host: f.member.Target.DeviceID(), claimOpening: claimOpening, contentOpening: contentOpening,
	}
}

// sendMessages announces the target's own access digests and selects project. It returns once the target has handled
// messages too, or has closed the link.
func (f *accessFixture) sendMessages(project claim.ProjectID, messages ...[]byte) *transport.Link {
	announcement := []byte{wiretest.TypeAccess}
	for id, digest := range f.member.Target.Catalog().GetAccessDigests() {
		announcement = slices.Concat(announcement, id[:], digest[:], []byte{0})
	}
	link := f.member.Connect(f.t)
	f.barrier.Reset()
	barrier := wiretest.EncodeWithID(wiretest.TypeExchangeStart, barrierID, make([]byte, 2*blob.RefSize))
	for _, message := range slices.Concat([][]byte{announcement, wiretest.EncodeWithProject(wiretest.TypeSelect, project, 1)}, messages, [][]byte{barrier}) {
		link.Send(transport.ClassControl, slices.Clone(message))
	}
	select {
	case <-f.barrier:
	case <-link.Done():
	case <-time.After(time.Minute):
		f.t.Fatal("the target neither answered nor closed the link")
	}
	return link
}

// sendMessageProbes sends the message probes of all subjects, first those that can close the link.
func (f *accessFixture) sendMessageProbes(subjects ...probeSubject) {
	for index := range subjects[0].listMessageProbes() {
		for _, s := range subjects {
			f.sendMessages(s.project, s.listMessageProbes()[index].request)
		}
	}
}

// isDisclosed makes the call of p, or searches the received messages.
func (f *accessFixture) isDisclosed(s probeSubject, p probe) bool {
	if p.service == "" {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return p.isDisclosure != nil && slices.ContainsFunc(f.messages, p.isDisclosure)
	}
	f.sendMessages(s.project)
	response, err := f.member.CallTarget(f.t, p.service, p.request)
	f.responses = append(f.responses, response, fmt.Append(nil, err))
	return p.isDisclosure != nil && err == nil && p.isDisclosure(response)
}

// waitForDisclosures waits until each probe of s has its answer. Meanwhile the target saves edits in both projects,
// first in the private one.
func (f *accessFixture) waitForDisclosures(s probeSubject) {
	f.t.Helper()
	for _, p := range s.listProbes() {
		testutil.WaitUntil(f.t, func() error {
			if f.isDisclosed(s, p) || p.isDisclosure == nil {
				return nil
			}
			if p.service == "" {
				f.member.Target.PutFile(f.private.project, f.private.liveName, f.generateData(8<<10))
				f.member.Target.PutFile(f.open.project, f.open.liveName, f.generateData(8<<10))
			}
			return fmt.Errorf("expected an answer to %v in project %s, actual none; the last responses are %q", p.constants, s.projectName, f.responses[max(0, len(f.responses)-2):])
		})
	}
}

func (f *accessFixture) hasOwnClaim(s probeSubject) bool {
	isStored, err := f.member.Target.Replica().HasClaimWithRef(s.project, s.ownClaim.Ref)
	testutil.RequireNoError(f.t, err)
	return isStored
}

// requireNoSecrets searches all that the member has received for the names, bytes and pushes of the private project.
func (f *accessFixture) requireNoSecrets() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s := f.private
	markers := [][]byte{[]byte(s.liveName), []byte(s.purgedName), s.data[:32], s.data[len(s.data)-32:], s.file.Permanode[:]}
	for _, received := range slices.Concat(f.messages, f.responses) {
		if slices.ContainsFunc(markers, func(marker []byte) bool { return bytes.Contains(received, marker) }) {
			f.t.Errorf("received a marker of the private project in %.100q", received)
		}
	}
	for _, message := range f.messages {
		if message[0] != wiretest.TypeAccess && bytes.Contains(message, s.project[:]) {
			f.t.Errorf("received a message of type %#x that names the private project", message[0])
		}
	}
}

// This is the control of TestMemberWithoutAccessGetsNothingOfAPrivateProject: every probe is a valid request.
func TestMemberWithAccessGetsAnAnswerToEveryProbe(t *testing.T) {
	t.Parallel()
	f := newAccessFixture(t, false, func(f *accessFixture) {
		f.createPrivateProject()
		f.setRole(privateProjectName, catalog.RoleWrite)
	})
	private := f.buildSubject(f.private.project, f.private, 100)
	f.sendMessageProbes(private)
	f.waitForDisclosures(private)
	testutil.RequireEqual(t, true, f.hasOwnClaim(private))
}

func TestMemberWithoutAccessGetsNothingOfAPrivateProject(t *testing.T) {
	t.Parallel()
	cases := map[string]struct {
		isGuest, isFormer bool
		restrict          func(f *accessFixture)
	}{
		"member": {restrict: (*accessFixture).createPrivateProject},
		"guest":  {isGuest: true, restrict: (*accessFixture).createPrivateProject},
		"revoked grant": {isFormer: true, restrict: func(f *accessFixture) {
			f.createPrivateProject()
			f.setRole(privateProjectName, catalog.RoleWrite)
			f.setRole(privateProjectName, catalog.RoleNone)
		}},
		"project that was open": {isFormer: true, restrict: func(f *accessFixture) {
			_, createErr := f.member.Target.CreateProjects(f.t.Context(), []string{privateProjectName})
			_, err := f.member.Target.SetPrivacy(f.t.Context(), privateProjectName, true, acceptExclusion)
			testutil.RequireNoError(f.t, errors.Join(createErr, err))
		}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newAccessFixture(t, c.isGuest, c.restrict)
			private := f.buildSubject(f.private.project, f.private, 100)
			// boundary names the private refs in the open project, and in a claim of it.
			boundary := f.buildSubject(f.open.project, f.private, 200)
			// The answers to control show that the target has had the time to answer the earlier probes.
			control := f.buildSubject(f.open.project, f.open, 300)
			f.sendMessageProbes(private, boundary, control)
			f.waitForDisclosures(control)
			testutil.RequireEqual(t, []bool{false, true}, []bool{f.hasOwnClaim(private), f.hasOwnClaim(boundary)})

			for _, p := range private.listProbes() {
				if f.isDisclosed(private, p) && (!c.isFormer || !p.isOpenToFormerMembers) {
					t.Errorf("%v was answered for the private project", p.constants)
				}
			}
			for _, p := range boundary.listProbes() {
				if p.namesSecret && f.isDisclosed(boundary, p) {
					t.Errorf("%v was answered for a private ref that was named in the open project", p.constants)
				}
			}
			isComplete, err := f.member.Target.Content().IsComplete(f.open.project, f.private.file.Content.Root)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, false, isComplete)
			f.requireNoSecrets()
		})
	}
}
