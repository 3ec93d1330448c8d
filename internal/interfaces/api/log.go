package api

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	defaultLogPageSize = 100
	maxLogPageSize     = 10_000
)

type positionedChange struct {
	position namespace.LogPosition
	change   apitype.Change
}

// logPage collects the first changes of several logs. One change beyond limit gives the next cursor.
type logPage struct {
	limit   int
	changes []*positionedChange
}

// addChange reports whether the change is among the first so far.
func (p *logPage) addChange(position namespace.LogPosition, change apitype.Change) bool {
	index, _ := slices.BinarySearchFunc(p.changes, position, func(other *positionedChange, position namespace.LogPosition) int {
		return other.position.Compare(position)
	})
	p.changes = slices.Insert(p.changes, index, &positionedChange{position, change})
	p.changes = p.changes[:min(len(p.changes), p.limit+1)]
	return index <= p.limit
}

func (s *Server) getLog(call *call) (apitype.LogPage, error) {
	options := call.parseQuery()
	page := logPage{limit: min(cmp.Or(parseOption(options, "limit", parseLimit), defaultLogPageSize), maxLogPageSize)}
	query := namespace.LogQuery{
		Start: parseOption(options, "cursor", parseLogCursor), Since: parseOption(options, "since", s.parseTime), Until: parseOption(options, "until", s.parseTime),
	}
	err := options.err
	if err == nil && options.values.Has("member") {
		query.Authors, err = s.listMemberDevices(options.values.Get("member"))
	}
	if err != nil {
		return apitype.LogPage{}, err
	}
	err = s.visitScope(call, func(scope location) error {
		query.Path = scope.path
		s.addPurges(&page, scope, query)
		err := s.peer.Namespace().ReadLog(call.ctx, scope.project.ID, query, func(record namespace.LogRecord) error {
			if page.addChange(record.Position, s.describeChange(scope.project, record)) {
				return nil
			}
			// The remaining projects need not read a claim that is older than a full page.
			query.Since = time.Unix(0, page.changes[page.limit].position.Written.Timestamp)
			return fs.SkipAll
		})
		return s.bundles.ExplainRefusal(call.ctx, scope.project.ID, scope.path, err)
	})
	response := apitype.LogPage{Changes: []apitype.Change{}, SkippedProjects: call.skippedProjects}
	for index, next := range page.changes {
		if index == page.limit {
			response.NextCursor = formatLogCursor(next.position)
		} else {
			response.Changes = append(response.Changes, next.change)
		}
	}
	return response, err
}

// addPurges adds the purges that overlap scope. An unfinished one comes first, so that a false date cannot hide it.
func (s *Server) addPurges(page *logPage, scope location, query namespace.LogQuery) {
	path, _ := namespace.NormalizePath(scope.path) // ReadLog reports an invalid path.
	remotePath := formatRemotePath(scope.project, path)
	for _, purge := range s.peer.Purges().ListPurges(scope.project.ID) {
		var author claim.DeviceID
		id, err := blob.ParseRef(purge.ID)
		position := namespace.LogPosition{Written: claim.Rank{Timestamp: purge.Time.UnixNano(), Ref: id}}
		if purge.State.IsUnfinished() {
			position.Written.Timestamp = math.MaxInt64
		}
		overlaps := path == "" || slashpath.Contains(remotePath, purge.Path) || slashpath.Contains(purge.Path, remotePath)
		if cmp.Or(err, author.UnmarshalText([]byte(purge.DeviceID))) == nil && overlaps && query.Selects(position, author) {
			page.addChange(position, apitype.Change{
				Kind: apitype.ChangeKind(purge.Kind), Path: purge.Path, Claim: purge.ID, Timestamp: purge.Time, Authorship: s.describeAuthor(author), Purge: &purge,
			})
		}
	}
}

// listMemberDevices returns the devices of a member, revoked ones included. Letter case matters only if it tells members apart.
func (s *Server) listMemberDevices(name string) ([]claim.DeviceID, error) {
	name = norm.NFC.String(strings.TrimSpace(name))
	devicesByMember, match := map[string][]claim.DeviceID{}, name
	for _, device := range s.peer.Catalog().ListDevices() {
		if strings.EqualFold(device.MemberName, name) {
			match = device.MemberName
			devicesByMember[match] = append(devicesByMember[match], device.ID)
		}
	}
	switch {
	case devicesByMember[name] != nil:
		return devicesByMember[name], nil
	case len(devicesByMember) == 1:
		return devicesByMember[match], nil
	case len(devicesByMember) == 0:
		return nil, errcode.Invalid.Errorf(`no member is called %.80q; see "pmesh device list"`, name)
	}
	return nil, errcode.Invalid.Errorf("the names of %d members differ from %.80q only in letter case", len(devicesByMember), name)
}

func formatLogCursor(position namespace.LogPosition) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(claim.AppendRank(nil, position.Written), uint32(position.OperationIndex)))
}

func parseLogCursor(text string) (*namespace.LogPosition, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) != claim.RankSize+4 {
		return nil, fmt.Errorf("%.80q is not the next_cursor of a page of the log", text)
	}
	return &namespace.LogPosition{Written: claim.DecodeRank([claim.RankSize]byte(data)), OperationIndex: int(binary.BigEndian.Uint32(data[claim.RankSize:]))}, nil
}

func (s *Server) describeAuthor(id claim.DeviceID) apitype.Authorship {
	device, _ := s.peer.Catalog().GetDevice(id)
	return apitype.Authorship{Author: id.String(), AuthorName: cmp.Or(device.Name, id.String()), Member: device.MemberName}
}

func (s *Server) describeChange(project catalog.Project, record namespace.LogRecord) apitype.Change {
	written := record.Position.Written
	change := apitype.Change{
		Kind: record.Kind, Path: formatRemotePath(project, record.Path), Claim: written.Ref.String(), Timestamp: convertTime(written.Timestamp),
		Authorship: s.describeAuthor(record.Author), Directory: record.IsDirectory, Tag: record.Tag, Attribute: record.Attribute, Value: record.Value,
	}
	if record.OtherDevice != (claim.DeviceID{}) {
		change.Device = s.getDeviceName(record.OtherDevice)
	}
	switch {
	case record.Content != nil:
		change.Size, change.Directory = new(record.Content.GetSize()), record.Content.IsBundle()
		if record.StaleSave != nil {
			change.StaleSave = new(s.describeStaleSave(change.Path, *record.StaleSave, change.Timestamp))
		}
	case record.ToPath != "":
		if change.To = formatRemotePath(project, record.ToPath); record.FromPath != "" {
			change.From = formatRemotePath(project, record.FromPath)
		}
	case record.Kind == apitype.ChangeMove:
		destination, _ := s.peer.Catalog().GetProject(record.ToProject)
		change.From, change.To = change.Path, destination.Name
	}
	return change
}
