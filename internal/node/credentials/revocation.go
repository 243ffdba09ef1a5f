package credentials

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// A revocation is a serial number, or a range such as "replica-0 before 2027-01-07T03:41:00Z", which stands for
// all certificates of that node with an earlier NotBefore. The registry has both in one list.
const rangeSeparator = " before "

func formatSerialNumber(certificate *x509.Certificate) string {
	return certificate.SerialNumber.Text(16)
}

// formatRangeBefore returns the revocation of the node's certificates that precede certificate.
func formatRangeBefore(certificate *x509.Certificate) string {
	return certificate.Subject.CommonName + rangeSeparator + certificate.NotBefore.UTC().Format(time.RFC3339)
}

func isRange(revocation string) bool { return strings.Contains(revocation, rangeSeparator) }

func parseRange(revocation string) (nodeName string, end time.Time, err error) {
	nodeName, endText, _ := strings.Cut(revocation, rangeSeparator)
	end, err = time.Parse(time.RFC3339, endText)
	return nodeName, end, err
}

func validateRevocations(revocations []string) error {
	for _, revocation := range revocations {
		if _, _, err := parseRange(revocation); isRange(revocation) && err != nil {
			return fmt.Errorf("revocation is %q, expected NODE before TIME in RFC 3339 format", revocation)
		}
	}
	return nil
}

// findMinNotBefore returns the earliest NotBefore that no range revokes for the node.
func findMinNotBefore(nodeName string, revocations []string) (minNotBefore time.Time) {
	for _, revocation := range revocations {
		if name, end, _ := parseRange(revocation); name == nodeName && end.After(minNotBefore) {
			minNotBefore = end
		}
	}
	return minNotBefore
}

func checkRevocation(certificate *x509.Certificate, revocations []string) error {
	nodeName := certificate.Subject.CommonName
	if slices.Contains(revocations, formatSerialNumber(certificate)) ||
		certificate.NotBefore.Before(findMinNotBefore(nodeName, revocations)) {
		return fmt.Errorf("the certificate of %s is revoked", nodeName)
	}
	return nil
}

func (c *Client) addRevocations(revocations []string) {
	for _, revocation := range revocations {
		if isRange(revocation) {
			c.RevokedRanges = append(c.RevokedRanges, revocation)
		} else {
			c.RevokedCertificates = append(c.RevokedCertificates, revocation)
		}
	}
}

// RevokeReplicas revokes every past and future certificate of the replicas at indexes.
func (e *Editor) RevokeReplicas(indexes []int) error {
	var revocations []string
	for _, index := range indexes {
		id := config.NewReplicaID(index)
		revocations = append(revocations, id.String()+rangeSeparator+"9999-01-01T00:00:00Z")
		if certificate, err := loadNodeCertificate(e.directory, id); err == nil { // Earlier clients know no range.
			revocations = append(revocations, formatSerialNumber(certificate.Leaf))
		}
	}
	return e.commitChanges([]changeContent{{RevokedCertificates: revocations}})
}
