package credentials

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
)

// Credential is a client credential without its token.
type Credential struct {
	RegistryEntry
	Policy Policy `json:"policy,omitzero"`
	// AssignedID, unless it is 0, replaces the ID that is derived from TokenHash.
	AssignedID uint32 `json:"id,omitempty"`
}

// GetID returns the credential's Principal.ID.
func (c *Credential) GetID() uint32 { return cmp.Or(c.AssignedID, computeID(c.TokenHash)) }

// changeContent is what the authority signs.
type changeContent struct {
	// Revision exceeds each one that the author knew. It orders the versions of one credential.
	Revision            uint64       `json:"revision"`
	Credentials         []Credential `json:"credentials,omitempty"`
	RevokedTokenHashes  []string     `json:"revoked_tokens,omitempty"`
	RevokedCertificates []string     `json:"revoked_certificates,omitempty"`
}

// change is an immutable, signed change of the registry. Its encoding is the line "ID SIGNER SIGNATURE JSON", where ID
// is the fingerprint of the rest, and SIGNER that of the authority's certificate.
type change struct {
	changeContent
	// contentID is the fingerprint of payload, which several authorities may have signed.
	id, contentID, signer    string
	line, signature, payload []byte
}

func computeFingerprint(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:16])
}

func signChange(content changeContent, authority tls.Certificate) (*change, error) {
	payload, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	signature, err := crypto.SignMessage(authority.PrivateKey.(crypto.Signer), rand.Reader, payload, crypto.SHA256)
	if err != nil {
		return nil, err
	}
	rest := fmt.Appendf(nil, "%s %s %s", computeFingerprint(authority.Leaf.Raw),
		base64.StdEncoding.EncodeToString(signature), payload)
	return parseChange(fmt.Appendf(nil, "%s %s", computeFingerprint(rest), rest))
}

// parseChange detects damage, but verifies no signature.
func parseChange(line []byte) (*change, error) {
	fields := bytes.SplitN(line, []byte(" "), 4)
	if len(fields) != 4 || computeFingerprint(line[len(fields[0])+1:]) != string(fields[0]) {
		return nil, errors.New("the checksum of a change of the registry is wrong")
	}
	signature, err := base64.StdEncoding.AppendDecode(nil, fields[2])
	c := &change{id: string(fields[0]), signer: string(fields[1]), line: line, signature: signature, payload: fields[3]}
	if err := errors.Join(err, json.Unmarshal(c.payload, &c.changeContent)); err != nil {
		return nil, err
	}
	c.contentID = computeFingerprint(c.payload)
	for index := range c.Credentials {
		if err := c.Credentials[index].validate(); err != nil {
			return nil, err
		}
	}
	return c, validateRevocations(c.RevokedCertificates)
}

var errUnknownSigner = errors.New("signed by an authority that " + authorityCertificateFileName + " lacks")

// signerSet has the trusted authorities by fingerprint.
type signerSet map[string]*x509.Certificate

func parseSigners(certificatesPEM []byte) signerSet {
	signers := signerSet{}
	for block, rest := pem.Decode(certificatesPEM); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			signers[computeFingerprint(block.Bytes)] = certificate
		}
	}
	return signers
}

// selectTrustedChanges returns the changes that name one of s as their signer, and those with another content that
// verifyChange accepts. The result may be changes itself.
func (s signerSet) selectTrustedChanges(changes []*change) []*change {
	if !slices.ContainsFunc(changes, func(c *change) bool { return s[c.signer] == nil }) {
		return changes
	}
	isSigned := map[string]bool{}
	for _, c := range changes {
		isSigned[c.contentID] = isSigned[c.contentID] || s[c.signer] != nil
	}
	return slices.DeleteFunc(slices.Clone(changes), func(c *change) bool {
		return s[c.signer] == nil && (isSigned[c.contentID] || s.verifyChange(c) != nil)
	})
}

// verifyChange tries each key for an unknown signer, because a command of version 0.5 names the authority's copy.
func (s signerSet) verifyChange(c *change) error {
	if s[c.signer] == nil {
		for _, authority := range s {
			if authority.CheckSignature(x509.ECDSAWithSHA256, c.payload, c.signature) == nil {
				return nil
			}
		}
		return fmt.Errorf("revision %d of the registry is %w", c.Revision, errUnknownSigner)
	}
	if err := s[c.signer].CheckSignature(x509.ECDSAWithSHA256, c.payload, c.signature); err != nil {
		return fmt.Errorf("the signature of revision %d of the registry is wrong: %w", c.Revision, err)
	}
	return nil
}
