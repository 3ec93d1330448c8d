package textmerge

import (
	"regexp"
	"strings"
)

// dialectSampleLineCount is the number of leading lines that decide a table's delimiter.
const dialectSampleLineCount = 50

// dropFrameTimecode matches a timecode with a semicolon at the start of a text, unless a semicolon also ends it.
var dropFrameTimecode = regexp.MustCompile(`^(\d\d?[:;]\d\d[:;]\d\d;\d\d)(?:[^\d;]|$)`)

// dialect is the syntax of a table. The zero value is that of plain text: one field on each line.
type dialect struct {
	delimiter  byte
	hasQuoting bool
}

// getDialect chooses the delimiter that the most lines have outside quotes and timecodes. A tie goes against the
// comma, which is common inside the fields of other tables.
func getDialect(format Format, text string) dialect {
	switch format {
	case FormatLines:
		return dialect{}
	case FormatALE:
		return dialect{delimiter: '\t'}
	}
	var lineCounts, lastLine [256]int
	isQuoted := false
	for index, lineNumber := 0, 1; index < len(text) && lineNumber <= dialectSampleLineCount; index++ {
		switch character := text[index]; {
		case character == '"':
			// A quote opens a field only at its start, or directly after the quote that it escapes.
			isQuoted = !isQuoted && (index == 0 || strings.IndexByte(",;\t\r\n\"", text[index-1]) >= 0)
		case isQuoted:
		case character == '\n' || character == '\r':
			lineNumber++
		case character >= '0' && character <= '9':
			// Only a timecode beside a comma is skipped, because "10:30:00;25" alone may be two fields.
			if match := dropFrameTimecode.FindStringSubmatch(text[index:min(len(text), index+len("00:00:00;00,"))]); match != nil &&
				(lastLine[','] == lineNumber || strings.HasSuffix(match[0], ",")) {
				index += len(match[1]) - 1
			}
		case lastLine[character] != lineNumber:
			lastLine[character] = lineNumber
			lineCounts[character]++
		}
	}
	delimiter := byte(',')
	for _, candidate := range []byte(";\t") {
		if lineCounts[candidate] >= max(1, lineCounts[delimiter]) {
			delimiter = candidate
		}
	}
	return dialect{delimiter: delimiter, hasQuoting: true}
}

// measureQuoted returns the length of the quoted string at the start of text, or 0 if none is there. A quote that is
// never closed is an ordinary character.
func (d dialect) measureQuoted(text string) int {
	if !d.hasQuoting || !strings.HasPrefix(text, `"`) {
		return 0
	}
	for length := 1; ; length++ {
		distance := strings.IndexByte(text[length:], '"')
		if distance < 0 {
			return 0
		}
		length += distance + 1
		if !strings.HasPrefix(text[length:], `"`) {
			return length
		}
	}
}

// measureField returns the length of the field at the start of text.
func (d dialect) measureField(text string) int {
	length := d.measureQuoted(text)
	for length < len(text) && text[length] != d.delimiter && text[length] != '\n' && text[length] != '\r' {
		length++
	}
	return length
}

// measureRecord returns the length of the record at the start of text, without its line ending, and its number of fields.
func (d dialect) measureRecord(text string) (length, fieldCount int) {
	for length, fieldCount = d.measureField(text), 1; length < len(text) && text[length] == d.delimiter; fieldCount++ {
		length += 1 + d.measureField(text[length+1:])
	}
	return length, fieldCount
}

// appendFields appends the values of the fields of record.
func (d dialect) appendFields(fields []string, record string) []string {
	for {
		length := d.measureField(record)
		field := record[:length]
		if length > 0 && d.measureQuoted(field) == length {
			field = strings.ReplaceAll(field[1:length-1], `""`, `"`)
		}
		fields = append(fields, field)
		if length == len(record) {
			return fields
		}
		record = record[length+1:]
	}
}

// normalizeRecord returns record with quotes around exactly the fields that need them. Spreadsheet programs rewrite
// the quoting of every record when they save, and that is no change. Between tabs, quotes may be part of the value.
func (d dialect) normalizeRecord(record string) string {
	if !d.hasQuoting || d.delimiter == '\t' || !strings.Contains(record, `"`) {
		return record
	}
	fields := d.appendFields(make([]string, 0, 32), record)
	special := "\"\r\n" + string(d.delimiter)
	for index, field := range fields {
		if strings.ContainsAny(field, special) {
			fields[index] = `"` + strings.ReplaceAll(field, `"`, `""`) + `"`
		}
	}
	return strings.Join(fields, string(d.delimiter))
}
