package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const binaryContentType = "application/octet-stream"

func (s *Server) putFile(call *call) (apitype.Entry, error) {
	query := call.parseQuery()
	options := namespace.PutOptions{
		Base:         namespace.Base{Claim: parseOption(query, "base", parseID)},
		ModTime:      parseOption(query, "mtime", s.parseTime),
		IsExecutable: parseOption(query, "executable", units.ParseBool),
		IsSymlink:    parseOption(query, "symlink", units.ParseBool),
		Condition:    call.buildCondition(false),
	}
	if strings.HasSuffix(call.operand, "/") {
		return apitype.Entry{}, errcode.Invalid.Errorf("remote path %.200q ends with a slash, so it has no file name", call.operand)
	}
	if err := checkFileSize(call.operand, call.request.ContentLength); err != nil {
		return apitype.Entry{}, err
	}
	target, err := s.resolveOperand(call, query)
	if err != nil {
		return apitype.Entry{}, err
	}
	s.peer.Retention().MakeRoom(call.ctx, call.request.ContentLength)
	content, err := prepareUpload(call.operand, call.request.Body, options.IsSymlink)
	if err != nil {
		return apitype.Entry{}, err
	}
	entry, err := s.bundles.PutFile(call.ctx, target.project.ID, target.path, content, options)
	call.writer.Header().Set("ETag", formatEntityTag(entry.Content.Root.Ref))
	return s.describeEntry(entry), err
}

func checkFileSize(path string, size int64) error {
	if size > tree.MaxFileSize {
		return errcode.TooLarge.Errorf("file %.200q has %d bytes; the limit is %d (16 TiB)", path, size, tree.MaxFileSize)
	}
	return nil
}

// prepareUpload returns the bytes to save for a file or a symlink.
func prepareUpload(path string, body io.Reader, isSymlink bool) (io.Reader, error) {
	if !isSymlink {
		return uploadReader{body}, nil
	}
	target, err := tarstream.ReadSymlinkTarget(path, uploadReader{body})
	return strings.NewReader(target), err
}

// readOptions are the query parameters of a read of content.
type readOptions struct {
	// deadline is zero without the parameter wait.
	deadline      time.Time
	allowPrevious bool
	version       blob.Ref
	mediaType     string
	sidecars      apitype.SidecarMode
}

func parseReadOptions(call *call) (readOptions, error) {
	query := call.parseQuery()
	options := readOptions{
		deadline:      parseOption(query, "wait", parseDeadline),
		allowPrevious: parseOption(query, "previous", units.ParseBool),
		version:       parseOption(query, "version", parseID),
		mediaType:     parseOption(query, "media_type", parseMediaType),
		sidecars:      parseOption(query, "sidecars", parseSidecarMode),
	}
	return options, query.err
}

func (o readOptions) buildOpenOptions(waiter *contentWaiter) namespace.OpenOptions {
	options := namespace.OpenOptions{AllowPrevious: o.allowPrevious, Version: o.version}
	if !o.deadline.IsZero() {
		options.Wait = max(time.Nanosecond, time.Until(o.deadline)) // Zero would select a follower's default.
	} else {
		options.WaitOnDemand = waiter.waitForEntry
	}
	return options
}

func (s *Server) getFile(call *call) error {
	options, err := parseReadOptions(call)
	if err != nil {
		return err
	}
	var project claim.ProjectID
	var openOptions namespace.OpenOptions
	file, _, err := readWithForwarding(s, call, options.deadline, func(ctx context.Context, target location) (*namespace.File, error) {
		project, openOptions = target.project.ID, options.buildOpenOptions(s.newContentWaiter(target.project.ID))
		// Only a fetch of the whole file can tell whether previous=true must fall back.
		openOptions.AllowPartial = call.request.Method == http.MethodHead || (getSingleRange(call.request) != "" && !options.allowPrevious)
		return s.bundles.OpenFile(ctx, project, target.path, openOptions)
	})
	if err != nil {
		return err
	}
	defer file.Close()
	if options.sidecars != apitype.SidecarsIgnore {
		image, err := s.bundles.OpenImage(call.ctx, project, file.Entry, options.buildOpenOptions(s.newContentWaiter(project)))
		if err != nil {
			return err
		}
		if image != nil {
			defer image.Close()
			return s.sendImage(call, project, file, image, options)
		}
	}
	setFileHeaders(call.writer.Header(), file, options.mediaType)
	offset, length, err := prepareContentResponse(call, file)
	switch {
	case err != nil:
	case call.request.Method == http.MethodHead:
		call.writer.WriteHeader(call.status)
	case !file.Entry.IsComplete:
		err = s.streamFileRange(call, project, file, offset, length, cmp.Or(openOptions.Wait, namespace.OnDemandTimeout))
	case offset+length == file.Size():
		_, err = file.WriteTo(call)
	default:
		_, err = io.CopyN(call, file, length)
	}
	return err
}

// getSingleRange returns the Range header if it applies, or "". RFC 9110 allows the whole file as the answer to
// several ranges, and requires it for another method or unit.
func getSingleRange(request *http.Request) string {
	ranges := strings.ToLower(strings.Join(request.Header["Range"], ","))
	if request.Method != http.MethodGet || !strings.HasPrefix(ranges, "bytes=") || strings.Contains(ranges, ",") {
		return ""
	}
	return ranges
}

// setFileHeaders makes every file an attachment. Media elements ignore that, and a navigation cannot render the file.
func setFileHeaders(header http.Header, file *namespace.File, mediaType string) {
	content := file.Entry.Content
	header.Set("Content-Type", cmp.Or(mediaType, binaryContentType))
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": file.Entry.Name}))
	header.Set("ETag", formatEntityTag(content.Root.Ref))
	header.Set(apitype.HeaderClaim, file.Entry.Claim.String())
	header.Set(apitype.HeaderModTime, convertTime(content.ModTime).Format(time.RFC3339Nano))
	for name, isSet := range map[string]bool{
		apitype.HeaderPrevious: file.IsPrevious, apitype.HeaderExecutable: content.IsExecutable, apitype.HeaderSymlink: content.IsSymlink,
	} {
		if isSet {
			header.Set(name, "true")
		}
	}
}

// prepareContentResponse evaluates the preconditions and the Range of a request for file, sets the status and the
// headers, and leaves file at the start of the range. http.ServeContent gets a HEAD request, because it would
// hide a read error and would not use the file's parallel read-ahead.
func prepareContentResponse(call *call, file *namespace.File) (offset, length int64, err error) {
	if err := call.checkRead(getValidators(&file.Entry)); err != nil {
		return 0, 0, err
	}
	probe := &http.Request{Method: http.MethodHead, Header: http.Header{"If-Range": call.request.Header["If-Range"]}}
	if ranges := getSingleRange(call.request); ranges != "" {
		probe.Header.Set("Range", ranges)
	}
	result := &headerRecorder{header: call.writer.Header()}
	http.ServeContent(result, probe, "", time.Time{}, file)
	if result.status == http.StatusPartialContent && result.header.Get("Content-Length") == "0" {
		// ServeContent accepts a suffix range of length zero, which RFC 9110 defines as unsatisfiable.
		result.status = http.StatusRequestedRangeNotSatisfiable
		result.header.Set("Content-Range", "bytes */"+strconv.FormatInt(file.Size(), 10))
	}
	if result.status >= http.StatusBadRequest {
		return 0, 0, statusError{status: result.status, header: http.Header{"Content-Range": result.header["Content-Range"]}, error: errcode.Invalid.Errorf(
			"%s: the file has %d bytes and the ref %s", http.StatusText(result.status), file.Size(), file.Entry.Content.Root.Ref)}
	}
	call.status = result.status
	length, lengthErr := strconv.ParseInt(result.header.Get("Content-Length"), 10, 64)
	offset, err = file.Seek(0, io.SeekCurrent)
	return offset, length, errors.Join(lengthErr, err)
}

// headerRecorder is an http.ResponseWriter that sends nothing.
type headerRecorder struct {
	header http.Header
	status int
}

func (r *headerRecorder) Header() http.Header            { return r.header }
func (r *headerRecorder) WriteHeader(status int)         { r.status = status }
func (r *headerRecorder) Write(data []byte) (int, error) { return len(data), nil }
