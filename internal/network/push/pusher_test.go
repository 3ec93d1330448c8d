package push

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// recordingLink is a link outside the LAN that keeps what is sent on it.
type recordingLink struct {
	remote   claim.DeviceID
	messages chan []byte
}

func (l recordingLink) Remote() claim.DeviceID                 { return l.remote }
func (recordingLink) RoundTrip() time.Duration                 { return 20 * time.Millisecond }
func (l recordingLink) MinRoundTrip() time.Duration            { return l.RoundTrip() }
func (recordingLink) IsSlow() bool                             { return true }
func (recordingLink) IsLAN() bool                              { return false }
func (recordingLink) IsDownlinkFull() bool                     { return false }
func (recordingLink) IsThrottled() bool                        { return false }
func (recordingLink) LastReceived(transport.Class) time.Time   { return time.Now() }
func (recordingLink) LastHeard() time.Time                     { return time.Now() }
func (recordingLink) KeepAlive()                               {}
func (l recordingLink) Send(_ transport.Class, message []byte) { l.messages <- message }

func (l recordingLink) SendContent(message []byte, _ transport.Priority, onDone func()) (cancel func()) {
	l.messages <- message
	go onDone()
	return func() {}
}

func (l recordingLink) takeMessages() (messages [][]byte) {
	synctest.Wait()
	for len(l.messages) > 0 {
		messages = append(messages, <-l.messages)
	}
	return messages
}

// fixedTopology has one keeper.
type fixedTopology struct {
	keeper     claim.DeviceID
	uploadRate int64
}

func (t fixedTopology) GetProfile(claim.DeviceID) transport.Profile {
	return transport.Profile{UploadRate: t.uploadRate}
}

func (t fixedTopology) ListSubscribers(claim.ProjectID) []catalog.Subscriber {
	return []catalog.Subscriber{{Device: t.keeper, Mode: catalog.ModeKeep}}
}

func (fixedTopology) IsHost(claim.DeviceID) bool                     { return false }
func (fixedTopology) ListLANDevices() []claim.DeviceID               { return nil }
func (fixedTopology) LinkDevices(claim.ProjectID, ...claim.DeviceID) {}

var localDevice, remoteDevice, testProject = claim.DeviceID{1}, claim.DeviceID{2}, claim.ProjectID{3}

// fixture is the pusher of localDevice, with one edge to remoteDevice.
type fixture struct {
	*Pusher
	link      recordingLink
	edge      *Edge
	isRefused atomic.Bool
}

func runFixture(t *testing.T, topology fixedTopology, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{link: recordingLink{remoteDevice, make(chan []byte, 1024)}}
		f.Pusher = New(Options{
			Self: localDevice, Topology: topology, Logger: slog.New(slog.DiscardHandler), OnChange: func(Key) {},
			HasContent: func(Key) bool { return false },
			RankBody:   func(time.Time, int) transport.Priority { return transport.Priority{} },
			CheckAccess: func(claim.DeviceID, claim.ProjectID) error {
				if f.isRefused.Load() {
					return errors.ErrUnsupported
				}
				return nil
			},
		})
		defer f.Close()
		f.edge = f.NewEdge(f.link)
		f.AddEdge(testProject, f.edge)
		time.Sleep(settleDuration)
		test(t, f)
	})
}

func createKey(size int) Key { return Key{testProject, tree.Root{Size: int64(size)}} }

func TestFollowerIsALeafWhileItFetchesEveryEdit(t *testing.T) {
	runFixture(t, fixedTopology{remoteDevice, minForwarderRate}, func(t *testing.T, f *fixture) {
		f.RecordRemoteEdit(testProject, f.link)
		testutil.RequireEqual(t, 0, len(f.link.takeMessages()))
		f.RecordRemoteEdit(testProject, f.link)
		testutil.RequireEqual(t, [][]byte{subscription{testProject, true}.encode()}, f.link.takeMessages())

		fetched, skipped := createKey(4), createKey(100_000)
		testutil.RequireNoError(t, f.HandleMessage(f.edge, block{key: fetched, bodySize: 4, data: []byte("text")}.encode()))
		testutil.RequireEqual(t, []byte("text"), f.TakeBody(fetched))
		testutil.RequireNoError(t, f.HandleMessage(f.edge, block{key: skipped, bodySize: 100_000}.encode()))
		f.RecordSkippedEdit(skipped)
		expected := [][]byte{subscription{testProject, false}.encode(), notice{key: skipped, kind: noticeDecline}.encode()}
		testutil.RequireEqual(t, expected, f.link.takeMessages())
	})
}

func TestFollowerIsNoLeafOfASlowKeeper(t *testing.T) {
	runFixture(t, fixedTopology{remoteDevice, ratePerChild}, func(t *testing.T, f *fixture) {
		for range 2 * minFetchedEditCount {
			time.Sleep(treeBuildDuration)
			testutil.RequireEqual(t, Wait{}, f.RecordRemoteEdit(testProject, f.link))
		}
		testutil.RequireEqual(t, 0, len(f.link.takeMessages()))
	})
}

func TestChildWithoutAccessGetsNoMessageAndSendsNoBody(t *testing.T) {
	runFixture(t, fixedTopology{localDevice, ratePerChild}, func(t *testing.T, f *fixture) {
		offered, subscribe := createKey(1), subscription{testProject, true}.encode()
		f.PushBody(offered, make([]byte, 2*blockSize))
		testutil.RequireNoError(t, f.HandleMessage(f.edge, subscribe))
		testutil.RequireEqual(t, [][]byte{notice{offered, noticeOffer, 2 * blockSize}.encode()}, f.link.takeMessages())

		f.isRefused.Store(true)
		f.PushBody(createKey(2), make([]byte, 2*blockSize))
		received := block{key: createKey(3), bodySize: 4, data: []byte("text")}
		for _, message := range [][]byte{subscribe, notice{key: offered, kind: noticeRequest}.encode(), notice{createKey(4), noticeOffer, 1}.encode(), received.encode()} {
			testutil.RequireNoError(t, f.HandleMessage(f.edge, message))
		}
		testutil.RequireEqual(t, 0, len(f.link.takeMessages()))
		testutil.RequireEqual(t, 0, len(f.TakeBody(received.key)))
	})
}

func TestOfferIsServedOnceFromTheRequestedBlock(t *testing.T) {
	runFixture(t, fixedTopology{localDevice, ratePerChild}, func(t *testing.T, f *fixture) {
		key := createKey(1)
		request := notice{key, noticeRequest, 1}.encode()
		f.PushBody(key, make([]byte, 3*blockSize))
		for _, message := range [][]byte{request, subscription{testProject, true}.encode(), request, request} {
			testutil.RequireNoError(t, f.HandleMessage(f.edge, message))
		}
		synctest.Wait()
		_, sentBytes := f.Stats()
		testutil.RequireEqual(t, 2*blockSize, sentBytes)
	})
}
