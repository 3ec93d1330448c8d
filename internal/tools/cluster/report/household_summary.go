package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxSummaryItems bounds the lists of the summary, of which the report has more.
const maxSummaryItems = 8

func (h *Households) writeSummary(output io.Writer) {
	h.writePhases(output)
	h.writeResources(output)
	h.writeSlowest(output)
}

// formatSeconds formats milliseconds as seconds.
func formatSeconds(milliseconds float64) string {
	switch {
	case milliseconds == NeverEnded:
		return "never"
	case milliseconds >= 10_000:
		return fmt.Sprintf("%.0f", milliseconds/1000)
	}
	return fmt.Sprintf("%.2f", milliseconds/1000)
}

func joinSeconds(separator string, milliseconds ...float64) string {
	texts := make([]string, len(milliseconds))
	for index, value := range milliseconds {
		texts[index] = formatSeconds(value)
	}
	return strings.Join(texts, separator)
}

func (h *Households) writePhases(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nseconds\tcount\thalf\t90%\t99%\tlast\tlimits")
	for _, phase := range h.Phases {
		measured, limits := phase.Measured, ""
		if limit := phase.Limit; limit.Count > 0 {
			limits = joinSeconds(", ", limit.P50, limit.P90, limit.P99, limit.Max)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", phase.Name, measured.Count, joinSeconds("\t", measured.P50, measured.P90, measured.P99, measured.Max), limits)
	}
}

func (h *Households) writeResources(output io.Writer) {
	machines := h.Machines
	fmt.Fprintf(output, "\nmachines      %.0f%% computing, %.0f%% stolen, %.0f%% idle; disks %.0f%% busy\n",
		100*machines.Busy, 100*machines.Steal, 100*machines.Idle, 100*machines.Disk)
	for _, link := range h.Links {
		fmt.Fprintf(output, "%-13s up %.0f%% used and full %.0f%% of the time; down %.0f%% and %.0f%%\n", fmt.Sprint(link.UploadMbit, " Mbit/s"),
			100*link.UploadShare, 100*link.UploadFullShare, 100*link.DownloadShare, 100*link.DownloadFullShare)
	}
	fmt.Fprintf(output, "link bytes    %.2f GB, %.2f per useful byte; the median author sent %.2f copies, and the worst %.2f\n",
		float64(h.LinkBytes)/1e9, h.LinkBytesPerUsefulByte, h.AuthorUploadCopies.P50, h.AuthorUploadCopies.Max)
	describePeers := func(class PeerClass) string {
		return fmt.Sprintf("median %.1f%% of a core and %.0f links, at most %.1f%% and %.0f",
			class.CPUPercent.P50, class.LinkCount.P50, class.CPUPercent.Max, class.LinkCount.Max)
	}
	fmt.Fprintf(output, "hosts         %s; together %.0f kB of control traffic per edit\n", describePeers(h.Hosts), h.HostControlBytesPerEdit/1000)
	fmt.Fprintf(output, "other peers   %s\n", describePeers(h.Others))
}

func (h *Households) writeSlowest(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nstage of an edit\ttime share\tin the slowest 1%\tlongest stage of")
	for _, stage := range h.Stages {
		fmt.Fprintf(table, "%s\t%.0f%%\t%.0f%%\t%d\n", stage.Name, 100*stage.TimeShare, 100*stage.SlowestTimeShare, stage.SlowestCount)
	}
	fmt.Fprintln(table, "\nproperty\tvalue: samples in the slowest 1%/all, p50 p99")
	for _, property := range slices.Sorted(maps.Keys(h.Groups)) {
		var texts []string
		for _, group := range h.Groups[property] {
			texts = append(texts, fmt.Sprintf("%s: %d/%d, %s", group.Value, group.SlowestCount, group.Count, joinSeconds(" ", group.P50, group.P99)))
		}
		fmt.Fprintf(table, "%s\t%s\n", property, strings.Join(texts, " | "))
	}
	fmt.Fprintln(table, "\nslowest edits\tat\tbytes\tfrom\tto\tseconds\tstages\tsamples")
	for _, edit := range h.SlowestEdits[:min(len(h.SlowestEdits), maxSummaryItems)] {
		fmt.Fprintf(table, "%s\t%.2f\t%d\t%d\t%d\t%s\t%s\t%d\n", edit.Project, edit.TimeMS/1000, edit.Size, edit.Writer, edit.Keeper,
			formatSeconds(edit.ReadableMS), joinSeconds(" ", edit.StageMS[:]...), edit.SlowestCount)
	}
	if len(h.LastHouseholds) > 0 {
		fmt.Fprintln(table, "\nlast households\tMbit/s\thad their footage\tlimit")
	}
	for _, footage := range h.LastHouseholds[:min(len(h.LastHouseholds), maxSummaryItems)] {
		fmt.Fprintf(table, "%d\t%v\t%s\n", footage.Household, footage.DownloadMbit, joinSeconds("\t", footage.CompleteMS, footage.LimitMS))
	}
	fmt.Fprintln(table)
}
