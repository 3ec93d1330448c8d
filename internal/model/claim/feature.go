package claim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// KeyPrefixRequires is followed by the name of a feature. An operation with this key says that its claim, and
// so its project, is misread by a device without the feature. Its permanode and value have no meaning.
const KeyPrefixRequires Key = "requires:"

const (
	// featureLaterContent stands for whichever feature defines a content value that this release cannot interpret.
	featureLaterContent = "later-content-format"
	maxFeatureNameSize  = 64
	featureNameAlphabet = "abcdefghijklmnopqrstuvwxyz0123456789-"
)

// IsLaterVersion reports whether data starts like a claim of a later format version than this release reads.
func IsLaterVersion(data []byte) bool {
	return len(data) > len(magic) && string(data[:len(magic)]) == magic && data[len(magic)] > version2
}

// DecodeEnvelope is DecodeWithRef for a claim of a later version. The result has only the project, author and
// timestamp, which suffice to verify its signature. It must not be stored.
func DecodeEnvelope(data []byte, ref blob.Ref) (*Claim, error) {
	decoder, envelope := codec.NewDecoder(data), &Claim{Ref: ref, Data: data}
	readEnvelope(decoder, envelope)
	decoder.ReadFixed(ed25519.SignatureSize)
	if err := decoder.Err(); err != nil {
		return nil, errcode.Invalid.Errorf("decode the envelope of claim %s: %w", ref, err)
	}
	return envelope, nil
}

// ListRequiredFeatures returns the features that a device needs to interpret the claim, possibly with
// repetitions. A claim of version 1 needs none.
func (c *Claim) ListRequiredFeatures() (features []string) {
	if c.IsVersion1 {
		return nil
	}
	if IsLaterVersion(c.Data) {
		return []string{fmt.Sprint("claim-format-", c.Data[len(magic)])}
	}
	for _, operation := range c.Operations {
		if name, isRequirement := strings.CutPrefix(string(operation.Key), string(KeyPrefixRequires)); isRequirement {
			if name != "" && len(name) <= maxFeatureNameSize && strings.Trim(name, featureNameAlphabet) == "" {
				features = append(features, name)
			}
		} else if operation.Value != nil && operation.Key.HasContentValue() {
			if _, err := DecodeContent(operation.Value); errors.Is(err, ErrLaterVersion) {
				features = append(features, featureLaterContent)
			}
		}
	}
	return features
}
