package credentials

import (
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"

	"github.com/palomar-seats/packlog/internal/node/config"
)

var domainPattern = regexp.MustCompile(`^[a-z0-9_-]{1,63}(\.[a-z0-9_-]{1,63})*$`)

// addNameConstraints restricts an authority to ServerName and the hosts, so that its key cannot impersonate
// another site to a browser that trusts it. A host is a domain, which includes its subdomains unless it is a
// public suffix, an IP address or an IP prefix.
func addNameConstraints(authority *x509.Certificate, nodeHosts, furtherHosts []string) error {
	authority.PermittedDNSDomainsCritical, authority.PermittedDNSDomains = true, []string{ServerName}
	for _, host := range slices.Concat(nodeHosts, furtherHosts) {
		if prefix, isIP := parsePrefix(host); isIP {
			authority.PermittedIPRanges = append(authority.PermittedIPRanges, convertPrefix(prefix))
		} else if domainPattern.MatchString(normalizeHost(host)) {
			authority.PermittedDNSDomains = append(authority.PermittedDNSDomains, normalizeHost(host))
		} else {
			return fmt.Errorf("host is %q, expected a domain, an IP address or a prefix such as 10.0.0.0/8", host)
		}
	}
	for _, domain := range slices.Clone(authority.PermittedDNSDomains) {
		if isPublicSuffix(domain, slices.Contains(nodeHosts, domain)) {
			excludeSubdomains(authority, domain)
		}
	}
	// A type of name without any constraint would be unrestricted.
	if len(authority.PermittedIPRanges) == 0 {
		for _, unspecified := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
			authority.ExcludedIPRanges = append(authority.ExcludedIPRanges,
				convertPrefix(netip.PrefixFrom(unspecified, 0)))
		}
	}
	return nil
}

// isPublicSuffix reports whether others can register names below domain. A node's host of one label counts even if
// it is no top-level domain yet, but a permitted domain such as "lan" does not.
func isPublicSuffix(domain string, isNodeHost bool) bool {
	suffix, isICANN := publicsuffix.PublicSuffix(domain)
	return suffix == domain && (isICANN || isNodeHost || strings.Contains(domain, "."))
}

// excludeSubdomains limits a permitted domain to its own name. An exclusion overrides every permission, so the
// domain is removed instead if another permitted one is below it.
func excludeSubdomains(authority *x509.Certificate, domain string) {
	isSubdomain := func(other string) bool { return strings.HasSuffix(other, "."+domain) }
	if slices.ContainsFunc(authority.PermittedDNSDomains, isSubdomain) {
		isDomain := func(other string) bool { return other == domain }
		authority.PermittedDNSDomains = slices.DeleteFunc(authority.PermittedDNSDomains, isDomain)
		return
	}
	authority.ExcludedDNSDomains = append(authority.ExcludedDNSDomains, "."+domain)
}

func parsePrefix(host string) (prefix netip.Prefix, isIP bool) {
	if address, err := netip.ParseAddr(host); err == nil {
		return netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()), true
	}
	prefix, err := netip.ParsePrefix(host)
	return prefix.Masked(), err == nil
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}

// isHostPermitted reports whether authority can issue a valid certificate for a normalized host.
func isHostPermitted(authority *x509.Certificate, host string) bool {
	if len(authority.PermittedDNSDomains) == 0 {
		return true
	}
	if ip := net.ParseIP(host); ip != nil {
		return slices.ContainsFunc(authority.PermittedIPRanges, func(permitted *net.IPNet) bool {
			return permitted.Contains(ip)
		})
	}
	isExcludedBy := func(suffix string) bool { return strings.HasSuffix(host, suffix) }
	if slices.ContainsFunc(authority.ExcludedDNSDomains, isExcludedBy) {
		return false
	}
	return slices.ContainsFunc(authority.PermittedDNSDomains, func(domain string) bool {
		return host == domain || strings.HasSuffix(host, "."+domain)
	})
}

// normalizeHost removes the zone of an IPv6 address and the final dot of a name.
func normalizeHost(host string) string {
	host, _, _ = strings.Cut(host, "%")
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// getHosts returns the distinct normalized hosts of nodes.
func getHosts(nodes ...config.Node) []string {
	var hosts []string
	for _, node := range nodes {
		for _, address := range node.GetAddresses() {
			host, _, _ := net.SplitHostPort(address)
			hosts = append(hosts, normalizeHost(host))
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// listCertificateHosts returns the hosts of a node. The shared certificate of the registered gateways has each
// permitted domain that is no node's host, and the names one level below it.
func listCertificateHosts(cluster *config.Cluster, id config.NodeID, authority *x509.Certificate) ([]string, error) {
	if id != config.SharedGatewayID {
		node, err := cluster.GetNode(id)
		return getHosts(node), err
	}
	var hosts []string
	nodeHosts := getHosts(slices.Concat(cluster.Replicas, cluster.Gateways)...)
	for _, domain := range authority.PermittedDNSDomains {
		if domain != ServerName && !slices.Contains(nodeHosts, domain) {
			hosts = append(hosts, domain, "*."+domain)
		}
	}
	return hosts, nil
}

// FindUnlistedHosts returns the hosts of a node that its certificate does not list, because they are
// outside the authority's name constraints.
func FindUnlistedHosts(cluster *config.Cluster, id config.NodeID) ([]string, error) {
	if id == config.SharedGatewayID {
		return nil, nil
	}
	node, err := cluster.GetNode(id)
	if err != nil {
		return nil, err
	}
	certificate, err := loadNodeCertificate(cluster.CredentialsDirectory, id)
	if err != nil {
		return nil, err
	}
	isListed := func(host string) bool { return certificate.Leaf.VerifyHostname(host) == nil }
	return slices.DeleteFunc(getHosts(node), isListed), nil
}
