package api

import (
	"errors"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

func (s *Server) describeProject(project catalog.Project) (apitype.Project, error) {
	described := apitype.Project{Name: project.Name, Mode: apitype.Mode(project.Mode.String()), Hosted: project.IsHosted}
	if project.ID != s.peer.Catalog().ProjectID() {
		described.Private, described.Role = project.IsPrivate, apitype.Role(project.Role.String())
		described.Copies, described.HostCount = s.peer.Catalog().GetCopyCount(project.ID)
	}
	for _, subscriber := range s.peer.Catalog().ListSubscribers(project.ID) {
		if subscriber.Mode == catalog.ModeKeep {
			described.KeeperCount++
		} else if !subscriber.IsHostOnly {
			described.FollowerCount++
		}
	}
	if project.Mode == catalog.ModeNone {
		return described, nil
	}
	// In this order, a count of 0 incomplete trees holds for at least the claims of the fingerprint.
	claims, claimsErr := s.peer.Sets().GetClaimSet(project.ID).Summarize()
	described.IncompleteCount = s.peer.Content().CountMissing(project.ID)
	contents, contentsErr := s.peer.Sets().GetContentSet(project.ID).Summarize()
	described.Reopening = s.peer.Store().Err() != nil
	described.State, described.MissingClaimCount = s.getState(project), s.peer.Replication().CountMissingClaims(project.ID)
	if features := s.peer.Replication().ListUnsupportedFeatures(project.ID); len(features) > 0 {
		described.UnsupportedFeature = features[0]
	}
	described.ClaimCount, described.ClaimFingerprint = claims.Count, claims.Fingerprint.String()
	described.ContentCount, described.ContentFingerprint = contents.Count, contents.Fingerprint.String()
	return described, errors.Join(claimsErr, contentsErr)
}

func (s *Server) describeProjects(projects []catalog.Project) (list apitype.ProjectList, err error) {
	list.Projects = make([]apitype.Project, len(projects))
	for index, project := range projects {
		if list.Projects[index], err = s.describeProject(project); err != nil {
			break
		}
	}
	return list, err
}

func (s *Server) listProjects(*call) (apitype.ProjectList, error) {
	return s.describeProjects(s.peer.Catalog().ListProjects())
}

func (s *Server) getProject(call *call) (apitype.Project, error) {
	project, err := s.resolveProject(call.ctx, strings.TrimSuffix(call.operand, "/"))
	if err != nil {
		return apitype.Project{}, err
	}
	return s.describeProject(project)
}

func (s *Server) createProjects(call *call, request apitype.CreateProjectsRequest) (apitype.Mutation, error) {
	if len(request.Names) == 0 {
		return apitype.Mutation{}, errcode.Invalid.Errorf("field names is empty")
	}
	if request.Exclusive {
		if err := s.checkUnusedProjectNames(call, request.Names); err != nil {
			return apitype.Mutation{}, err
		}
	}
	if request.Private {
		return describeMutation(s.peer.CreatePrivateProjects(call.ctx, request.Names))
	}
	return describeMutation(s.peer.CreateProjects(call.ctx, request.Names))
}

func (s *Server) checkUnusedProjectNames(call *call, names []string) error {
	for _, name := range names {
		if _, err := s.peer.ResolveProject(call.ctx, name); err == nil {
			return errcode.Conflict.Errorf("project %.80q already exists", name)
		} else if !errors.Is(err, errcode.NotFound) {
			return err
		}
	}
	return nil
}

func (s *Server) subscribeProjects(call *call, request apitype.SubscriptionRequest) (apitype.Mutation, error) {
	modes := map[apitype.Mode]catalog.Mode{apitype.ModeKeep: catalog.ModeKeep, apitype.ModeFollow: catalog.ModeFollow}
	mode, isValid := modes[request.Mode]
	switch {
	case !isValid:
		return apitype.Mutation{}, errcode.Invalid.Errorf(`field mode is %.80q, not "keep" or "follow"`, request.Mode)
	case request.All && (mode != catalog.ModeKeep || len(request.Projects) > 0):
		return apitype.Mutation{}, errcode.Invalid.Errorf(`field all needs the mode "keep" and no projects`)
	case request.All:
		return describeMutation(s.peer.KeepAllProjects(call.ctx))
	case len(request.Projects) == 0:
		return apitype.Mutation{}, errcode.Invalid.Errorf("field projects is empty")
	}
	return describeMutation(s.peer.Subscribe(call.ctx, request.Projects, mode))
}

func (s *Server) acceptProject(call *call) (apitype.Project, error) {
	project, err := s.resolveProject(call.ctx, call.operand)
	if err == nil {
		err = s.peer.Replication().AcceptProject(project.ID)
	}
	if err != nil {
		return apitype.Project{}, err
	}
	return s.describeProject(project)
}

func (s *Server) createInvite(_ *call, request apitype.InviteRequest) (apitype.Invite, error) {
	lifetime, err := parseField("expires", request.Expires, units.ParseDuration)
	if err != nil {
		return apitype.Invite{}, err
	}
	if request.Expires != "" && lifetime == 0 {
		return apitype.Invite{}, errcode.Invalid.Errorf("field expires is %q, but an invite needs a positive lifetime", request.Expires)
	}
	invite, err := s.peer.CreateInvite(peer.InviteOptions{
		MemberName: request.Member, IsAdministrator: request.Admin, IsGuest: request.Guest, UseCount: request.Uses, Lifetime: lifetime,
	})
	return apitype.Invite{Invite: invite}, err
}
