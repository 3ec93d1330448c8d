package textmerge

import (
	"fmt"
	"strings"
)

// mixedEndings is the lineEnding of a document that has several.
const mixedEndings = "mixed"

// lineID is equal for lines that say the same, whatever their line ending or quoting.
type lineID int32

// document is a text split into lines. In a table, a line is a whole record.
type document struct {
	text string
	mark byteOrderMark
	// offsets has the start of each line in text, and then len(text).
	offsets []int32
	ids     []lineID
	// lineEnding is the ending of every terminated line, or mixedEndings. It is empty if no line is terminated.
	lineEnding string
	// dialect is the zero value unless the document is a table.
	dialect dialect
}

// lineTable has the id of each line of the documents that it parsed. Every id is below its length.
type lineTable map[string]lineID

func (t lineTable) getID(record string, syntax dialect) lineID {
	id, exists := t[record]
	if !exists {
		id = lineID(len(t))
		if normalized := syntax.normalizeRecord(record); normalized != record {
			id = t.getID(normalized, dialect{})
		}
		t[record] = id
	}
	return id
}

func (t lineTable) parseDocument(format Format, data []byte, maxLineCount int) (*document, error) {
	text, mark, err := decodeText(data)
	if err != nil {
		return nil, err
	}
	capacity := min(strings.Count(text, "\n"), maxLineCount) + 2
	d := &document{
		text: text, mark: mark, dialect: getDialect(format, text),
		offsets: make([]int32, 1, capacity), ids: make([]lineID, 0, capacity),
	}
	for rest := text; rest != ""; {
		length, fieldCount := d.dialect.measureRecord(rest)
		if len(d.ids) == maxLineCount || fieldCount > maxFieldCount {
			return nil, fmt.Errorf("a version exceeds the limit of %d lines, or of %d fields in a row", maxLineCount, maxFieldCount)
		}
		d.ids = append(d.ids, t.getID(rest[:length], d.dialect))
		ending := rest[length:min(length+1, len(rest))]
		if strings.HasPrefix(rest[length:], "\r\n") {
			ending = "\r\n"
		}
		if d.lineEnding == "" {
			d.lineEnding = ending
		} else if ending != "" && ending != d.lineEnding {
			d.lineEnding = mixedEndings
		}
		rest = rest[length+len(ending):]
		d.offsets = append(d.offsets, int32(len(text)-len(rest)))
	}
	return d, nil
}

// line is a line as it is written. Only the last line of a document can have an empty ending.
type line struct{ text, ending string }

func (d *document) getLine(index int) line {
	whole := d.text[d.offsets[index]:d.offsets[index+1]]
	text := strings.TrimSuffix(strings.TrimSuffix(whole, "\n"), "\r")
	return line{text, whole[len(text):]}
}

func (d *document) isBlank(index int) bool { return strings.TrimSpace(d.getLine(index).text) == "" }

func (d *document) hasLine(index int) bool { return index >= 0 && index < len(d.ids) }

// isSeparator reports whether the line at index is a single blank one. Several in a row may be placeholders.
func (d *document) isSeparator(index int) bool {
	return d.isBlank(index) && (index == 0 || !d.isBlank(index-1)) && (!d.hasLine(index+1) || !d.isBlank(index+1))
}

func (d *document) lacksFinalEnding() bool {
	return len(d.ids) > 0 && d.getLine(len(d.ids)-1).ending == ""
}
