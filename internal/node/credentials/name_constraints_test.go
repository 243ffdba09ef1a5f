package credentials

import (
	"crypto/x509"
	"encoding/pem"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func createClusterOnHosts(t *testing.T, hosts []string, furtherHosts ...string) *config.Cluster {
	cluster := config.NewDefault()
	cluster.AddNodes(hosts, nil, config.DefaultBasePort)
	cluster.CredentialsDirectory = t.TempDir()
	require.NoError(t, Initialize(cluster, furtherHosts...))
	return cluster
}

// verifyCertificateForHost signs a certificate for host with the authority's key, and verifies it.
func verifyCertificateForHost(t *testing.T, cluster *config.Cluster, host string) error {
	authority, err := loadAuthority(cluster.CredentialsDirectory)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{host}}
	if ip := net.ParseIP(host); ip != nil {
		template = &x509.Certificate{IPAddresses: []net.IP{ip}}
	}
	content, _, err := createCertificate(template, time.Hour, &authority)
	require.NoError(t, err)
	block, _ := pem.Decode(content)
	certificate, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	roots := loadClient(t, cluster, AdminClientName).authorities
	_, err = certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
	return err
}

func TestAuthorityIsValidOnlyForItsHosts(t *testing.T) {
	named := createClusterOnHosts(t, []string{"db1", "DB2.seats.test.", "db_3"})
	mixed := createClusterOnHosts(t, []string{"db1", "127.0.0.2", "::1"}, "seats.test", "127.5.0.0/16")
	for cluster, hosts := range map[*config.Cluster]map[string]bool{
		named: {ServerName: true, "db1": true, "db2.seats.test": true, "seats.test": false, "127.0.0.2": false,
			"::1": false},
		mixed: {"db9.seats.test": true, "127.5.1.1": true, "::1": true, "x.test": false, "127.0.0.3": false,
			"::2": false},
	} {
		for host, isExpectedValid := range hosts {
			if err := verifyCertificateForHost(t, cluster, host); (err == nil) != isExpectedValid {
				t.Errorf("verifying %s returned %v, expected validity %v", host, err, isExpectedValid)
			}
		}
		for _, id := range cluster.GetNodeIDs() {
			loadNode(t, cluster, id)
		}
	}
	named.CredentialsDirectory = t.TempDir()
	require.ErrorText(t, Initialize(named, "*.seats.test"), "expected a domain")
}

func TestNodeOnAnotherHostGetsAValidCertificate(t *testing.T) {
	cluster := createClusterOnHosts(t, []string{"db1", "db2", "db3"}, "seats.test")
	cluster.AddNodes(nil, []string{"gw1.seats.test", "gw2"}, config.DefaultBasePort)
	for index, expectedHosts := range [][]string{nil, {"gw2"}} {
		id := config.NewGatewayID(index)
		require.NoError(t, RenewNodeCertificate(cluster, id, time.Hour, false))
		loadNode(t, cluster, id)
		if hosts, err := FindUnlistedHosts(cluster, id); err != nil || !slices.Equal(hosts, expectedHosts) {
			t.Errorf("%s does not list %q (error %v), expected %q", id, hosts, err, expectedHosts)
		}
	}
}

func TestAuthorityIsNotValidBelowAPublicSuffix(t *testing.T) {
	plain := createClusterOnHosts(t, []string{"tickets", "co.uk", "db1"}, "shop", "lan")
	nested := createClusterOnHosts(t, []string{"tickets", "db2.tickets", "internal"})
	for cluster, hosts := range map[*config.Cluster]map[string]bool{
		plain: {
			"tickets": true, "other.tickets": false, "a.other.tickets": false, "co.uk": true, "example.co.uk": false,
			"db1": true, "other.db1": false, "shop": true, "other.shop": false, "gw1.lan": true,
		},
		nested: {"db2.tickets": true, "other.tickets": false, ServerName: true, "other.internal": false},
	} {
		for host, isExpectedValid := range hosts {
			if err := verifyCertificateForHost(t, cluster, host); (err == nil) != isExpectedValid {
				t.Errorf("verifying %s returned %v, expected validity %v", host, err, isExpectedValid)
			}
		}
		cluster.AddNodes(nil, []string{"gw1.tickets"}, config.DefaultBasePort)
		require.NoError(t, RenewNodeCertificate(cluster, config.NewGatewayID(0), time.Hour, false))
		for _, id := range cluster.GetNodeIDs() {
			loadNode(t, cluster, id)
		}
	}
}
