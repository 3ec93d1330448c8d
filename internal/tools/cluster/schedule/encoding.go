package schedule

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

const maxLineSize = 256 << 20

// ScanLines calls visit for each line of input that is not blank, and adds the line number to its error.
func ScanLines(input io.Reader, visit func(line []byte) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 1<<16), maxLineSize)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			if err := visit(line); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
		}
	}
	return scanner.Err()
}

// Parse reads and validates a schedule in JSON Lines format. Steps with equal times keep their order.
func Parse(input io.Reader) (*Schedule, error) {
	var result *Schedule
	var projects map[string]bool
	err := ScanLines(input, func(line []byte) error {
		if result == nil {
			result = &Schedule{}
			if err := json.Unmarshal(line, &result.Header); err != nil {
				return err
			}
			projects = result.indexProjects()
			return result.Normalize()
		}
		// The initial values are invalid, so that validation detects absent fields.
		step := Step{TimeMS: math.NaN(), Peer: -1}
		if err := json.Unmarshal(line, &step); err != nil {
			return err
		}
		if step.Operation.IsNetworkFault() {
			step.Peer = 0
		}
		result.Steps = append(result.Steps, step)
		return cmp.Or(step.Validate(len(result.Peers)), step.validateProjects(projects))
	})
	if err != nil {
		return nil, err
	}
	if result == nil {
		return nil, errors.New("the schedule is empty")
	}
	result.SortSteps()
	return result, result.validateRestores()
}

// SortSteps orders the steps by time. Steps with equal times keep their order.
func (s *Schedule) SortSteps() {
	slices.SortStableFunc(s.Steps, func(a, b Step) int { return cmp.Compare(a.TimeMS, b.TimeMS) })
}

// Encode writes the schedule in JSON Lines format.
func (s *Schedule) Encode(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(s.Header); err != nil {
		return err
	}
	for _, step := range s.Steps {
		if err := encoder.Encode(step); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
