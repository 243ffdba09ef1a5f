package config

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"
)

// The index of a registered gateway has nine digits.
const (
	minRegisteredIndex   = 100_000_000
	registeredIndexCount = 900_000_000
	maxAddressSize       = 261
)

// GetRegisteredID returns the ID of a gateway that the cluster file does not list. It follows from the client address.
func (n Node) GetRegisteredID() NodeID {
	return NewGatewayID(minRegisteredIndex + int(xxh3.HashString(n.ClientAddress)%registeredIndexCount))
}

// IsRegistered reports whether id is a result of Node.GetRegisteredID.
func (id NodeID) IsRegistered() bool { return id.Kind == KindGateway && id.Index >= minRegisteredIndex }

// GetCertificateID returns the name in the certificate of the node.
func (id NodeID) GetCertificateID() NodeID {
	if id.IsRegistered() {
		return SharedGatewayID
	}
	return id
}

// ValidateRegistration returns an error if gateway has an invalid value, or an address of a node in the cluster file.
func (c *Cluster) ValidateRegistration(gateway Node) error {
	for _, address := range gateway.GetAddresses() {
		host, _, _ := net.SplitHostPort(address)
		if len(address) > maxAddressSize || strings.ContainsFunc(address, unicode.IsSpace) ||
			net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("the address is %.80q, expected one at which clients reach the gateway", address)
		}
		for _, node := range slices.Concat(c.Replicas, c.Gateways) {
			if node.Role != RoleRemoved && slices.Contains(node.GetAddresses(), address) {
				return fmt.Errorf("the address %s belongs to a node of the cluster file", address)
			}
		}
	}
	if gateway.Name != "" {
		return fmt.Errorf("the name is %.40q, expected none", gateway.Name)
	}
	single := Cluster{Gateways: []Node{gateway}}
	return errors.Join(single.validateAddresses(), single.validateZones())
}

// SetRegisteredGateways sets the RegisteredGateways of GetCurrent, and reports whether they have changed.
func (c *Cluster) SetRegisteredGateways(gateways []Node) (hasChanged bool) {
	if c.source == nil {
		return false
	}
	c.source.mutex.Lock()
	defer c.source.mutex.Unlock()
	current := *c.GetCurrent()
	if slices.Equal(current.RegisteredGateways, gateways) {
		return false
	}
	current.RegisteredGateways = gateways
	c.source.current.Store(&current)
	return true
}
