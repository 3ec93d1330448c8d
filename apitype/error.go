// Package apitype defines the JSON requests and responses of a peer's HTTP API.
//
// Refs, claims, permanodes and device ids are 64 hexadecimal digits. A remote path is PROJECT/PATH.
package apitype

import "github.com/permanode-mesh/pmesh/internal/base/errcode"

// ErrorCode is the class of an API error. errors.Is(err, apitype.CodeNotFound) tests for one.
type ErrorCode = errcode.Code

// The error classes.
const (
	CodeInvalid         = errcode.Invalid
	CodeUnauthorized    = errcode.Unauthorized
	CodeForbidden       = errcode.Forbidden
	CodeNotFound        = errcode.NotFound
	CodeConflict        = errcode.Conflict
	CodeLocked          = errcode.Locked
	CodeNotSubscribed   = errcode.NotSubscribed
	CodeTooLarge        = errcode.TooLarge
	CodeIncomplete      = errcode.Incomplete
	CodeCatchingUp      = errcode.CatchingUp
	CodeUpgradeRequired = errcode.UpgradeRequired
	CodeDiskFull        = errcode.DiskFull
	CodeInternal        = errcode.Internal
)

// Error is the body of every failed request.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// Availability is set if a read failed because the file's content is not complete on this peer.
	Availability Availability `json:"availability,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the error's class.
func (e *Error) Unwrap() error { return e.Code }
