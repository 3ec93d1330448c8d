package api

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const anyEntityTag = "*"

var (
	entityTagPattern     = regexp.MustCompile(`(?:W/)?"[^"\s]*"|\*`)
	entityTagListPattern = regexp.MustCompile(`^(?:\*|[ \t,]*(?:(?:W/)?"[^"\s]*"[ \t]*(?:,[ \t,]*|$))+)$`)
)

// preconditions are the conditional headers of RFC 9110, section 13. An absent header gives the zero value.
type preconditions struct {
	ifMatch, ifNoneMatch []string
	ifUnmodifiedSince    *time.Time
	isRead               bool
}

// validators describe the current state of a request's target. A target may lack entityTag and saveTime.
type validators struct {
	exists    bool
	entityTag string
	saveTime  time.Time
}

func formatEntityTag(ref blob.Ref) string { return `"` + ref.String() + `"` }

// getValidators describes an entry, which is nil for an absent one.
func getValidators(entry *namespace.Entry) validators {
	if entry == nil || bundleview.IsDirectory(*entry) {
		return validators{exists: entry != nil}
	}
	return validators{exists: true, entityTag: formatEntityTag(entry.Content.Root.Ref), saveTime: convertTime(entry.Timestamp)}
}

// parsePreconditions returns nil for an unconditional request.
func parsePreconditions(header http.Header, isRead bool) (_ *preconditions, err error) {
	parsed := preconditions{isRead: isRead}
	if parsed.ifMatch, err = parseEntityTags(header, "If-Match"); err != nil {
		return nil, err
	}
	if parsed.ifNoneMatch, err = parseEntityTags(header, "If-None-Match"); err != nil {
		return nil, err
	}
	if values := header.Values("If-Unmodified-Since"); values != nil {
		if date, err := http.ParseTime(strings.Join(values, ",")); err == nil {
			parsed.ifUnmodifiedSince = &date
		} else if !isRead {
			return nil, errcode.Invalid.Errorf("header If-Unmodified-Since is %.80q, not one date such as %q", values, http.TimeFormat)
		}
	}
	if parsed.ifMatch == nil && parsed.ifNoneMatch == nil && parsed.ifUnmodifiedSince == nil {
		return nil, nil
	}
	return &parsed, nil
}

func parseEntityTags(header http.Header, name string) ([]string, error) {
	if header[name] == nil {
		return nil, nil
	}
	list := strings.Join(header[name], ",")
	if !entityTagListPattern.MatchString(list) {
		return nil, errcode.Invalid.Errorf("header %s is %.200q, not * or a list of entity tags in double quotes", name, list)
	}
	return entityTagPattern.FindAllString(list, -1), nil
}

func (v validators) matchesAny(tags []string, acceptsWeak bool) bool {
	return v.exists && slices.ContainsFunc(tags, func(tag string) bool {
		return tag == anyEntityTag || tag == v.entityTag || (acceptsWeak && tag == "W/"+v.entityTag)
	})
}

func (v validators) describeState() string {
	switch {
	case !v.exists:
		return "does not exist"
	case v.entityTag == "":
		return "exists and has no ETag or modification date"
	}
	return "has the ETag " + v.entityTag
}

// checkTarget evaluates the headers in the order of RFC 9110, section 13.2.2. p may be nil.
// A mutation fails If-Unmodified-Since if its target has no date, because the header would protect nothing.
func (p *preconditions) checkTarget(current validators) error {
	var name string
	status := http.StatusPreconditionFailed
	switch {
	case p == nil:
		return nil
	case p.ifMatch != nil && !current.matchesAny(p.ifMatch, false):
		name = "If-Match"
	case p.ifMatch == nil && p.ifUnmodifiedSince != nil &&
		((current.saveTime.IsZero() && !p.isRead) || current.saveTime.Unix() > p.ifUnmodifiedSince.Unix()):
		name = "If-Unmodified-Since"
	case current.matchesAny(p.ifNoneMatch, true):
		if name = "If-None-Match"; p.isRead {
			status = http.StatusNotModified
		}
	default:
		return nil
	}
	failure := statusError{status: status, error: errcode.Invalid.Errorf("precondition %s failed: the target %s", name, current.describeState())}
	if current.entityTag != "" {
		failure.header = http.Header{"Etag": {current.entityTag}}
	}
	return failure
}

// refuseMutation returns the error of a mutation whose target has no validators.
func (p *preconditions) refuseMutation() error {
	if err := (&preconditions{ifMatch: p.ifMatch}).checkTarget(validators{exists: true}); err != nil {
		return err
	}
	return errcode.Invalid.Errorf("this route does not support the headers If-Match, If-None-Match and If-Unmodified-Since")
}

// entryCondition implements namespace.Condition.
type entryCondition struct {
	call *call
	// needsEntry is set if the request fails on an absent entry, which takes precedence over its preconditions.
	needsEntry bool
}

// buildCondition returns nil for an unconditional request.
func (c *call) buildCondition(needsEntry bool) namespace.Condition {
	if c.preconditions == nil {
		return nil
	}
	return entryCondition{call: c, needsEntry: needsEntry}
}

// CheckCurrent implements namespace.Condition.
func (c entryCondition) CheckCurrent(current *namespace.Entry) error {
	if current == nil && c.needsEntry {
		return errcode.NotFound.Errorf("path %.200q does not exist", c.call.operand)
	}
	return c.call.preconditions.checkTarget(getValidators(current))
}
