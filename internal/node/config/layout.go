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
	nodeCounts := map[string]int{}
	newNode := func(host string) Node {
		formatAddress := func(offset int) string {
			return net.JoinHostPort(host, strconv.Itoa(basePort+nodeCounts[host]*portsPerNode+offset))
		}
		node := Node{PeerAddress: formatAddress(0), ClientAddress: formatAddress(1), AdminAddress: formatAddress(2),
			HTTPAddress: formatAddress(3)}
		nodeCounts[host]++
		return node
	}
	for _, host := range replicaHosts {
		c.Replicas = append(c.Replicas, newNode(host))
	}
	for _, host := range gatewayHosts {
		node := newNode(host)
		node.PeerAddress = ""
		c.Gateways = append(c.Gateways, node)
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
