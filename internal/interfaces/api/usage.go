package api

import (
	"github.com/permanode-mesh/pmesh/apitype"
)

func (s *Server) getUsage(*call) (apitype.Usage, error) {
	usage := apitype.Usage{Projects: []apitype.ProjectUsage{}}
	for _, project := range s.peer.Catalog().ListSubscribedProjects() {
		counted, err := s.peer.Content().GetUsage(project.ID)
		if err != nil {
			return usage, err
		}
		usage.Projects = append(usage.Projects, apitype.ProjectUsage{Project: project.Name, VersionCount: counted.VersionCount, VersionBytes: counted.VersionBytes})
		usage.VersionBytes += counted.VersionBytes
	}
	// Read last, so that a version that arrives meanwhile cannot count as saved space.
	usage.StoredBytes = s.peer.Store().Stats().StoredBytes
	usage.SavedBytes = max(0, usage.VersionBytes-usage.StoredBytes)
	return usage, nil
}
