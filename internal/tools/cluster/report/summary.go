package report

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// FormatSummary returns the main figures and the listed violations as text.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	fmt.Fprintf(&text, "mutations     %d acknowledged, %d rejected, %d indeterminate, %d unsent\n", r.AcknowledgedCount, r.RejectedCount, r.IndeterminateCount, r.UnsentCount)
	if r.EditP50MS != nil {
		fmt.Fprintf(&text, "edits         p50 %s, p99 %s\n", formatTime(*r.EditP50MS, "ms"), formatTime(*r.EditP99MS, "ms"))
	}
	if r.SmallEditP50MS != nil {
		fmt.Fprintf(&text, "small edits   p50 %s, p99 %s\n", formatTime(*r.SmallEditP50MS, "ms"), formatTime(*r.SmallEditP99MS, "ms"))
	}
	if r.MassKillP99MS != nil {
		fmt.Fprintf(&text, "mass kill     p99 %s\n", formatTime(*r.MassKillP99MS, "ms"))
	}
	fmt.Fprintf(&text, "samples       %d, with %d pairs excluded; %d confirmed by reads, %d unconfirmed\n",
		r.SampleCount, r.ExcludedPairCount, r.Confirmations.ConfirmedCount, r.Confirmations.UnconfirmedCount)
	fmt.Fprintf(&text, "convergence   claims %s, content %s; %d listings and %d files read back\n",
		formatTime(r.ClaimConvergenceSeconds, "s"), formatTime(r.ContentConvergenceSeconds, "s"), r.Audit.ListingCount, r.Audit.FileCount)
	fmt.Fprintf(&text, "transfer      %.0f new chunks/s, %.2f bytes received per missing byte\n", r.NewChunksPerSecond, r.ReceivedBytesPerMissingByte)
	fmt.Fprintf(&text, "peers         %d, with %.1f links on average and at most %s RSS\n", r.PeerCount, r.MeanLinkCount, humanize.IBytes(uint64(r.MaxRSSBytes)))
	fmt.Fprintf(&text, "CPU time      peers %.1f s, runner %.1f s\n", r.PeerCPUSeconds, r.RunnerCPUSeconds)
	if r.Households != nil {
		r.Households.writeSummary(&text)
	}
	fmt.Fprintf(&text, "violations    %d\n", r.ViolationCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "  %s: %q\n", violation.Promise, violation.Message)
	}
	return text.String()
}

func formatTime(value float64, unit string) string {
	if value == NeverEnded {
		return "never"
	}
	return fmt.Sprintf("%.2f %s", value, unit)
}
