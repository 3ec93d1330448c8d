package peer

import (
	"bytes"
	"encoding/base32"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"unicode"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// invitePrefix starts every invite. Its last character is the format version.
const invitePrefix = "pmesh1"

// inviteToken is what the text of an invite encodes.
type inviteToken struct {
	meshID    blob.Ref
	issuer    claim.DeviceID
	secret    claim.Nonce
	addresses []string
}

func newInviteEncoding() *base32.Encoding {
	return base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
}

func (t inviteToken) encodeBytes() []byte {
	data := binary.AppendUvarint(slices.Concat(t.meshID[:], t.issuer[:], t.secret[:]), uint64(len(t.addresses)))
	for _, address := range t.addresses {
		data = codec.AppendBytes(data, address)
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func (t inviteToken) encodeText() string {
	return invitePrefix + newInviteEncoding().EncodeToString(t.encodeBytes())
}

// parseInviteToken ignores letter case, and the white space, quotes, punctuation and ">" of quoted lines that a message added.
// Its errors do not quote text, which contains a secret.
func parseInviteToken(text string) (inviteToken, error) {
	text = strings.TrimFunc(strings.ReplaceAll(removeWhiteSpace(text), ">", ""), func(r rune) bool { return unicode.In(r, unicode.Punct, unicode.Symbol) })
	encoded, hasPrefix := strings.CutPrefix(strings.ToLower(text), invitePrefix)
	if !hasPrefix {
		return inviteToken{}, errcode.Invalid.Errorf(`invite does not start with %q: pass the output of "pmesh invite"`, invitePrefix)
	}
	data, err := newInviteEncoding().DecodeString(encoded)
	decoder := codec.NewDecoder(data)
	token := inviteToken{meshID: decoder.ReadRef(), issuer: claim.DeviceID(decoder.ReadRef()), secret: readSecret(decoder)}
	for range decoder.ReadCount(1) {
		token.addresses = append(token.addresses, string(decoder.ReadBytes()))
	}
	if err != nil || !bytes.Equal(token.encodeBytes(), data) {
		return inviteToken{}, errcode.Invalid.Errorf("invite of %d characters is truncated or mistyped: copy it again", len(invitePrefix)+len(encoded))
	}
	return token, nil
}

func readSecret(decoder *codec.Decoder) (secret claim.Nonce) {
	copy(secret[:], decoder.ReadFixed(len(secret)))
	return secret
}

func encodeJoinRequest(secret claim.Nonce, deviceName string) []byte {
	return codec.AppendBytes(secret[:], deviceName)
}

func decodeJoinRequest(request []byte) (secret claim.Nonce, deviceName string, err error) {
	decoder := codec.NewDecoder(request)
	secret, deviceName = readSecret(decoder), string(decoder.ReadBytes())
	if err := decoder.Finish(); err != nil {
		return secret, "", errcode.Invalid.Errorf("decode join request: %w", err)
	}
	deviceName, err = catalog.NormalizeName("device name", deviceName)
	return secret, deviceName, err
}
