package config

import (
	"errors"
	"net"
	"slices"
	"strconv"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// DefaultBasePort is the first port that AddNodes assigns by default.
const DefaultBasePort = 7400

// LoopbackHost is the host of a node unless another one is configured.
const LoopbackHost = "127.0.0.1"

const portsPerNode = 10

// AddNodes appends one replica or gateway per host. The first node on a host
// gets basePort (peer), +1 (client), +2 (admin) and +3 (HTTP); each further
// node on that host gets ports 10 higher.
func (c *Cluster) AddNodes(replicaHosts, gatewayHosts []string, basePort int) {
	for _, host := range replicaHosts {
		c.Replicas = append(c.Replicas, c.NewNode(host, basePort))
	}
	for _, host := range gatewayHosts {
		node := c.NewNode(host, basePort)
		node.PeerAddress = ""
		c.Gateways = append(c.Gateways, node)
	}
}

// NewNode returns the addresses of a replica on host, with the first ports from basePort on that no node has.
func (c *Cluster) NewNode(host string, basePort int) Node {
	isUsed := map[string]bool{}
	for _, id := range c.GetNodeIDs() {
		node, _ := c.GetNode(id)
		for _, address := range node.GetAddresses() {
			isUsed[address] = true
		}
	}
	formatAddress := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(basePort+offset)) }
	for ; ; basePort += portsPerNode {
		node := Node{PeerAddress: formatAddress(0), ClientAddress: formatAddress(1), AdminAddress: formatAddress(2),
			HTTPAddress: formatAddress(3)}
		if !slices.ContainsFunc(node.GetAddresses(), func(address string) bool { return isUsed[address] }) {
			return node
		}
	}
}

// NewLoopbackCluster returns the defaults with a new cluster ID and every node
// on LoopbackHost.
func NewLoopbackCluster(replicaCount, gatewayCount, basePort int) (*Cluster, error) {
	if err := checkNodeCounts(replicaCount, gatewayCount); err != nil {
		return nil, err
	}
	cluster := NewDefault()
	cluster.ClusterID = wire.NewClusterID()
	cluster.AddNodes(slices.Repeat([]string{LoopbackHost}, replicaCount),
		slices.Repeat([]string{LoopbackHost}, gatewayCount), basePort)
	return cluster, nil
}

func checkNodeCounts(replicaCount, gatewayCount int) error {
	return errors.Join(
		checkRange("the number of replicas", replicaCount, MinReplicaCount, MaxReplicaCount),
		checkRange("the number of gateways", gatewayCount, 0, MaxGatewayCount),
	)
}
