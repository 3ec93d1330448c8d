package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
)

// Query selects the entries that satisfy every field that is not zero.
type Query struct {
	// Name is a substring of the name or, if it has one of *?[, a pattern. Letter case and accents are ignored.
	Name string
	// Text is words, each of which is a part of the path, or of a tag or attribute value of the entry or a directory above it.
	Text string
	Tags []string
	// Attributes are of the form KEY or KEY=VALUE.
	Attributes []string
	Type       apitype.EntryType
	// MinSize and MaxSize are inclusive.
	MinSize int64
	MaxSize *int64
	// After is inclusive and Before exclusive. Both apply to the mtime.
	After, Before time.Time
	// Author is a device's name or id.
	Author string
	// Limit is the maximum number of results. It keeps the first in the order of Sort, or else the most relevant to Name and Text.
	Limit int
	// Sort orders the results, which otherwise have no order. Descending needs another field than relevance.
	Sort       apitype.SortField
	Descending bool
}

// FindEntries iterates over the matches below the remote path scope, or in all subscribed
// projects if scope is empty. An error is the last element.
func (c *Client) FindEntries(ctx context.Context, scope string, query Query) iter.Seq2[apitype.Entry, error] {
	values := url.Values{"tag": query.Tags, "attribute": query.Attributes}
	setOption(values, "name", query.Name)
	setOption(values, "text", query.Text)
	setOption(values, "type", query.Type)
	setOption(values, "min_size", query.MinSize)
	if query.MaxSize != nil {
		values.Set("max_size", fmt.Sprint(*query.MaxSize))
	}
	setTimeOption(values, "after", query.After)
	setTimeOption(values, "before", query.Before)
	setOption(values, "author", query.Author)
	setOption(values, "limit", query.Limit)
	setOption(values, "sort", query.Sort)
	setOption(values, "descending", query.Descending)
	return streamList[apitype.Entry](ctx, c, "/v1/find/"+scope, values)
}

// SkippedProjectsError ends an iteration over all projects that has yielded every item of the other projects.
type SkippedProjectsError struct{ Projects []apitype.SkippedProject }

func (e *SkippedProjectsError) Error() string {
	reasons := make([]string, len(e.Projects))
	for index, project := range e.Projects {
		reasons[index] = fmt.Sprintf("skipped project %q: %s", project.Name, project.Reason)
	}
	return strings.Join(reasons, "; ")
}

// streamList iterates over the items of a response of the form {"field": [items]} while it arrives.
func streamList[Item any](ctx context.Context, c *Client, route string, query url.Values) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		var zero Item
		body, err := c.openStream(ctx, http.MethodGet, route, query, nil)
		if err != nil {
			yield(zero, err)
			return
		}
		defer body.Close()
		var skipped SkippedProjectsError
		if err := decodeList(json.NewDecoder(body), yield, &skipped.Projects); err != nil {
			yield(zero, fmt.Errorf("read the peer's response: %w", err))
		} else if len(skipped.Projects) > 0 {
			yield(zero, &skipped)
		}
	}
}

func decodeList[Item any](decoder *json.Decoder, yield func(Item, error) bool, skipped *[]apitype.SkippedProject) error {
	const prefixTokenCount = 3 // The brace, the field name and the bracket.
	for range prefixTokenCount {
		if _, err := decoder.Token(); err != nil {
			return err
		}
	}
	for decoder.More() {
		var item Item
		if err := decoder.Decode(&item); err != nil || !yield(item, nil) {
			return err
		}
	}
	// More also returns false if the response was aborted.
	if _, err := decoder.Token(); err != nil || !decoder.More() {
		return err
	}
	if field, err := decoder.Token(); err != nil || field != "skipped_projects" {
		return err
	}
	return decoder.Decode(skipped)
}
