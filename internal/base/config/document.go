package config

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// document is a parsed configuration file. It is built from the TOML syntax tree, because the
// library's decoder reports no position for a value that is well typed but out of range.
type document struct {
	data   []byte
	config Config
	// assignments are in file order.
	assignments []assignment
}

type assignment struct {
	settingIndex int
	value        unstable.Range
}

func parseDocument(data []byte) (*document, error) {
	if bytes.IndexByte(data, 0) >= 0 {
		return nil, errors.New("the file has NUL bytes, as one in UTF-16 does; save it as UTF-8")
	}
	parsed := &document{data: bytes.TrimPrefix(data, []byte("\ufeff")), config: NewDefault()}
	var parser unstable.Parser
	parser.Reset(parsed.data)
	for parser.NextExpression() {
		key, keyRange := readKey(parser.Expression())
		if err := parsed.addAssignment(key, parser.Expression()); err != nil {
			return nil, fmt.Errorf("line %d: %w", parser.Shape(keyRange).Start.Line, err)
		}
	}
	if syntaxError, ok := errors.AsType[*unstable.ParserError](parser.Error()); ok {
		lineNumber := parser.Shape(parser.Range(syntaxError.Highlight)).Start.Line
		line := bytes.SplitN(parsed.data, []byte("\n"), lineNumber+1)[lineNumber-1]
		return nil, fmt.Errorf("line %d: %.80q is not valid TOML (sizes, rates and addresses need quotes): %w",
			lineNumber, bytes.TrimSpace(line), syntaxError)
	}
	return parsed, parser.Error()
}

func readKey(expression *unstable.Node) (key string, keyRange unstable.Range) {
	var parts []string
	for iterator := expression.Key(); iterator.Next(); {
		parts, keyRange = append(parts, string(iterator.Node().Data)), iterator.Node().Raw
	}
	return strings.Join(parts, "."), keyRange
}

func (d *document) addAssignment(key string, expression *unstable.Node) error {
	if expression.Kind != unstable.KeyValue {
		return fmt.Errorf("unknown table %.80q: all keys are at the top level", key)
	}
	settings := d.config.listSettings()
	keys := make([]string, len(settings))
	for index, setting := range settings {
		keys[index] = setting.key
	}
	index := slices.Index(keys, key)
	if index < 0 {
		return fmt.Errorf("unknown key %.80q: the keys are %s", key, strings.Join(keys, ", "))
	}
	if d.isAssigned(index) {
		return fmt.Errorf("key %q is set twice", key)
	}
	value := expression.Value()
	text := string(value.Data)
	switch value.Kind {
	case unstable.Array, unstable.InlineTable:
		return fmt.Errorf("%s: expected a single value, not an array or a table", key)
	case unstable.Integer:
		text = strings.ReplaceAll(text, "_", "")
	}
	if err := settings[index].parse(text); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	d.assignments = append(d.assignments, assignment{settingIndex: index, value: value.Raw})
	return nil
}

func (d *document) isAssigned(settingIndex int) bool {
	return slices.ContainsFunc(d.assignments, func(a assignment) bool { return a.settingIndex == settingIndex })
}

// replaceValues returns the file's text with the values of modified.
func (d *document) replaceValues(modified Config) []byte {
	data := slices.Clone(d.data)
	oldSettings, newSettings := d.config.listSettings(), modified.listSettings()
	for _, assigned := range slices.Backward(d.assignments) {
		if setting := newSettings[assigned.settingIndex]; setting.text != oldSettings[assigned.settingIndex].text {
			start := int(assigned.value.Offset)
			data = slices.Replace(data, start, start+int(assigned.value.Length), []byte(setting.formatLiteral())...)
		}
	}
	for index, setting := range newSettings {
		if !d.isAssigned(index) && setting.text != oldSettings[index].text {
			data = setting.appendAssignment(data)
		}
	}
	return data
}
