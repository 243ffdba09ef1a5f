package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestExcludedDomainsCoverExactlyTheEarlierCertificates(t *testing.T) {
	const firstTime = 1<<31 - 40
	for end := int64(firstTime); end < firstTime+80; end++ {
		domains := listDomainsBefore("replica-1", time.Unix(end, 0))
		for issueTime := int64(firstTime); issueTime < firstTime+80; issueTime++ {
			for _, nodeName := range []string{"replica-1", "replica-11"} {
				name := "." + formatIssueDomain(nodeName, issueTime, 0)
				isParent := func(domain string) bool { return strings.HasSuffix(name, "."+domain) }
				isExcluded := slices.ContainsFunc(domains, isParent)
				if isExcluded != (nodeName == "replica-1" && issueTime < end) {
					t.Fatalf("isExcluded is %t for %s at %d with the end %d", isExcluded, nodeName, issueTime, end)
				}
			}
		}
	}
}

func TestAuthorityFileRefusesRevokedCertificates(t *testing.T) {
	cluster := createCluster(t)
	directory := cluster.CredentialsDirectory
	loadLeaf := func(index int) *x509.Certificate {
		certificate, err := loadNodeCertificate(directory, config.NewReplicaID(index))
		require.NoError(t, err)
		return certificate.Leaf
	}
	renewCertificate := func(revokesOld bool) {
		id := config.NewReplicaID(1)
		require.NoError(t, RenewNodeCertificate(cluster, id, DefaultCertificateValidity, revokesOld))
	}
	original, err := os.ReadFile(GetAuthorityCertificatePath(directory))
	require.NoError(t, err)
	node := loadStoringNode(t, copyDirectory(t, directory))
	revoked := []*x509.Certificate{loadLeaf(1), loadLeaf(2)}
	renewCertificate(false)
	revoked = append(revoked, loadLeaf(1))
	renewCertificate(true)
	require.NoError(t, editRegistry(directory, func(e *Editor) error { return e.RevokeReplicas([]int{2}) }))
	// The node has the earlier file, and accepts what is signed after the change.
	require.NoError(t, errors.Join(RevokeClient(directory, "sales"), syncDirectory(directory, node)))
	valid := []*x509.Certificate{loadLeaf(0), loadLeaf(1)}
	checkAuthorityFile := func() {
		content, err := os.ReadFile(GetAuthorityCertificatePath(directory))
		require.NoError(t, err)
		roots, err := parseAuthorities(content)
		require.NoError(t, err)
		for index, leaf := range slices.Concat(valid, revoked) {
			_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: ServerName})
			if (err == nil) != (index < len(valid)) {
				t.Errorf("certificate %d has the error %v, expected none for only the first %d", index, err, len(valid))
			}
		}
	}
	checkAuthorityFile()
	if content, err := readAuthorities(directory); err != nil || !slices.Equal(content, original) {
		t.Errorf("the file has lost the original authority, and the error is %v", err)
	}
	content, err := os.ReadFile(GetAuthorityCertificatePath(directory))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(GetAuthorityCertificatePath(node.directory), content[:len(content)-50], 0o600))
	_, err = node.Reload()
	require.ErrorText(t, err, "is incomplete")
	require.NoError(t, AddAuthority(cluster))
	checkAuthorityFile()
}

func TestKnownBugAuthorityFileAcceptsARevokedCertificateOfTheFifthRelease(t *testing.T) {
	cluster, id := createCluster(t), config.NewReplicaID(1)
	directory := cluster.CredentialsDirectory
	authority, err := loadAuthority(directory)
	require.NoError(t, err)
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: id.String()}, DNSNames: []string{ServerName}, ExtKeyUsage: nodeKeyUsages,
	}, DefaultCertificateValidity, &authority)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(GetNodePath(directory, id), append(certificate, key...), secretFileMode))
	revoked, err := loadNodeCertificate(directory, id)
	require.NoError(t, err)
	require.NoError(t, RenewNodeCertificate(cluster, id, DefaultCertificateValidity, true))
	content, err := os.ReadFile(GetAuthorityCertificatePath(directory))
	require.NoError(t, err)
	roots, err := parseAuthorities(content)
	require.NoError(t, err)
	var violation error
	if _, err := revoked.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: ServerName}); err == nil {
		violation = errors.New("authority.crt accepts the revoked certificate")
	}
	knownbug.ExpectFailure(t, violation)
}

// A command of version 0.5 takes the first certificate of authority.crt for the authority.
func TestRevocationThatNamesTheCopyOfTheAuthorityReachesEveryNode(t *testing.T) {
	cluster := createCluster(t)
	directory := cluster.CredentialsDirectory
	replica := loadStoringNode(t, copyDirectory(t, directory))
	gateway := loadStoringNode(t, copyDirectory(t, directory))
	require.NoError(t, RenewNodeCertificate(cluster, config.NewReplicaID(1), DefaultCertificateValidity, true))
	authority, err := tls.LoadX509KeyPair(GetAuthorityCertificatePath(directory), directory+"/authority.key")
	require.NoError(t, err)
	revokedHashes := slices.Collect(maps.Keys(replica.state.Load().principals))
	revocation, err := signChange(changeContent{Revision: 100, RevokedTokenHashes: revokedHashes}, authority)
	require.NoError(t, err)
	_, err = authenticateByName(t, gateway, directory, "sales")
	require.NoError(t, err)
	_, err = replica.ServeExchange(ExchangeMessage{Changes: [][]byte{revocation.line}})
	require.NoError(t, errors.Join(err, gateway.SyncWith(replica.ServeExchange)))
	if _, err := authenticateByName(t, gateway, directory, "sales"); err == nil {
		t.Error("the gateway accepts the revoked token")
	}

	// Nodes of version 0.5 may refuse that signature, so the offer has only a later one of the original.
	require.NoError(t, errors.Join(syncDirectory(directory, replica), syncDirectory(directory, replica)))
	if slices.Contains(replica.getOffer().ids, revocation.id) {
		t.Error("the replica still offers the signature that names the copy")
	}
}

func TestEarlierAuthorityRefusesACertificateRevokedDuringItsReplacement(t *testing.T) {
	cluster, id := createCluster(t), config.NewReplicaID(1)
	revoked, err := loadNodeCertificate(cluster.CredentialsDirectory, id)
	require.NoError(t, errors.Join(err, AddAuthority(cluster)))
	require.NoError(t, RenewNodeCertificate(cluster, id, DefaultCertificateValidity, true))
	content, err := os.ReadFile(GetAuthorityCertificatePath(cluster.CredentialsDirectory))
	require.NoError(t, err)
	roots, err := parseAuthorities(content)
	require.NoError(t, err)
	options := x509.VerifyOptions{Roots: roots, DNSName: ServerName}
	_, err = revoked.Leaf.Verify(options)
	require.ErrorText(t, err, "excluded")
	for _, id := range cluster.GetNodeIDs() {
		valid, err := loadNodeCertificate(cluster.CredentialsDirectory, id)
		require.NoError(t, err)
		_, err = valid.Leaf.Verify(options)
		require.NoError(t, err)
	}
}
