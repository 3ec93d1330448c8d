// Package errcode classifies errors. The API maps a class to an HTTP status and the CLI to an exit code.
package errcode

import (
	"errors"
	"fmt"
)

// Code is an error class. It is also an error, so errors.Is(err, errcode.NotFound) tests the class.
type Code string

// The error classes. Each value is the "code" field of an API error.
const (
	Invalid         Code = "invalid"
	Unauthorized    Code = "unauthorized"
	Forbidden       Code = "forbidden"
	NotFound        Code = "not_found"
	Conflict        Code = "conflict"
	Locked          Code = "locked"
	NotSubscribed   Code = "not_subscribed"
	TooLarge        Code = "too_large"
	Incomplete      Code = "incomplete"
	CatchingUp      Code = "catching_up"
	UpgradeRequired Code = "upgrade_required"
	DiskFull        Code = "disk_full"
	Internal        Code = "internal"
)

func (c Code) Error() string { return string(c) }

// Errorf formats an error like fmt.Errorf and gives it the class c.
func (c Code) Errorf(format string, arguments ...any) error {
	return &classifiedError{code: c, cause: fmt.Errorf(format, arguments...)}
}

// Classify returns the outermost class of err, or Internal if it has none.
func Classify(err error) Code {
	if code, ok := errors.AsType[Code](err); ok {
		return code
	}
	return Internal
}

type classifiedError struct {
	code  Code
	cause error
}

func (e *classifiedError) Error() string   { return e.cause.Error() }
func (e *classifiedError) Unwrap() []error { return []error{e.code, e.cause} }
