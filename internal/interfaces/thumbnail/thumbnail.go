// Package thumbnail makes small pictures of clips and images with ffmpeg. A device that lacks a file, or ffmpeg, asks
// another. Results are cached in memory only, and are returned only for a version that is listed, so a purge leaves none.
package thumbnail

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/recent"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// serviceName ends in the version of the messages. A request has the project, the ref of the content and the path,
	// and the answer is an apitype.Thumbnail in JSON.
	serviceName = "thumbnail/1"
	// The cache holds one or two generations of cacheGenerationSize results, of about 8 kB each.
	cacheGenerationSize = 1000
	maxRunningCount     = 2
	// maxAskedCount covers the hosts of a group, of which few have any one file, and some keepers.
	maxAskedCount = 24
	// A device gets connectTimeout to be reached, and the whole search searchTimeout.
	connectTimeout = 2 * time.Second
	searchTimeout  = 2*programTimeout + 10*time.Second
	maxAnswerSize  = 64 << 10
)

type cacheKey struct {
	project claim.ProjectID
	content blob.Ref
}

// Service answers this device's requests and those of others. It is safe for concurrent use.
type Service struct {
	peer    *peer.Peer
	running *semaphore.Weighted

	mutex sync.Mutex
	cache recent.Map[cacheKey, apitype.Thumbnail]
}

// New returns the service of a peer.
func New(node *peer.Peer) *Service {
	s := &Service{peer: node, running: semaphore.NewWeighted(maxRunningCount)}
	node.Transport().HandleCalls(serviceName, s.handleCall)
	return s
}

// GetThumbnail describes the current version of a file. It fetches no content.
func (s *Service) GetThumbnail(ctx context.Context, project claim.ProjectID, path string) (apitype.Thumbnail, error) {
	entry, err := s.peer.Namespace().GetEntry(ctx, project, path)
	if err != nil {
		return apitype.Thumbnail{}, err
	}
	result, err := s.describeLocally(ctx, project, entry)
	if !errors.Is(err, errcode.Incomplete) {
		return result, err
	}
	if result, isAnswered := s.askOthers(ctx, project, entry); isAnswered {
		s.addToCache(cacheKey{project, entry.Content.Root.Ref}, result)
		return result, nil
	}
	return apitype.Thumbnail{}, errcode.Incomplete.Errorf("no device in reach has both %.200q and ffmpeg (here: %v)", path, err)
}

func (s *Service) describeLocally(ctx context.Context, project claim.ProjectID, entry namespace.Entry) (apitype.Thumbnail, error) {
	if entry.Type != apitype.TypeFile {
		return apitype.Thumbnail{}, errcode.Invalid.Errorf("%.200q is not a file", entry.Path)
	}
	key := cacheKey{project, entry.Content.Root.Ref}
	if cached, isCached := s.findInCache(key); isCached {
		return cached, nil
	}
	if !entry.IsComplete {
		return apitype.Thumbnail{}, errcode.Incomplete.Errorf("the file is on other devices")
	}
	if err := s.running.Acquire(ctx, 1); err != nil {
		return apitype.Thumbnail{}, err
	}
	defer s.running.Release(1)
	if cached, isCached := s.findInCache(key); isCached {
		return cached, nil
	}
	reader, err := s.peer.Content().OpenTree(project, entry.Content.Root)
	if err != nil {
		return apitype.Thumbnail{}, err
	}
	defer reader.Close()
	file := &checkedFile{reader: reader}
	result, err := renderThumbnail(ctx, file, entry.Content.Root.Size)
	if err = cmp.Or(file.err, err); err == nil {
		s.addToCache(key, result)
	}
	return result, err
}

// checkedFile remembers a failed read, as after an eviction, which ffmpeg would report as a damaged file.
type checkedFile struct {
	reader *content.Reader
	err    error
}

func (f *checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.reader.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		f.err = errcode.Incomplete.Errorf("read the file: %w", err)
	}
	return count, err
}

func (s *Service) findInCache(key cacheKey) (apitype.Thumbnail, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cache.Get(key)
}

func (s *Service) addToCache(key cacheKey, result apitype.Thumbnail) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.Put(key, result, cacheGenerationSize)
}

func (s *Service) handleCall(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	project, contentRef, path := claim.ProjectID(decoder.ReadRef()), decoder.ReadRef(), string(decoder.ReadBytes())
	if err := decoder.Finish(); err != nil {
		return nil, errcode.Invalid.Errorf("thumbnail request: %w", err)
	}
	if err := s.peer.Catalog().WaitForAccess(ctx, remote, project); err != nil {
		return nil, err
	}
	entry, err := s.peer.Namespace().GetEntry(ctx, project, path)
	if err != nil {
		return nil, err
	}
	if entry.Content.Root.Ref != contentRef {
		return nil, errcode.NotFound.Errorf("this device lists another version of %.200q", path)
	}
	result, err := s.describeLocally(ctx, project, entry)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

func (s *Service) askOthers(ctx context.Context, project claim.ProjectID, entry namespace.Entry) (result apitype.Thumbnail, isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	request := codec.AppendBytes(slices.Concat(project[:], entry.Content.Root.Ref[:]), entry.Path)
	for _, device := range s.listHolders(project, entry.Author) {
		connectContext, cancelConnect := context.WithTimeout(ctx, connectTimeout)
		_, err := s.peer.Transport().Connect(connectContext, device)
		if cancelConnect(); err != nil {
			continue
		}
		answer, err := s.peer.Transport().Call(ctx, device, serviceName, request)
		if err == nil && len(answer) <= maxAnswerSize && json.Unmarshal(answer, &result) == nil {
			return result, true
		}
	}
	return apitype.Thumbnail{}, false
}

// listHolders returns the other devices that may have a file: those with a link first, and of each kind the keepers first.
func (s *Service) listHolders(project claim.ProjectID, author claim.DeviceID) (devices []claim.DeviceID) {
	const linked, keeper = 2, 1
	ranks := map[claim.DeviceID]int{}
	for _, link := range s.peer.Transport().ListLinks() {
		ranks[link.Remote()] = linked
	}
	for _, subscriber := range s.peer.Catalog().ListSubscribers(project) {
		if subscriber.IsKeeper() {
			ranks[subscriber.Device] += keeper
		}
		if mayHoldFile := subscriber.IsKeeper() || subscriber.IsHost || subscriber.Device == author; mayHoldFile && subscriber.Device != s.peer.DeviceID() {
			devices = append(devices, subscriber.Device)
		}
	}
	rand.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	slices.SortStableFunc(devices, func(a, b claim.DeviceID) int { return cmp.Compare(ranks[b], ranks[a]) })
	return devices[:min(len(devices), maxAskedCount)]
}
