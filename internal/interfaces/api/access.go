package api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func (s *Server) getAccess(call *call) (apitype.ProjectAccess, error) {
	id, err := s.peer.ResolveProject(call.ctx, strings.TrimSuffix(call.operand, "/"))
	if err != nil {
		return apitype.ProjectAccess{}, err
	}
	known := s.peer.Catalog()
	if err := s.peer.Replication().WaitUntilReady(call.ctx, known.ProjectID()); err != nil {
		return apitype.ProjectAccess{}, err
	}
	devices := s.indexSubscribersByMember(id)
	members := map[string]apitype.MemberAccess{}
	for name := range devices {
		members[name] = apitype.MemberAccess{Member: name, Role: apitype.RoleNone}
	}
	for _, role := range known.ListMemberRoles(id) {
		members[role.MemberName] = apitype.MemberAccess{Member: role.MemberName, Role: apitype.Role(role.Role.String()), Guest: role.IsGuest, Until: role.Until}
	}
	project, _ := known.GetProject(id)
	access := apitype.ProjectAccess{Project: project.Name, Private: project.IsPrivate, Members: []apitype.MemberAccess{}}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		member := members[name]
		member.Devices = append([]apitype.SubscribedDevice{}, devices[name]...)
		access.Members = append(access.Members, member)
	}
	return access, nil
}

// indexSubscribersByMember includes the devices whose access has ended.
func (s *Server) indexSubscribersByMember(id claim.ProjectID) map[string][]apitype.SubscribedDevice {
	known, devices := s.peer.Catalog(), map[string][]apitype.SubscribedDevice{}
	for _, subscriber := range slices.Concat(known.ListSubscribers(id), known.ListFormerSubscribers(id)) {
		device, _ := known.GetDevice(subscriber.Device)
		devices[device.MemberName] = append(devices[device.MemberName], apitype.SubscribedDevice{
			ID: device.ID.String(), Name: device.Name, Mode: apitype.Mode(subscriber.Mode.String()), Host: subscriber.IsHost,
		})
	}
	for _, own := range devices {
		slices.SortFunc(own, func(a, b apitype.SubscribedDevice) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
		})
	}
	return devices
}

func (s *Server) changeAccess(call *call, request apitype.AccessRequest) (apitype.AccessChange, error) {
	change := apitype.AccessChange{Excluded: []apitype.Device{}}
	errDryRun := errors.New("the request is a dry run")
	ref, err := s.runAccessRequest(call, request, func(project catalog.Project, excluded []catalog.Device) error {
		if change.Excluded = s.describeDevices(excluded); len(excluded) > 0 && (request.DryRun || !request.Force) {
			change.AtRisk = s.peer.Pool().CheckProjectsWithout(call.ctx, []catalog.Project{project}, listDeviceIDs(excluded))
		}
		switch {
		case request.DryRun:
			return cmp.Or(call.ctx.Err(), errDryRun)
		case len(change.AtRisk) > 0:
			return errcode.Conflict.Errorf("nothing was changed: the devices that would lose access may have the only copies of files in project %q",
				change.AtRisk[0].Project)
		}
		return call.ctx.Err()
	})
	if errors.Is(err, errDryRun) {
		return change, nil
	}
	change.Mutation, err = describeMutation(ref, err)
	return change, err
}

func (s *Server) runAccessRequest(call *call, request apitype.AccessRequest, check peer.ExclusionCheck) (blob.Ref, error) {
	name := strings.TrimSuffix(call.operand, "/")
	if request.Private != nil {
		if request.Member != "" || request.Role != "" || request.Until != "" {
			return blob.Ref{}, errcode.Invalid.Errorf("field private excludes the fields member, role and until")
		}
		return s.peer.SetPrivacy(call.ctx, name, *request.Private, check)
	}
	roles := map[apitype.Role]catalog.Role{apitype.RoleNone: catalog.RoleNone, apitype.RoleRead: catalog.RoleRead, apitype.RoleWrite: catalog.RoleWrite}
	role, isValid := roles[request.Role]
	until, err := parseField("until", request.Until, func(text string) (time.Time, error) { return units.ParseDeadline(text, s.peer.Now()) })
	switch {
	case !isValid:
		return blob.Ref{}, errcode.Invalid.Errorf(`field role is %.80q, not "none", "read" or "write"`, request.Role)
	case err != nil:
		return blob.Ref{}, err
	case role == catalog.RoleNone && request.Until != "":
		return blob.Ref{}, errcode.Invalid.Errorf(`field until needs the role "read" or "write"`)
	}
	return s.peer.SetGrant(call.ctx, catalog.Grant{ProjectName: name, MemberName: request.Member, Role: role, Until: until}, check)
}

func listDeviceIDs(devices []catalog.Device) []claim.DeviceID {
	ids := make([]claim.DeviceID, len(devices))
	for index, device := range devices {
		ids[index] = device.ID
	}
	return ids
}

// describeAccessProblem says why a subscribed project cannot sync for lack of access. It returns "" if it can.
func (s *Server) describeAccessProblem(project catalog.Project) string {
	const advice = `"pmesh copies PROJECT --minimum 2" lists the files that no other device confirms: ` +
		`copy them elsewhere, then run "pmesh project drop PROJECT --yes"`
	switch {
	case project.ID == s.peer.Catalog().ProjectID():
		return ""
	case project.Role == catalog.RoleNone:
		return fmt.Sprintf("%v. What is here stays readable. %s", s.peer.Catalog().CheckOwnRole(project.ID, catalog.RoleRead), advice)
	case s.peer.Replication().HasUnsentClaims(project.ID):
		return fmt.Sprintf("this device has unsent changes, but %v. %s", s.peer.Catalog().CheckWriteAccess(project.ID), advice)
	}
	return ""
}

func (s *Server) listAccessWarnings() (warnings []string) {
	for _, project := range s.peer.Catalog().ListSubscribedProjects() {
		if problem := s.describeAccessProblem(project); problem != "" {
			warnings = append(warnings, fmt.Sprintf("project %q does not sync: %s", project.Name, problem))
		}
	}
	return warnings
}
