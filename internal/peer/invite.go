package peer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	defaultInviteLifetime = 24 * time.Hour
	maxInviteUseCount     = 100_000
)

// InviteOptions are the parameters of CreateInvite. Zero values select the defaults.
type InviteOptions struct {
	// MemberName is the member that the new devices belong to. The default is this device's member.
	MemberName      string
	IsAdministrator bool
	// IsGuest gives the member access only by grants. It is implied for a member that is a guest.
	IsGuest bool
	// UseCount is the number of devices that can join. The default is 1.
	UseCount int
	// Lifetime is the time until the invite expires by this device's clock. The default is 24 hours.
	Lifetime time.Duration
}

// CreateInvite durably records a new invite and returns its text, which is a secret.
func (p *Peer) CreateInvite(options InviteOptions) (string, error) {
	if options.UseCount < 0 || options.UseCount > maxInviteUseCount {
		return "", errcode.Invalid.Errorf("uses %d is outside the range from 1 to %d", options.UseCount, maxInviteUseCount)
	}
	if options.Lifetime < 0 {
		return "", errcode.Invalid.Errorf("expires %s is negative", options.Lifetime)
	}
	memberName, err := catalog.NormalizeName("member name", cmp.Or(options.MemberName, p.Device().MemberName))
	if err != nil {
		return "", err
	}
	if err := cmp.Or(p.checkNotRevoked(), p.checkInvitesWritable()); err != nil {
		return "", err
	}
	if err := p.catalog.CheckAdmission(memberName, options.IsAdministrator); err != nil {
		return "", err
	}
	switch isKnown, isGuest := p.catalog.LookUpMember(memberName); {
	case options.IsGuest && isKnown && !isGuest:
		return "", errcode.Invalid.Errorf("member %q is no guest: give the guest another name with --member", memberName)
	case options.IsAdministrator && (options.IsGuest || isGuest):
		return "", errcode.Invalid.Errorf("member %q cannot be both a guest and an administrator", memberName)
	case isGuest:
		options.IsGuest = true
	}
	token := inviteToken{meshID: p.catalog.MeshID(), issuer: p.DeviceID(), secret: claim.NewNonce(), addresses: p.transport.ListAddresses()}
	record := inviteRecord{
		MemberName: memberName, IsAdministrator: options.IsAdministrator, IsGuest: options.IsGuest, UseCount: cmp.Or(options.UseCount, 1),
		ExpiryTime: p.Now().Add(cmp.Or(options.Lifetime, defaultInviteLifetime)).UTC(), EarlierRemovals: p.catalog.ListMemberRemovals(memberName), isNew: true,
	}
	if err := p.invites.addInvite(token.secret, record, p.Now()); err != nil {
		return "", err
	}
	return token.encodeText(), nil
}

// Invite describes an invite that this device issued, without its secret.
type Invite struct {
	ID                       catalog.InviteID
	MemberName               string
	IsAdministrator, IsGuest bool
	// UseCount is the number of devices that can join, and UsedCount the number that have.
	UseCount, UsedCount int
	ExpiryTime          time.Time
	// devices holds the keys that have taken a use.
	devices []claim.DeviceID
}

// ListOpenInvites returns this device's invites that are neither expired nor used up, in order of expiry.
func (p *Peer) ListOpenInvites() []Invite {
	invites := p.invites.listOpenInvites(p.catalog, p.Now())
	slices.SortFunc(invites, func(a, b Invite) int {
		return cmp.Or(a.ExpiryTime.Compare(b.ExpiryTime), bytes.Compare(a.ID[:], b.ID[:]))
	})
	return invites
}

// listCanceledInvites returns the open invites that end with the revocation of devices. removedMember may be "".
func (p *Peer) listCanceledInvites(devices []catalog.Device, removedMember string) []Invite {
	return slices.DeleteFunc(p.ListOpenInvites(), func(invite Invite) bool {
		return invite.MemberName != removedMember && !slices.ContainsFunc(devices, func(d catalog.Device) bool { return slices.Contains(invite.devices, d.ID) })
	})
}

// checkInvitesWritable refuses a change that would reach only the scratch directory of a read-only peer.
func (p *Peer) checkInvitesWritable() error {
	if p.readOnly.cause != nil {
		return fmt.Errorf("cannot change the invites, because %s: %w", p.ReadOnlyWarning(), p.readOnly.cause)
	}
	return nil
}

// CancelInvite durably ends the invite with the given hexadecimal id. The devices that it admitted stay members.
func (p *Peer) CancelInvite(idText string) (Invite, error) {
	if err := p.checkInvitesWritable(); err != nil {
		return Invite{}, err
	}
	invite, err := p.invites.removeInvite(strings.ToLower(strings.TrimSpace(idText)))
	if err == nil {
		_, commitErr := p.commitOwnClaims(p.tasks.Context(), p.catalog.BuildInviteCancel(invite.ID, p.Now()))
		p.logFailure("publish the cancellation of an invite", commitErr)
	}
	return invite, err
}

// checkInvite also refuses while this device cannot know whether the invite was used or canceled.
func (p *Peer) checkInvite(ctx context.Context, secret claim.Nonce, remote claim.DeviceID) error {
	readyErr := p.replication.WaitUntilReady(ctx, p.catalog.ProjectID())
	if readyErr != nil && !errors.Is(readyErr, errcode.CatchingUp) {
		return readyErr
	}
	switch record, err := p.invites.checkUse(secret, remote, p.catalog, p.Now()); {
	case err != nil:
		return err
	case p.transport.IsPaused():
		return errcode.Conflict.Errorf(`the invite's issuer is paused: run "pmesh resume" there`)
	case readyErr != nil && !record.isNew:
		return errcode.CatchingUp.Errorf("the invite's issuer may have lost uses of the invite: wait until it has reached another device, or ask for a new invite")
	}
	return nil
}

// RedeemInvite answers a rejoinQuery, or admits remote and returns its encoded credentials. The use is durable
// before the admission exists, so a crash between the two cannot admit more devices than the invite allows.
func (a authenticator) RedeemInvite(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	p := a.peer
	if isRejoinQuery(request) {
		return p.answerRejoinQuery(ctx, remote, request)
	}
	secret, deviceName, err := decodeJoinRequest(request)
	if err != nil {
		return nil, err
	}
	if err := p.checkInvite(ctx, secret, remote); err != nil {
		return nil, err
	}
	p.admissionMutex.RLock()
	defer p.admissionMutex.RUnlock()
	if err := p.catalog.CheckNotRevoked(remote); err != nil {
		return nil, fmt.Errorf("the invite's issuer refuses: %w", err)
	}
	record, err := p.invites.takeUse(secret, remote, p.catalog, p.Now())
	if err != nil {
		return nil, err
	}
	body, credentials, err := p.catalog.BuildAdmission(catalog.Admission{
		Device: remote, DeviceName: deviceName, MemberName: record.MemberName, IsAdministrator: record.IsAdministrator, IsGuest: record.IsGuest,
	}, p.Now())
	if err != nil {
		return nil, errcode.Unauthorized.Errorf("the invite's issuer refuses: %w", err)
	}
	body.Nonce = catalog.ComputeInviteID(secret).NewNonce()
	committed, err := p.replica.CommitLocal(ctx, body)
	if err != nil {
		return nil, err
	}
	p.logFailure("save the subscription state", p.saveSubscriptionState())
	p.logger.Info("admitted device", "name", deviceName, "member", record.MemberName, "device", remote)
	credentials.Claims = append(credentials.Claims, committed[0].Data)
	return credentials.Encode(), nil
}
