package catchup

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	directoryName = "catch-up"
	stateFileName = "state.json"
)

// Incarnation identifies a period in which a store has lost no claim. It is random and never zero.
type Incarnation [16]byte

func newIncarnation() Incarnation { return Incarnation(claim.NewNonce()) }

// String returns 32 hexadecimal digits.
func (i Incarnation) String() string { return hex.EncodeToString(i[:]) }

// MarshalText implements encoding.TextMarshaler.
func (i Incarnation) MarshalText() ([]byte, error) { return []byte(i.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (i *Incarnation) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(i)) {
		return fmt.Errorf("incarnation has %d digits, not %d", len(text), hex.EncodedLen(len(i)))
	}
	_, err := hex.Decode(i[:], text)
	return err
}

// state is the content of the state file.
type state struct {
	Incarnation Incarnation `json:"incarnation"`
	// CopyID is the result of Tracker.CopyID.
	CopyID   string                           `json:"copy_id,omitempty"`
	Witness  witness                          `json:"witness"`
	Projects map[claim.ProjectID]projectState `json:"projects"`
	// HasLostDevices is the result of Tracker.HasLostDevices.
	HasLostDevices bool          `json:"lost_devices,omitempty"`
	Subscriptions  Subscriptions `json:"subscriptions,omitzero"`
}

// projectState is a value: its slice and map are replaced, never modified.
type projectState struct {
	// Subscribed is the incarnation in which the subscription began, if that is known.
	Subscribed Incarnation `json:"subscribed,omitzero"`
	// Reconciled is the incarnation in which the project was last reconciled or accepted.
	Reconciled Incarnation `json:"reconciled,omitzero"`
	// IsUnconfirmed is set if it was accepted without evidence of its contents, and not reconciled since.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// IsAccepted is set if it was accepted while catching up, and not reconciled since.
	IsAccepted bool `json:"accepted,omitempty"`
	// ArePatternsKnown is set once the project's bundle patterns have been read, and HasPatterns once it has had some of its own.
	ArePatternsKnown bool   `json:"patterns_known,omitempty"`
	HasPatterns      bool   `json:"has_patterns,omitempty"`
	DropCount        uint64 `json:"drop_count,omitempty"`
	// Missing holds the claims that the device had and lacks, until they return or are accepted as lost.
	Missing      []claim.Rank `json:"missing,omitempty"`
	Requirements Requirements `json:"requirements,omitempty"`
}

func newState() state {
	return state{Incarnation: newIncarnation(), CopyID: rand.Text(), Projects: map[claim.ProjectID]projectState{}}
}

func decodeState(data []byte) (decoded state, err error) {
	if err := json.Unmarshal(data, &decoded); err != nil {
		return state{}, err
	}
	if decoded.Incarnation == (Incarnation{}) || decoded.Projects == nil {
		return state{}, errors.New("field incarnation or projects is missing")
	}
	return decoded, decoded.Subscriptions.validate()
}

func (t *Tracker) loadState(peerDirectory string) error {
	data, err := os.ReadFile(filepath.Join(t.directory, stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		t.state, err = readFormat1State(peerDirectory)
		return err
	} else if err != nil {
		return err
	}
	if t.state, err = decodeState(data); err != nil {
		t.logger.Warn("the catch-up state is damaged, so all projects catch up again", "error", err)
		t.state = newState()
		return nil
	}
	t.savedState = data
	isOriginal, err := t.state.Witness.isOriginal(t.directory)
	if err == nil && !isOriginal {
		t.logger.Warn("the peer directory was copied or restored, so all projects catch up again")
		// A needless catch-up only costs time, but a needless CopyID undoes the unpublished changes of folders.
		if t.state.Incarnation = newIncarnation(); !t.state.Witness.isSameFile(t.directory) {
			t.state.CopyID = rand.Text()
		}
	}
	return err
}

func (t *Tracker) saveState() error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	return t.saveStateLocked()
}

// saveStateLocked needs fileMutex. It writes nothing if the file is up to date.
func (t *Tracker) saveStateLocked() error {
	t.mutex.Lock()
	data, err := json.Marshal(t.state)
	t.mutex.Unlock()
	if err != nil || bytes.Equal(data, t.savedState) {
		return err
	}
	if err := t.createDirectory(); err != nil {
		return err
	}
	t.savedState = nil // A failed write may have replaced the file.
	if err := atomicfile.Write(filepath.Join(t.directory, stateFileName), data); err != nil {
		return err
	}
	t.savedState = data
	return nil
}

func (t *Tracker) createDirectory() error {
	if err := os.Mkdir(t.directory, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(t.directory))
}
