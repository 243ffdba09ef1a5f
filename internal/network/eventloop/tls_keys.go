package eventloop

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

const nonceSize = 12

// cipherSuite is a TLS 1.3 cipher suite (RFC 8446, appendix B.4).
type cipherSuite struct {
	newHash func() hash.Hash
	newAEAD func(key []byte) (cipher.AEAD, error)
	keySize int
}

// cipherSuites holds every suite that crypto/tls negotiates for TLS 1.3.
var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {sha256.New, newAESGCM, 16},
	tls.TLS_AES_256_GCM_SHA384:       {sha512.New384, newAESGCM, 32},
	tls.TLS_CHACHA20_POLY1305_SHA256: {sha256.New, chacha20poly1305.New, 32},
}

// newAESGCM is exempt from GODEBUG=fips140=only, which refuses every nonce that a caller supplies. computeNonce
// builds the nonces of TLS 1.3, as crypto/tls does in that mode.
func newAESGCM(key []byte) (aead cipher.AEAD, err error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	fips140.WithoutEnforcement(func() { aead, err = cipher.NewGCM(block) })
	return aead, err
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (s *cipherSuite) expandLabel(secret []byte, label string, size int) ([]byte, error) {
	label = "tls13 " + label
	info := binary.BigEndian.AppendUint16(nil, uint16(size))
	info = append(append(append(info, byte(len(label))), label...), 0)
	return hkdf.Expand(s.newHash, secret, string(info), size)
}

// trafficKey protects the records of one direction.
type trafficKey struct {
	aead cipher.AEAD
	// aeadMemory is the object behind aead. It serves only as a prefetch hint.
	aeadMemory []byte
	// sequenceNumber is that of the next record.
	sequenceNumber uint64
	iv, nonce      [nonceSize]byte
	suite          *cipherSuite
	secret         []byte
}

// setSecret derives the key and the IV (section 7.3) and restarts the sequence numbers.
func (k *trafficKey) setSecret(suite *cipherSuite, secret []byte) error {
	if expectedSize := suite.newHash().Size(); len(secret) != expectedSize {
		return fmt.Errorf("TLS traffic secret has %d bytes, expected %d", len(secret), expectedSize)
	}
	key, err := suite.expandLabel(secret, "key", suite.keySize)
	if err != nil {
		return err
	}
	iv, err := suite.expandLabel(secret, "iv", nonceSize)
	if err != nil {
		return err
	}
	aead, err := suite.newAEAD(key)
	if err != nil {
		return err
	}
	*k = trafficKey{
		aead: aead, aeadMemory: prefetch.GetObjectMemory(aead), iv: [nonceSize]byte(iv), suite: suite, secret: secret,
	}
	return nil
}

// updateSecret moves to the next generation (section 7.2).
func (k *trafficKey) updateSecret() error {
	secret, err := k.suite.expandLabel(k.secret, "traffic upd", len(k.secret))
	if err != nil {
		return err
	}
	clear(k.secret)
	return k.setSecret(k.suite, secret)
}

// computeNonce returns the nonce of the next record (section 5.3).
func (k *trafficKey) computeNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequenceNumber)
	return k.nonce[:]
}

// trafficSecrets is the tls.Config.KeyLogWriter of one handshake. It keeps the two application
// traffic secrets in memory, and nothing else.
type trafficSecrets struct{ client, server []byte }

// Write takes one line of the NSS key log format: label, client random and secret.
func (s *trafficSecrets) Write(line []byte) (count int, err error) {
	if fields := strings.Fields(string(line)); len(fields) == 3 {
		switch fields[0] {
		case "CLIENT_TRAFFIC_SECRET_0":
			s.client, err = hex.DecodeString(fields[2])
		case "SERVER_TRAFFIC_SECRET_0":
			s.server, err = hex.DecodeString(fields[2])
		}
	}
	return len(line), err
}
