package cli

import (
	"context"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// parsedFlag is a pflag.Value that stores the result of parse in target.
type parsedFlag[Value any] struct {
	typeName string
	text     string
	target   *Value
	parse    func(string) (Value, error)
}

func (f *parsedFlag[Value]) String() string { return f.text }

func (f *parsedFlag[Value]) Type() string { return f.typeName }

func (f *parsedFlag[Value]) Set(text string) (err error) {
	f.text = text
	*f.target, err = f.parse(text)
	return err
}

func addDurationFlag(command *cobra.Command, target *time.Duration, name, usage string) {
	command.Flags().Var(&parsedFlag[time.Duration]{typeName: "duration", target: target, parse: units.ParseDuration}, name, usage)
}

func addSizeFlag(command *cobra.Command, target *int64, name, usage string) {
	command.Flags().Var(&parsedFlag[int64]{typeName: "size", target: target, parse: units.ParseSize}, name, usage)
}

func addTimeFlag(command *cobra.Command, target *time.Time, name, usage string) {
	command.Flags().Var(&parsedFlag[time.Time]{typeName: "time", target: target, parse: func(text string) (time.Time, error) {
		return units.ParseTime(text, time.Now())
	}}, name, usage)
}

// encodeTime formats the value of a time flag for a JSON request. An unset flag gives "".
func encodeTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.UTC().Format(time.RFC3339Nano)
}

func addClaimFlag(command *cobra.Command, target *string, name, usage string) {
	command.Flags().Var(&parsedFlag[string]{typeName: "claim", target: target, parse: func(text string) (string, error) {
		ref, err := blob.ParseRef(text)
		return ref.String(), err
	}}, name, usage)
}

// requireNoArguments replaces cobra.NoArgs, which calls an argument an unknown command.
func requireNoArguments(_ *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return newUsageError("unexpected argument %.80q", arguments[0])
	}
	return nil
}

// requireUTF8 refuses arguments that JSON encoding would silently change.
func requireUTF8(_ *cobra.Command, arguments []string) error {
	for _, argument := range arguments {
		if !utf8.ValidString(argument) {
			return newUsageError("argument %.80q is not valid UTF-8", argument)
		}
	}
	return nil
}

// limitDuration is context.WithTimeout, except that a zero timeout means no limit.
func limitDuration(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, timeout, errcode.Incomplete.Errorf("--timeout of %s expired", timeout))
}

func getOptionalArgument(arguments []string) string {
	if len(arguments) == 0 {
		return ""
	}
	return arguments[0]
}
