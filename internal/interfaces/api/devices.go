package api

import (
	"fmt"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

func (s *Server) listDevices(call *call) (apitype.DeviceList, error) {
	devices := s.peer.Catalog().ListDevices()
	list := apitype.DeviceList{Devices: s.describeDevices(devices)}
	return list, s.addDeviceStatuses(call.ctx, devices, list.Devices)
}

func (s *Server) getDeviceProgress(call *call) (apitype.DeviceProgress, error) {
	device, err := s.findOtherDevice(call.operand)
	if err != nil {
		return apitype.DeviceProgress{}, err
	}
	return s.peer.GetDeviceProgress(call.ctx, device.ID)
}

func (s *Server) revokeDevice(call *call, request apitype.RevokeRequest) (apitype.MembershipChange, error) {
	since, err := parseField("since", request.Since, s.parseTime)
	if err != nil {
		return apitype.MembershipChange{}, err
	}
	target, err := s.findRevocationTarget(request.Device)
	if err != nil {
		return apitype.MembershipChange{}, err
	}
	options := catalog.RevocationOptions{Device: target, Since: since, IsRecursive: request.Recursive}
	if request.DryRun {
		return s.describeMembershipChange(s.peer.PreviewRevocation(call.ctx, options))
	}
	return s.describeMembershipChange(s.peer.RevokeDevice(call.ctx, options))
}

// findRevocationTarget also accepts the whole id of a device whose admission is lost.
func (s *Server) findRevocationTarget(text string) (claim.DeviceID, error) {
	for _, id := range s.peer.Catalog().ListUnadmittedAuthors() {
		if id.String() == text {
			return id, nil
		}
	}
	device, err := s.peer.Catalog().FindDevice(text)
	return device.ID, err
}

func (s *Server) listMembershipWarnings() []string {
	warnings := []string{}
	if s.peer.IsRevoked() {
		warnings = append(warnings, "this device is revoked, so it neither sends nor receives changes: "+peer.RevokedAdvice)
	}
	if !s.peer.Replication().IsCatchingUp(s.peer.Catalog().ProjectID()) {
		for _, id := range s.peer.Catalog().ListUnadmittedAuthors() {
			warnings = append(warnings, fmt.Sprintf(`the admission of a device is lost, so new subscribers refuse its changes: `+
				`start that device or, if it is gone, run "pmesh device revoke %s" as an administrator`, id))
		}
	}
	for _, device := range s.peer.ListUnexpectedlyReinstated() {
		warnings = append(warnings, fmt.Sprintf(`the recovery has reinstated %q of member %q, whose revocation is dated before the theft but arrived later: `+
			`run "pmesh device revoke %.12s" or, if the thief backdated it, repeat the recovery with "--trust %.12[3]s"`, device.Name, device.MemberName, device.ID.String()))
	}
	return append(warnings, formatPartlyRevoked(s.peer.Catalog().ListPartlyRevokedDevices())...)
}

func formatPartlyRevoked(devices []catalog.Device) (warnings []string) {
	for _, device := range devices {
		warnings = append(warnings, fmt.Sprintf(`the administrator device %s is revoked only by an ordinary device, so its admissions of other members, `+
			`future ones included, stay in force until an administrator runs "pmesh device revoke %.12s"`, device.Name, device.ID.String()))
	}
	return warnings
}

// formatSideEffects describes what a change does besides revoking and reinstating devices.
func (s *Server) formatSideEffects(change peer.MembershipChange) []string {
	warnings := formatPartlyRevoked(change.PartlyRevoked)
	for _, purge := range change.Purges {
		action := "reinstates"
		if purge.IsCanceled {
			action = "cancels"
		}
		project, _ := s.peer.Catalog().GetProject(purge.Project)
		subject := ""
		if path, isKnown := s.peer.Purges().FindPath(purge); isKnown {
			subject = fmt.Sprintf(" of %q", path)
		}
		warnings = append(warnings, fmt.Sprintf("this %s the purge %.12s%s in project %q by %s",
			action, purge.ID.String(), subject, project.Name, s.getDeviceName(purge.Author)))
	}
	for _, setting := range change.CopyCounts {
		warnings = append(warnings, fmt.Sprintf("this changes the copies of project %q from %d to %d", setting.ProjectName, setting.OldCount, setting.NewCount))
	}
	for _, invite := range change.CanceledInvites {
		warnings = append(warnings, fmt.Sprintf("this cancels the open invite %s for member %q", invite.ID, invite.MemberName))
	}
	if change.MayLackRevocations {
		warnings = append(warnings, `this device could not sync with a member first, so this also voids any earlier revocation by the stolen device that it has not received; `+
			`"pmesh status" names such devices once it has synced`)
	}
	return warnings
}

func (s *Server) recoverMesh(call *call, request apitype.RecoverRequest) (apitype.MembershipChange, error) {
	recoveryKey, err := peer.DecodeKey(strings.NewReader(request.Key), "field key")
	if err != nil {
		return apitype.MembershipChange{}, err
	}
	if request.Device == "" {
		if request.Since != "" || len(request.Trust)+len(request.Distrust) > 0 || request.VoidAllRevocations || request.DryRun {
			return apitype.MembershipChange{}, errcode.Invalid.Errorf("field device is empty, but every other field except key needs it")
		}
		ref, err := s.peer.PromoteDevice(call.ctx, recoveryKey)
		return s.describeMembershipChange(peer.MembershipChange{Claim: ref}, err)
	}
	options, err := s.parseRecoveryOptions(request)
	if err != nil {
		return apitype.MembershipChange{}, err
	}
	return s.describeMembershipChange(s.peer.RecoverMesh(call.ctx, recoveryKey, options, request.DryRun))
}

func (s *Server) parseRecoveryOptions(request apitype.RecoverRequest) (options catalog.RecoveryOptions, err error) {
	stolen, err := s.peer.Catalog().FindDevice(request.Device)
	if err != nil {
		return options, err
	}
	options.Device, options.VoidAllRevocations = stolen.ID, request.VoidAllRevocations
	if options.Since, err = parseField("since", request.Since, s.parseTime); err != nil {
		return options, err
	}
	if options.Since.IsZero() {
		return options, errcode.Invalid.Errorf("field since, the time of the theft, is required with field device")
	}
	if options.Trusted, err = s.findDeviceIDs(request.Trust); err != nil {
		return options, err
	}
	options.Distrusted, err = s.findDeviceIDs(request.Distrust)
	return options, err
}

func (s *Server) findDeviceIDs(namesOrIDs []string) (ids []claim.DeviceID, err error) {
	for _, text := range namesOrIDs {
		device, err := s.peer.Catalog().FindDevice(text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, device.ID)
	}
	return ids, nil
}

func (s *Server) describeMembershipChange(change peer.MembershipChange, err error) (apitype.MembershipChange, error) {
	mutation, err := describeMutation(change.Claim, err)
	described := apitype.MembershipChange{
		Mutation: mutation, Revoked: s.describeDevices(change.Revoked), Reinstated: s.describeDevices(change.Reinstated),
		Retained: s.describeDevices(change.Retained), StillRevoked: s.describeDevices(change.StillRevoked),
		Warnings: s.formatSideEffects(change),
	}
	if change.Target != (claim.DeviceID{}) {
		described.Target = change.Target.String()
	}
	return described, err
}

func (s *Server) describeDevices(devices []catalog.Device) []apitype.Device {
	described := make([]apitype.Device, len(devices))
	for index, device := range devices {
		described[index] = apitype.Device{
			ID: device.ID.String(), Name: device.Name, Member: device.MemberName, Admin: device.IsAdministrator, Guest: device.IsGuest,
			Revoked: device.IsRevoked, Self: device.ID == s.peer.DeviceID(), AdmittedAt: device.AdmissionTime,
		}
		if device.Issuer != (claim.DeviceID{}) {
			described[index].AdmittedBy = device.Issuer.String()
		}
	}
	return described
}

// getDeviceName falls back to the id for a device whose admission has not arrived.
func (s *Server) getDeviceName(id claim.DeviceID) string {
	if device, isKnown := s.peer.Catalog().GetDevice(id); isKnown {
		return device.Name
	}
	return id.String()
}
