package credentials

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// Most TLS libraries check no revocation, but they check name constraints. So each node certificate has a DNS name that
// encodes its node and its NotBefore, and authority.crt has a copy of the authority, with the same subject and key,
// that excludes the names of the revoked ranges.

const (
	// originalBlockType is the PEM type of the authority that follows such a copy. TLS libraries skip it.
	originalBlockType = "PACKLOG AUTHORITY"
	// issueTimeBitCount holds the Unix times before the year 3058.
	issueTimeBitCount = 35
)

// formatIssueDomain returns the domain of the node's certificates whose NotBefore in Unix seconds has the bits of
// seconds from lowestBit on. Each bit is a label.
func formatIssueDomain(nodeName string, seconds int64, lowestBit int) string {
	var labels []byte
	for bit := lowestBit; bit < issueTimeBitCount; bit++ {
		labels = append(labels, 'a'+byte(seconds>>bit&1), '.')
	}
	return string(labels) + nodeName + "." + ServerName
}

// listDomainsBefore returns the domains of exactly the node's certificates whose NotBefore precedes end.
func listDomainsBefore(nodeName string, end time.Time) (domains []string) {
	seconds := end.Unix()
	if seconds >= 1<<issueTimeBitCount {
		return []string{formatIssueDomain(nodeName, 0, issueTimeBitCount)}
	}
	for bit := range issueTimeBitCount {
		if seconds > 0 && seconds>>bit&1 == 1 {
			domains = append(domains, formatIssueDomain(nodeName, seconds^1<<bit, bit))
		}
	}
	return domains
}

func listRevokedDomains(revocations []string) (domains []string) {
	nodeNames := map[string]bool{}
	for _, revocation := range revocations {
		if nodeName, _, err := parseRange(revocation); err == nil {
			nodeNames[nodeName] = true
		}
	}
	for _, nodeName := range slices.Sorted(maps.Keys(nodeNames)) {
		domains = append(domains, listDomainsBefore(nodeName, findMinNotBefore(nodeName, revocations))...)
	}
	return domains
}

// readAuthorities returns authority.crt with each original in place of its copy. Signatures name the original's
// fingerprint, and nodes and packlog's clients check revocations themselves.
func readAuthorities(directory string) (content []byte, err error) {
	rest, err := os.ReadFile(GetAuthorityCertificatePath(directory))
	for block, next := cutAuthority(rest); block != nil; block, next = cutAuthority(next) {
		if isAuthorityCopy(block.Bytes) {
			return nil, fmt.Errorf("%s is incomplete, expected a block of type %q after its certificate",
				GetAuthorityCertificatePath(directory), originalBlockType)
		}
		content = append(content, encodeCertificate(block.Bytes)...)
	}
	return content, err
}

func isAuthorityCopy(der []byte) bool {
	certificate, err := x509.ParseCertificate(der)
	isNodeDomain := func(domain string) bool { return strings.HasSuffix(domain, "."+ServerName) }
	return err == nil && slices.ContainsFunc(certificate.ExcludedDNSDomains, isNodeDomain)
}

// cutAuthority returns the original of the first authority in content, or nil.
func cutAuthority(content []byte) (original *pem.Block, rest []byte) {
	original, rest = pem.Decode(content)
	if next, afterNext := pem.Decode(rest); next != nil && next.Type == originalBlockType {
		return next, afterNext
	}
	return original, rest
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// excludeRevokedRanges updates the copy of each authority whose key exists.
func excludeRevokedRanges(directory string, revocations []string) error {
	domains := listRevokedDomains(revocations)
	if len(domains) == 0 {
		return nil
	}
	authorities, err := loadAuthorities(directory)
	if err != nil {
		return err
	}
	path := GetAuthorityCertificatePath(directory)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var updated []byte
	rest := content
	for original, next := cutAuthority(rest); original != nil; original, next = cutAuthority(rest) {
		blocks := rest[:len(rest)-len(next)]
		index := slices.IndexFunc(authorities, func(authority tls.Certificate) bool {
			return bytes.Equal(authority.Leaf.Raw, original.Bytes)
		})
		if index >= 0 {
			if blocks, err = updateAuthorityCopy(blocks, authorities[index], domains); err != nil {
				return err
			}
		}
		updated, rest = append(updated, blocks...), next
	}
	if updated = append(updated, rest...); bytes.Equal(updated, content) {
		return nil
	}
	return config.WriteFileAtomically(path, updated, publicFileMode)
}

// updateAuthorityCopy takes the PEM blocks of authority, and returns them with a copy that excludes domains.
func updateAuthorityCopy(blocks []byte, authority tls.Certificate, domains []string) ([]byte, error) {
	template := *authority.Leaf
	template.SerialNumber, template.ExcludedDNSDomains = nil, slices.Concat(template.ExcludedDNSDomains, domains)
	block, _ := pem.Decode(blocks)
	present, err := x509.ParseCertificate(block.Bytes)
	if err == nil && slices.Equal(present.ExcludedDNSDomains, template.ExcludedDNSDomains) {
		return blocks, nil
	}
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, authority.PrivateKey)
	original := pem.EncodeToMemory(&pem.Block{Type: originalBlockType, Bytes: authority.Leaf.Raw})
	return slices.Concat(encodeCertificate(der), original), err
}
