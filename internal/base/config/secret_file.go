package config

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
)

// SecretPrefixSize is the number of leading bytes by which IsSecretFile recognizes a file.
const SecretPrefixSize = 4096

// SecretFileReason explains why a file for which IsSecretFile holds is not saved.
const SecretFileReason = "it is a secret file of a pmesh peer"

// secretFormats has the secret files of a peer directory. Other programs use the same names, so the content must match
// too. The names include those of temporary files and copies, such as ".recovery.key.Xa3f9Q" and "recovery (1).key".
// The web page has the same table in assets/peer-directory.js.
var secretFormats = []struct{ name, content *regexp.Regexp }{
	{regexp.MustCompile(`(?i)^\.?(device|pending|recovery)\b.*\bkey\b`), regexp.MustCompile(`(?i)^[\s\p{Z}\p{Cf}]*([0-9a-f][\s\p{Z}\p{Cf}]*){64}$`)},
	{regexp.MustCompile(`(?i)^\.?api( .*)?\.token\b`), regexp.MustCompile(`^\s*[\w+/=-]{16,}\s*$`)},
	{regexp.MustCompile(`(?i)^\.?credentials\b`), regexp.MustCompile(`^PMM\p{Cc}`)},
	{regexp.MustCompile(`(?i)^\.?invites\b.*\.json\b`), regexp.MustCompile(`^\{"[0-9a-f]{64}":\{"member":`)},
}

// IsSecretFile reports whether the regular file called name is a key, the token, the credentials or the invites of any
// peer, whatever lies beside it. readPrefix returns its first SecretPrefixSize bytes, and is called only for such a name.
func IsSecretFile(name string, readPrefix func() (string, error)) (bool, error) {
	for _, format := range secretFormats {
		if format.name.MatchString(name) {
			prefix, err := readPrefix()
			return format.content.MatchString(prefix), err
		}
	}
	return false, nil
}

// IsSecretFilePath is IsSecretFile for the local regular file at path.
func IsSecretFilePath(path string) (bool, error) {
	return IsSecretFile(filepath.Base(path), func() (string, error) {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		prefix, err := io.ReadAll(io.LimitReader(file, SecretPrefixSize))
		return string(prefix), err
	})
}
