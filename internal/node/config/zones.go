package config

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

var zonePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{0,32}$`)

// AssignZones divides the replicas, and likewise the gateways, into consecutive parts, one per zone.
func (c *Cluster) AssignZones(zones ...string) {
	for _, nodes := range [][]Node{c.Replicas, c.Gateways} {
		for index := range nodes {
			nodes[index].Zone = zones[index*len(zones)/len(nodes)]
		}
	}
}

// DescribeGateway returns clientAddress with the zone of its node, if there is one.
func (c *Cluster) DescribeGateway(clientAddress string) wire.ClientGateway {
	for _, nodes := range [][]Node{c.Replicas, c.Gateways, c.RegisteredGateways} {
		for _, node := range nodes {
			if node.ClientAddress == clientAddress && node.Role != RoleRemoved {
				return wire.ClientGateway{Address: clientAddress, Zone: node.Zone}
			}
		}
	}
	return wire.ClientGateway{Address: clientAddress}
}

// ListHTTPGateways returns the http_address of each standalone gateway that has one. If none has, it returns those of
// the replicas. Those of the registered gateways follow. It omits the standby regions.
func (c *Cluster) ListHTTPGateways() (gateways []wire.ClientGateway) {
	appendNodes := func(nodes []Node) {
		for _, node := range c.omitStandbyRegions(nodes) {
			if node.HTTPAddress != "" {
				gateways = append(gateways, wire.ClientGateway{Address: node.HTTPAddress, Zone: node.Zone})
			}
		}
	}
	if appendNodes(c.Gateways); len(gateways) == 0 {
		appendNodes(c.GetVoters())
	}
	appendNodes(c.RegisteredGateways)
	return gateways
}

func (c *Cluster) validateZones() error {
	var problems []error
	for _, id := range c.GetNodeIDs() {
		checkName := func(field, name string) {
			if !zonePattern.MatchString(name) {
				problems = append(problems, fmt.Errorf(
					"%ss[%d].%s is %q, expected at most 32 letters, digits, dots, hyphens or underscores",
					id.Kind, id.Index, field, name))
			}
		}
		node, _ := c.GetNode(id)
		checkName("zone", node.Zone)
		checkName("region", node.Region)
	}
	return errors.Join(problems...)
}
