package config

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
)

const (
	// TokenFileName is the name of the file that holds the API's bearer token.
	TokenFileName = "api.token"
	// APIAddressFileName is the name of the file in which a running peer records its API address.
	APIAddressFileName = "api.address"
)

// CreateToken writes a new random API token.
func CreateToken(directory string) error {
	return atomicfile.Write(filepath.Join(directory, TokenFileName), []byte(rand.Text()))
}

// ReadToken returns the API token of the peer in directory.
func ReadToken(directory string) (string, error) {
	data, err := ReadPeerFile(directory, TokenFileName)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(data))
	if token == "" {
		return "", fmt.Errorf("%s is empty", filepath.Join(directory, TokenFileName))
	}
	return token, nil
}

// ComputePeerProof returns the answer to a client's challenge. It covers the IP:PORT of both ends of the
// connection, so a program that forwards the challenge to the peer gets an answer that the client refuses.
func ComputePeerProof(token, challenge, clientAddress, serverAddress string) string {
	return computeProof("peer", token, challenge, clientAddress, serverAddress)
}

// ComputeClientProof is ComputePeerProof for the opposite direction.
func ComputeClientProof(token, challenge, clientAddress, serverAddress string) string {
	return computeProof("client", token, challenge, clientAddress, serverAddress)
}

func computeProof(role, token, challenge, clientAddress, serverAddress string) string {
	mac := hmac.New(sha256.New, []byte(token))
	fmt.Fprintf(mac, "pmesh %s proof %s %s %s", role, clientAddress, serverAddress, challenge)
	return hex.EncodeToString(mac.Sum(nil))
}

// RecordAPIAddress records the address that the API is bound to, which differs from the configured
// one if that has port 0.
func RecordAPIAddress(directory, address string) error {
	return atomicfile.Write(filepath.Join(directory, APIAddressFileName), []byte(address))
}

// GetScratchDirectory returns the path, in the user's cache, at which the peer in directory keeps its state
// files while its disk is read-only.
func GetScratchDirectory(directory string) (string, error) {
	cachePath, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	if directory, err = filepath.Abs(directory); err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	digest := sha256.Sum256([]byte(directory))
	return filepath.Join(cachePath, "pmesh", fmt.Sprintf("read-only-%x", digest[:8])), err
}

// ReadAPIAddress returns the HOST:PORT at which a local client reaches the peer in directory: the
// recorded address if there is one, otherwise the configured one.
func ReadAPIAddress(directory string) (string, error) {
	if scratchPath, err := GetScratchDirectory(directory); err == nil {
		if data, err := os.ReadFile(filepath.Join(scratchPath, APIAddressFileName)); err == nil {
			return ReplaceUnspecifiedHost(string(data))
		}
	}
	data, err := os.ReadFile(filepath.Join(directory, APIAddressFileName))
	config := Config{API: strings.TrimSpace(string(data))}
	if errors.Is(err, fs.ErrNotExist) {
		config, err = Load(directory)
	}
	if err != nil {
		return "", err
	}
	address, err := ReplaceUnspecifiedHost(config.API)
	if err != nil {
		return "", fmt.Errorf("%s: %w", filepath.Join(directory, APIAddressFileName), err)
	}
	return address, nil
}

// ReplaceUnspecifiedHost returns the HOST:PORT at which a local client reaches a listener that is bound to address.
func ReplaceUnspecifiedHost(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port), nil
}
