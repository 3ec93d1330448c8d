package peer

import (
	"crypto/ed25519"
	"encoding/hex"
	"io"
	"os"
	"strings"
	"unicode"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

func generateKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The system's random source never returns an error.
	return key
}

func writeKey(path string, key ed25519.PrivateKey) error {
	return atomicfile.Write(path, append(hex.AppendEncode(nil, key.Seed()), '\n'))
}

// ReadKey reads the file of a device or recovery key.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return DecodeKey(file, path)
}

// DecodeKey reads a device or recovery key: the Ed25519 seed in hexadecimal digits of either letter
// case, with any white space. sourceName names reader in the error, which never quotes the contents.
func DecodeKey(reader io.Reader, sourceName string) (ed25519.PrivateKey, error) {
	const maxKeyTextSize = 4096
	text, err := io.ReadAll(io.LimitReader(reader, maxKeyTextSize))
	if err != nil {
		return nil, err
	}
	seed, err := hex.DecodeString(removeWhiteSpace(string(text)))
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, errcode.Invalid.Errorf("%s does not hold a key of %d hexadecimal digits as plain UTF-8 text", sourceName, 2*ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// removeWhiteSpace also removes the invisible characters that editors and mail programs insert, such as
// byte order marks, zero-width spaces and soft hyphens.
func removeWhiteSpace(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return unicode.In(r, unicode.White_Space, unicode.Cf) }), "")
}
