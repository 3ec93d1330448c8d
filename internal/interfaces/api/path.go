package api

import (
	"context"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
)

// location is a resolved remote path.
type location struct {
	project catalog.Project
	// path is relative to the project's root.
	path string
}

func splitRemotePath(remotePath string) (projectName, path string, err error) {
	if projectName, path, _ = strings.Cut(remotePath, "/"); projectName == "" {
		err = errcode.Invalid.Errorf("remote path %.200q does not start with a project name; write PROJECT/PATH", remotePath)
	}
	return projectName, path, err
}

// resolvePath resolves PROJECT/PATH. The project is one that this device subscribes to.
func (s *Server) resolvePath(ctx context.Context, remotePath string) (location, error) {
	name, path, err := splitRemotePath(remotePath)
	if err != nil {
		return location{}, err
	}
	project, err := s.resolveProject(ctx, name)
	return location{project: project, path: path}, err
}

// resolveOperand resolves the call's operand, unless options has an error.
func (s *Server) resolveOperand(call *call, options *parameters) (location, error) {
	if options.err != nil {
		return location{}, options.err
	}
	return s.resolvePath(call.ctx, call.operand)
}

// resolveProject returns the project called name, which this device subscribes to.
func (s *Server) resolveProject(ctx context.Context, name string) (catalog.Project, error) {
	id, err := s.peer.ResolveProject(ctx, name)
	if err != nil {
		return catalog.Project{}, err
	}
	project, _ := s.peer.Catalog().GetProject(id)
	if project.Mode == catalog.ModeNone && project.Role == catalog.RoleNone {
		return project, s.peer.Catalog().CheckOwnRole(id, catalog.RoleRead)
	}
	if project.Mode == catalog.ModeNone {
		return project, errcode.NotSubscribed.Errorf(`this device does not subscribe to project %q; see "pmesh project keep" and "follow"`, name)
	}
	return project, nil
}

// resolveProjects returns the named projects, or all subscribed ones if there are no names.
func (s *Server) resolveProjects(ctx context.Context, names []string) (projects []catalog.Project, err error) {
	if len(names) == 0 {
		return s.peer.Catalog().ListSubscribedProjects(), nil
	}
	projects = make([]catalog.Project, len(names))
	for index, name := range names {
		if projects[index], err = s.resolveProject(ctx, name); err != nil {
			return nil, err
		}
	}
	return projects, nil
}
