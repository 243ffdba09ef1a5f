package control

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
)

const (
	minSecretSize     = 32
	maxSecretFileSize = 4096
	certificateName   = "bench.packlog.internal"
)

// ErrMissingSecret means that a distributed run against a cluster with TLS has no secret file.
var ErrMissingSecret = errors.New("a cluster with TLS needs the same --worker-secret file on the coordinator and " +
	"on each remote worker; create it with: head -c 32 /dev/urandom | base64 > worker.secret")

// LoadTLSConfig returns the configuration of either end of a remote connection, which accepts only a peer with the
// secret in the file secretPath. It returns nil if secretPath is empty and hasClusterTLS is false.
func LoadTLSConfig(secretPath string, hasClusterTLS bool) (*tls.Config, error) {
	if secretPath == "" {
		if hasClusterTLS {
			return nil, ErrMissingSecret
		}
		return nil, nil
	}
	secret, err := readSecret(secretPath)
	if err != nil {
		return nil, fmt.Errorf("--worker-secret: %w", err)
	}
	certificate, err := deriveCertificate(secret)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate.Leaf)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, ServerName: certificateName,
		RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
	}, nil
}

func readSecret(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxSecretFileSize+1))
	if err != nil {
		return nil, err
	}
	secret := bytes.TrimSpace(config.TrimByteOrderMark(content))
	if len(secret) < minSecretSize || len(content) > maxSecretFileSize {
		return nil, fmt.Errorf("%s: expected a secret of %d to %d bytes", path, minSecretSize, maxSecretFileSize)
	}
	return secret, nil
}

// deriveCertificate returns a self-signed certificate that is a function of secret, and valid with any clock.
func deriveCertificate(secret []byte) (tls.Certificate, error) {
	seed := sha256.Sum256(append([]byte(certificateName), secret...))
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{certificateName},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
