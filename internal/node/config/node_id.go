package config

import (
	"fmt"
	"math"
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

// SharedGatewayID names no node, but the one certificate of all registered gateways.
var SharedGatewayID = NodeID{KindGateway, -1}

const sharedGatewayName = "gateway-shared"

// NewReplicaID returns the ID of the replica at index.
func NewReplicaID(index int) NodeID { return NodeID{KindReplica, index} }

// NewGatewayID returns the ID of the standalone gateway at index.
func NewGatewayID(index int) NodeID { return NodeID{KindGateway, index} }

// ParseNodeID is the inverse of NodeID.String.
func ParseNodeID(name string) (NodeID, error) {
	if name == sharedGatewayName {
		return SharedGatewayID, nil
	}
	kind, number, _ := strings.Cut(name, "-")
	index, err := strconv.ParseUint(number, 10, 31)
	id := NodeID{NodeKind(kind), int(index)}
	if err != nil || (id.Kind != KindReplica && id.Kind != KindGateway) || id.String() != name {
		return NodeID{}, fmt.Errorf("node name is %q, expected %s, replica-INDEX or gateway-INDEX", name,
			sharedGatewayName)
	}
	return id, nil
}

// String returns the node's name.
func (id NodeID) String() string {
	if id == SharedGatewayID {
		return sharedGatewayName
	}
	return string(id.Kind) + "-" + strconv.Itoa(id.Index)
}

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
	for index := range c.IterateReplicas {
		ids = append(ids, NewReplicaID(index))
	}
	for index := range c.Gateways {
		ids = append(ids, c.GetGatewayID(index))
	}
	return ids
}

// GetNode returns the addresses of a node, or an error if the cluster has no
// node with that ID.
func (c *Cluster) GetNode(id NodeID) (Node, error) {
	if id.Kind == KindGateway {
		return c.findGateway(id)
	}
	nodes := c.Replicas
	if id.Index < 0 || id.Index >= len(nodes) {
		return Node{}, fmt.Errorf("%s index %d is out of range: the cluster has %d %ss", id.Kind, id.Index, len(nodes),
			id.Kind)
	}
	if nodes[id.Index].Role == RoleRemoved {
		return Node{}, fmt.Errorf("%s has been removed from the cluster", id)
	}
	return nodes[id.Index], nil
}

// GetGatewayID returns the ID of Gateways[position].
func (c *Cluster) GetGatewayID(position int) NodeID {
	if name := c.Gateways[position].Name; name != "" {
		position, _ = strconv.Atoi(strings.TrimPrefix(name, "gateway-")) // validateNames reports another form.
	}
	return NewGatewayID(position)
}

func (c *Cluster) findGateway(id NodeID) (Node, error) {
	if id.Index >= 0 && id.Index < len(c.Gateways) && c.GetGatewayID(id.Index) == id {
		return c.Gateways[id.Index], nil
	}
	for position, gateway := range c.Gateways {
		if c.GetGatewayID(position) == id {
			return gateway, nil
		}
	}
	for _, gateway := range c.RegisteredGateways {
		if gateway.GetRegisteredID() == id {
			return gateway, nil
		}
	}
	return Node{}, fmt.Errorf("gateway index %d is out of range: the cluster has %d gateways, and none has it",
		id.Index, len(c.Gateways))
}

func (c *Cluster) validateNames() error {
	positions := map[NodeID]int{}
	for position, gateway := range c.Gateways {
		id := c.GetGatewayID(position)
		if gateway.Name != "" && (id.String() != gateway.Name || id.Index < 0 || id.Index > math.MaxUint16) {
			return fmt.Errorf("gateways[%d].name is %q, expected gateway-0 to gateway-%d", position, gateway.Name,
				math.MaxUint16)
		}
		if other, exists := positions[id]; exists {
			return fmt.Errorf("gateways[%d] and gateways[%d] are both %s: give each its own name", other, position, id)
		}
		positions[id] = position
	}
	for index, replica := range c.Replicas {
		if replica.Name != "" {
			return fmt.Errorf("replicas[%d].name is %q, but only gateways have one", index, replica.Name)
		}
	}
	return nil
}
