package config

import (
	"fmt"
	"strconv"
	"strings"
)

// NodeKind tells replicas and standalone gateways apart.
type NodeKind string

// The node kinds.
const (
	KindReplica NodeKind = "replica"
	KindGateway NodeKind = "gateway"
)

// NodeID names one entry of a cluster file, such as replica-0 or gateway-2.
type NodeID struct {
	Kind  NodeKind
	Index int
}

// NewReplicaID returns the ID of the replica at index.
func NewReplicaID(index int) NodeID { return NodeID{KindReplica, index} }

// NewGatewayID returns the ID of the standalone gateway at index.
func NewGatewayID(index int) NodeID { return NodeID{KindGateway, index} }

// ParseNodeID is the inverse of NodeID.String.
func ParseNodeID(name string) (NodeID, error) {
	kind, number, _ := strings.Cut(name, "-")
	index, err := strconv.ParseUint(number, 10, 16)
	id := NodeID{NodeKind(kind), int(index)}
	if err != nil || (id.Kind != KindReplica && id.Kind != KindGateway) || id.String() != name {
		return NodeID{}, fmt.Errorf("node name is %q, expected replica-INDEX or gateway-INDEX", name)
	}
	return id, nil
}

// String returns the node's name.
func (id NodeID) String() string { return string(id.Kind) + "-" + strconv.Itoa(id.Index) }

// MarshalText implements encoding.TextMarshaler.
func (id NodeID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *NodeID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseNodeID(string(text))
	return err
}

// GetNodeIDs returns the IDs of the replicas, then those of the gateways.
func (c *Cluster) GetNodeIDs() []NodeID {
	ids := make([]NodeID, 0, len(c.Replicas)+len(c.Gateways))
	for index := range c.Replicas {
		ids = append(ids, NewReplicaID(index))
	}
	for index := range c.Gateways {
		ids = append(ids, NewGatewayID(index))
	}
	return ids
}

// GetNode returns the addresses of a node, or an error if the cluster has no
// node with that ID.
func (c *Cluster) GetNode(id NodeID) (Node, error) {
	nodes := c.Replicas
	if id.Kind == KindGateway {
		nodes = c.Gateways
	}
	if id.Index < 0 || id.Index >= len(nodes) {
		return Node{}, fmt.Errorf("%s index %d is out of range: the cluster has %d %ss", id.Kind, id.Index, len(nodes),
			id.Kind)
	}
	return nodes[id.Index], nil
}
