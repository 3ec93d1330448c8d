package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/permanode-mesh/pmesh/apitype"
)

// getMetrics builds its registry for each request, so that a peer that nobody monitors pays nothing for it.
func (s *Server) getMetrics(call *call) error {
	status, err := s.getStatus(call)
	if err != nil {
		return err
	}
	list, err := s.describeProjects(s.peer.Catalog().ListSubscribedProjects())
	if err != nil {
		return err
	}
	registry := metricRegistry{prometheus.NewRegistry()}
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.addStatus(status)
	registry.addHealth(status.Health)
	for _, project := range list.Projects {
		registry.addProject(project)
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(call.writer, call.request)
	return nil
}

type metricRegistry struct{ *prometheus.Registry }

func (r metricRegistry) addGauge(name, help string, labels prometheus.Labels, value int64) {
	options := prometheus.GaugeOpts{Namespace: "pmesh", Name: name, Help: help, ConstLabels: labels}
	r.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(value) }))
}

func (r metricRegistry) addCounter(name, help string, value int64) {
	options := prometheus.CounterOpts{Namespace: "pmesh", Name: name, Help: help}
	r.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(value) }))
}

func (r metricRegistry) addStatus(status apitype.Status) {
	var diskFull int64
	if status.DiskFull {
		diskFull = 1
	}
	r.addGauge("disk_full", "1 if fetching has stopped at the free-space reserve.", nil, diskFull)
	r.addGauge("links", "Open links to other devices.", nil, int64(status.LinkCount))
	r.addGauge("blobs", "Stored blobs.", nil, status.BlobCount)
	r.addGauge("stored_bytes", "Total size of the stored blobs.", nil, status.StoredBytes)
	r.addCounter("sent_bytes_total", "Bytes sent to other devices.", status.SentBytes)
	r.addCounter("received_bytes_total", "Bytes received from other devices.", status.ReceivedBytes)
	r.addCounter("reconcile_bytes_total", "Bytes of set reconciliation.", status.ReconcileBytes)
	r.addCounter("received_blobs_total", "Chunks and tree nodes received from other devices.", status.ReceivedBlobCount)
}

func (r metricRegistry) addProject(project apitype.Project) {
	labels := prometheus.Labels{"project": project.Name}
	r.addGauge("project_claims", "Claims of the project on this device.", labels, project.ClaimCount)
	r.addGauge("project_content_blobs", "Chunks and tree nodes held for the project.", labels, project.ContentCount)
	r.addGauge("project_incomplete_versions", "File versions whose content is not complete.", labels, project.IncompleteCount)
	r.addGauge("project_state", "1 for the project's current mode and state.",
		prometheus.Labels{"project": project.Name, "mode": string(project.Mode), "state": string(project.State)}, 1)
}
