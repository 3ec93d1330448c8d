package bench

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// Metric is one row of the table.
type Metric struct {
	Target string `json:"target"`
	Name   string `json:"name"`
	Unit   string `json:"unit"`
	Goal   string `json:"goal,omitempty"`
	// Note is printed below the table. It says where the programs' jobs differ.
	Note string `json:"note,omitempty"`
}

// Results holds every value of a run.
type Results struct {
	Platform  string   `json:"platform"`
	CoreCount int      `json:"core_count"`
	RunCount  int      `json:"run_count"`
	Scale     float64  `json:"scale"`
	Rows      []Row    `json:"rows"`
	Failures  []string `json:"failures,omitempty"`
}

// Row holds the values of one metric.
type Row struct {
	Metric
	Series []Series `json:"series"`
}

// Series holds the values of one program in the order of the rounds.
type Series struct {
	Program string    `json:"program"`
	Values  []float64 `json:"values"`
}

func newResults(options Options) *Results {
	return &Results{Platform: runtime.GOOS + "/" + runtime.GOARCH, CoreCount: runtime.NumCPU(), RunCount: options.RunCount, Scale: options.Scale}
}

func (r *Results) addTrial(trial *Trial, err error) {
	if err != nil {
		trial.options.Cluster.Logger.Error("trial failed", "error", err)
		r.Failures = append(r.Failures, fmt.Sprintf("%s, %s, round %d: %v", trial.benchmark, trial.program, trial.Round, err))
		return
	}
	for _, sample := range trial.samples {
		row := findOrAppend(&r.Rows, Row{Metric: sample.metric}, func(row Row) bool { return row.Metric == sample.metric })
		series := findOrAppend(&row.Series, Series{Program: trial.program}, func(series Series) bool { return series.Program == trial.program })
		series.Values = append(series.Values, sample.value)
	}
	// Comparing the lengths first puts T9 before T10.
	slices.SortStableFunc(r.Rows, func(a, b Row) int { return cmp.Or(len(a.Target)-len(b.Target), strings.Compare(a.Target, b.Target)) })
}

func findOrAppend[Item Row | Series](items *[]Item, initial Item, isMatch func(Item) bool) *Item {
	index := slices.IndexFunc(*items, isMatch)
	if index < 0 {
		index, *items = len(*items), append(*items, initial)
	}
	return &(*items)[index]
}

// FormatMarkdown returns the table, its notes and the failures.
func (r *Results) FormatMarkdown() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s, %d cores, scale %g, %d alternating runs. Figures are median (range); a ratio is pmesh's median over the other's.\n\n",
		r.Platform, r.CoreCount, r.Scale, r.RunCount)
	text.WriteString("| | Measure | Goal | pmesh | Compared with |\n| --- | --- | --- | --- | --- |\n")
	var notes []string
	for _, row := range r.Rows {
		name := row.Name
		if row.Note != "" && len(row.Series) > 1 {
			if !slices.Contains(notes, row.Note) {
				notes = append(notes, row.Note)
			}
			name += fmt.Sprintf(" [%d]", slices.Index(notes, row.Note)+1)
		}
		product, others := row.formatCells()
		fmt.Fprintf(&text, "| %s | %s | %s | %s | %s |\n", row.Target, name, row.Goal, product, others)
	}
	for index, note := range notes {
		fmt.Fprintf(&text, "\n[%d] %s\n", index+1, note)
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(&text, "\nFAILED: %s\n", failure)
	}
	return text.String()
}

func (r Row) formatCells() (product, others string) {
	productIndex := slices.IndexFunc(r.Series, func(series Series) bool { return series.Program == productName })
	var comparisons []string
	for index, series := range r.Series {
		median := computeMedian(series.Values)
		cell := strings.TrimSpace(formatNumber(median) + " " + r.Unit)
		if len(series.Values) > 1 {
			cell += fmt.Sprintf(" (%s-%s)", formatNumber(slices.Min(series.Values)), formatNumber(slices.Max(series.Values)))
		}
		if index == productIndex {
			product = cell
			continue
		}
		if productIndex >= 0 && median > 0 {
			cell += ", ratio " + formatNumber(computeMedian(r.Series[productIndex].Values)/median)
		}
		comparisons = append(comparisons, series.Program+": "+cell)
	}
	return product, strings.Join(comparisons, "; ")
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// formatNumber keeps three significant digits, or all digits before the decimal point.
func formatNumber(value float64) string {
	if value == 0 {
		return "0"
	}
	return strconv.FormatFloat(value, 'f', max(0, 2-int(math.Floor(math.Log10(math.Abs(value))))), 64)
}
