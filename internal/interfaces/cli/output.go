package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

// isUnsafeRune reports whether a terminal could interpret r, or reorder or break a line because of it.
func isUnsafeRune(r rune) bool {
	return unicode.IsControl(r) || (r > unicode.MaxLatin1 && unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp))
}

// escapeText replaces unsafe runes by JSON escape sequences, and invalid UTF-8 by U+FFFD. It keeps JSON valid.
func escapeText(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, isUnsafeRune) {
		return text
	}
	var escaped strings.Builder
	for _, r := range text {
		if isUnsafeRune(r) {
			fmt.Fprintf(&escaped, `\u%04x`, r)
		} else {
			escaped.WriteRune(r)
		}
	}
	return escaped.String()
}

// printNotice prints one escaped line on stderr.
func (a *application) printNotice(format string, arguments ...any) {
	fmt.Fprintf(a.Stderr, "pmesh: %s\n", escapeText(fmt.Sprintf(format, arguments...)))
}

// table collects the text form of a result. Adjacent rows of several cells are aligned.
type table struct{ writer *tabwriter.Writer }

// addRow adds one line and escapes its cells.
func (t table) addRow(cells ...string) {
	escaped := make([]string, len(cells))
	for index, cell := range cells {
		escaped[index] = escapeText(cell)
	}
	fmt.Fprintln(t.writer, strings.Join(escaped, "\t"))
}

// printResult prints result as JSON with --json, and otherwise the rows that addRows adds. addRows may be nil.
func printResult[Result any](app *application, result Result, addRows func(table)) error {
	output := bufio.NewWriter(app.Stdout)
	if app.isJSON {
		return errors.Join(writeJSON(output, "", result, "\n"), output.Flush())
	}
	rows := table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if addRows != nil {
		addRows(rows)
	}
	if err := rows.writer.Flush(); err != nil {
		return err
	}
	return output.Flush()
}

// printMutation finishes a command that has no text result.
func (a *application) printMutation(mutation apitype.Mutation, err error) error {
	if err != nil {
		return err
	}
	return printResult(a, mutation, nil)
}

// printList streams items, one a line, or as {"field": [items]} with --json.
func printList[Item any](a *application, field string, items iter.Seq2[Item, error], formatLine func(Item) string) error {
	output := bufio.NewWriter(a.Stdout)
	separator := ""
	if a.isJSON {
		fmt.Fprintf(output, "{%q:[", field)
	}
	var skipped *client.SkippedProjectsError
	for item, err := range items {
		if errors.As(err, &skipped) {
			a.printNotice("%v", skipped)
			break
		}
		switch {
		case err != nil:
		case a.isJSON:
			err, separator = writeJSON(output, separator, item, ""), ",\n"
		default:
			_, err = fmt.Fprintln(output, escapeText(formatLine(item)))
		}
		if err != nil {
			return err
		}
	}
	if a.isJSON && skipped != nil {
		return errors.Join(writeJSON(output, `],"skipped_projects":`, skipped.Projects, "}\n"), output.Flush())
	}
	if a.isJSON {
		fmt.Fprintln(output, "]}")
	}
	return output.Flush()
}

func writeJSON[Value any](output io.Writer, prefix string, value Value, suffix string) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = io.WriteString(output, prefix+escapeText(string(encoded))+suffix)
	}
	return err
}

func formatSize(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

func formatCount[Count int | int64](count Count) string { return strconv.FormatInt(int64(count), 10) }

func formatTime(value time.Time) string { return units.FormatTime(value.Local()) }
