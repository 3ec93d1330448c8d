package api

import (
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
)

func (s *Server) isDiskFull() bool {
	return s.peer.Replication().IsDiskFull() || !s.peer.Store().HasSpace(0)
}

func (s *Server) getStatus(call *call) (apitype.Status, error) {
	storeStats, fetchStats := s.peer.Store().Stats(), s.peer.Replication().FetchStats()
	catalogProject, err := s.describeProject(catalog.Project{ID: s.peer.Catalog().ProjectID(), Mode: catalog.ModeKeep})
	status := apitype.Status{
		DeviceID:             s.peer.DeviceID().String(),
		DeviceName:           s.peer.DeviceName(),
		LinkCount:            len(s.peer.Transport().ListLinks()),
		BlobCount:            storeStats.BlobCount,
		StoredBytes:          storeStats.StoredBytes,
		ChunkSize:            s.peer.Catalog().Mesh().ChunkSize,
		DiskFull:             s.isDiskFull(),
		Catalog:              catalogProject,
		ReconcileBytes:       s.peer.Replication().ReconcileBytes(),
		ReceivedBlobCount:    fetchStats.ReceivedBlobs,
		ReceivedContentBytes: fetchStats.ReceivedBytes,
		SentContentBytes:     fetchStats.SentBytes,
	}
	status.Health = s.peer.Pool().GetSummary(call.ctx)
	status.Purges = s.peer.Purges().ListUnfinishedPurges()
	status.Revoked = s.peer.IsRevoked()
	status.Warnings = append(s.listMembershipWarnings(), slices.Concat(s.listNetworkWarnings(), s.listCatchUpWarnings(), s.listAccessWarnings(), s.drive.ListWarnings(), s.listOutdatedWarnings())...)
	status.Warnings = append(s.peer.ListMassEditWarnings(), status.Warnings...)
	status.Disks = s.describeDisks(call.ctx)
	status.Warnings = append(status.Warnings, listDiskWarnings(status.Disks)...)
	if warning := s.peer.ReadOnlyWarning(); warning != "" {
		status.ReadOnly, status.DiskFull, status.Warnings = true, false, append(status.Warnings, warning)
	}
	if s.peer.Store().AreWritesFailing() {
		status.Warnings = append(status.Warnings, "writes to the store of this device are failing, so it may receive no files; see its log, and check its disk")
	}
	status.SentBytes, status.ReceivedBytes = s.peer.Transport().Stats()
	return status, err
}
