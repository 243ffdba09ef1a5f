// Package config reads, validates and writes the TOML file that describes one
// cluster. Every node and every operator command reads the same file.
package config

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Bounds of the cluster size.
const (
	MinReplicaCount = wire.MinReplicaCount
	MaxReplicaCount = wire.MaxReplicaCount
	MaxGatewayCount = 1024
)

// FileName is the conventional name of the cluster file.
const FileName = "cluster.toml"

// DefaultRetentionBytes is the log retention of local clusters, and of a
// cluster file that does not set retention_bytes.
const DefaultRetentionBytes ByteSize = 4 << 30

const minRetentionBytes ByteSize = 1 << 20

// Cluster is the content of a cluster file. Load resolves relative paths
// against the directory of that file.
type Cluster struct {
	ClusterID            wire.ClusterID       `toml:"cluster_id" comment:"Identifies the cluster in every file and message. Never change it."`
	Application          wire.ApplicationName `toml:"application,omitempty" comment:"What the cluster runs; ticketing if absent. Never change it."`
	DataDirectory        string               `toml:"data_directory" comment:"Replica N stores its data in data_directory/replica-N."`
	RetentionBytes       ByteSize             `toml:"retention_bytes" comment:"Log size that each replica keeps."`
	ArchiveStores        []string             `toml:"archive_stores,omitempty" comment:"Directories or S3 URLs that each get every committed op within about a second. Of the replicas that share one, only one writes to it."`
	ArchiveDirectory     string               `toml:"archive_directory" comment:"If set, replica N copies each committed op to archive_directory/replica-N within about a second."`
	CredentialsDirectory string               `toml:"credentials_directory" comment:"Certificates and client credentials. If empty, there is no TLS and no authentication."`

	// ArchiveRetention bounds the size of the archive. It is off because it deletes acknowledged changes; turn it on if
	// neither a restore nor a consumer needs older ones (journal/3100-archive-retention.md).
	ArchiveRetention Duration `toml:"archive_retention,omitempty" comment:"Age from which the cluster deletes ops from its archive, such as 720h. If absent, it deletes none."`

	// DeleteUnarchivedEvents lets an application with KeepsDataInLog recycle ops that no archive has, and any other at
	// the limit of the disk while its stores fail. It is off because that deletes acknowledged events; turn it on if
	// only the latest RetentionBytes of them are needed.
	DeleteUnarchivedEvents bool `toml:"delete_unarchived_events,omitempty" comment:"Delete the oldest events beyond retention_bytes, although no archive has them."`

	// AllowVolatileDataDirectory accepts a DataDirectory on tmpfs or ramfs, which takes the disk out of a
	// measurement. It is off because a reboot then loses acknowledged requests; turn it on only for a test
	// or a benchmark (journal/165-bootstrap-and-history.md).
	AllowVolatileDataDirectory bool `toml:"allow_volatile_data_directory,omitempty"`

	// OwnerOnly makes a node without credentials close the connections of every user but its own. It is
	// off because applications commonly run as other users than the nodes; "packlog dev" turns it on
	// (journal/183-access-and-revocation.md).
	OwnerOnly bool `toml:"owner_only,omitempty" comment:"Without credentials, accept only the user that runs the node."`

	// ReplacedClusterIDs is the operator's statement that this cluster is no rehearsal of a restore.
	ReplacedClusterIDs []wire.ClusterID `toml:"replaced_cluster_ids,omitempty" comment:"Stopped clusters whose running clients move to this restored one. Never set it for a rehearsal."`

	// InitialReplicaCount is 0 while it equals the length of Replicas. Data directories and links compare it.
	InitialReplicaCount int `toml:"initial_replica_count,omitempty" comment:"The number of replicas before the first change of the members. Never change it."`

	Replicas []Node `toml:"replicas" comment:"The position in this list is the replica index. Addresses may change, the order may not. packlog member adds and removes replicas."`
	Gateways []Node `toml:"gateways,omitempty" comment:"Standalone gateways. Each replica also runs an embedded gateway."`

	Limits  Limits        `toml:"limits" comment:"Replicated limits: identical on every replica and fixed for the life of the cluster."`
	Replica ReplicaTuning `toml:"replica"`
	Gateway GatewayTuning `toml:"gateway"`

	// RegisteredGateways are the running gateways that the file does not list. Only a node's GetCurrent has them.
	RegisteredGateways []Node `toml:"-"`

	// source is nil unless Load made this value.
	source *source
}

// maxReplacedClusterCount bounds Cluster.ReplacedClusterIDs.
const maxReplacedClusterCount = 64

// Node holds the addresses (host:port) of one replica or standalone gateway.
// A host may be a name, which is resolved at each connection attempt.
type Node struct {
	// Name, if set, fixes the ID of a gateway, which otherwise follows from its position.
	Name string `toml:"name,omitempty" json:"name,omitempty"`
	// PeerAddress accepts replicas and gateways. Only replicas have one.
	PeerAddress string `toml:"peer_address,omitempty" json:"peer_address,omitempty"`
	// ClientAddress accepts clients of the binary protocol.
	ClientAddress string `toml:"client_address" json:"client_address"`
	// AdminAddress serves status, metrics, the status page and operator calls.
	AdminAddress string `toml:"admin_address" json:"admin_address"`
	// HTTPAddress serves the HTTP/JSON API. If it is empty, the API is off.
	HTTPAddress string `toml:"http_address,omitempty" json:"http_address,omitempty"`
	// ListenHost, if set, replaces the host of each address when binding.
	ListenHost string `toml:"listen_host,omitempty" json:"listen_host,omitempty"`
	// Zone, if set, names the failure domain. A client keeps its two connections in different zones.
	Zone string `toml:"zone,omitempty" json:"zone,omitempty"`
	// Region, if set, names the group of zones. The learners of a region without a voter are standbys.
	Region string `toml:"region,omitempty" json:"region,omitempty"`
	// Role is empty for a gateway.
	Role MemberRole `toml:"role,omitempty" json:"role,omitempty"`
}

// NewDefault returns a configuration with every default and no nodes.
func NewDefault() *Cluster {
	return &Cluster{
		DataDirectory:  "data",
		RetentionBytes: DefaultRetentionBytes,
		Limits:         NewDefaultLimits(),
		Replica:        NewDefaultReplicaTuning(),
		Gateway:        NewDefaultGatewayTuning(),
	}
}

// IsRestrictedToOwner reports whether OwnerOnly applies.
func (c *Cluster) IsRestrictedToOwner() bool { return c.OwnerOnly && c.CredentialsDirectory == "" }

// GetListenAddress returns the address to bind for one of the node's addresses.
func (n Node) GetListenAddress(address string) string {
	_, port, err := net.SplitHostPort(address)
	if err != nil || n.ListenHost == "" {
		return address
	}
	return net.JoinHostPort(n.ListenHost, port)
}

// GetAddresses returns the node's non-empty addresses.
func (n Node) GetAddresses() []string {
	var addresses []string
	for _, address := range []string{n.PeerAddress, n.ClientAddress, n.AdminAddress, n.HTTPAddress} {
		if address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// GetDataDirectory returns the data directory of one replica.
func (c *Cluster) GetDataDirectory(replicaIndex int) string {
	return filepath.Join(c.DataDirectory, NewReplicaID(replicaIndex).String())
}

// GetPeerAddresses returns the peer addresses of IterateReplicas.
func (c *Cluster) GetPeerAddresses() (addresses []string) {
	for _, node := range c.IterateReplicas {
		addresses = append(addresses, node.PeerAddress)
	}
	return addresses
}

// GetClientAddresses returns the addresses that clients connect to: those of
// the standalone gateways or, if there are none, those of the replicas, and then those of the registered gateways.
// It omits the standby regions.
func (c *Cluster) GetClientAddresses() []string {
	nodes := c.omitStandbyRegions(c.Gateways)
	if len(nodes) == 0 {
		nodes = c.GetVoters()
	}
	nodes = slices.Concat(nodes, c.omitStandbyRegions(c.RegisteredGateways))
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.ClientAddress
	}
	return addresses
}

// Validate returns an error that names every invalid value.
func (c *Cluster) Validate() error {
	var problems []error
	if c.ClusterID == (wire.ClusterID{}) {
		problems = append(problems, errors.New("cluster_id is missing or zero"))
	}
	if len(c.ReplacedClusterIDs) > maxReplacedClusterCount {
		problems = append(problems, fmt.Errorf("replaced_cluster_ids has %d IDs, expected at most %d",
			len(c.ReplacedClusterIDs), maxReplacedClusterCount))
	}
	if c.DataDirectory == "" {
		problems = append(problems, errors.New("data_directory is empty"))
	}
	if c.RetentionBytes < minRetentionBytes {
		problems = append(problems,
			fmt.Errorf("retention_bytes is %v, expected at least %v", c.RetentionBytes, minRetentionBytes))
	}
	return errors.Join(append(problems,
		checkNodeCounts(len(c.GetVoters()), len(c.Gateways)),
		c.validateMembers(),
		c.validateNames(),
		c.validateAddresses(),
		c.validateZones(),
		c.validateArchiveStores(),
		c.validateArchiveRetention(),
		c.Limits.validate(c.Application),
		c.Replica.validate(),
		c.Gateway.validate(),
	)...)
}

func (c *Cluster) validateAddresses() error {
	var problems []error
	keysByAddress := map[string]string{}
	for _, id := range c.GetNodeIDs() {
		node, _ := c.GetNode(id)
		checkAddress := func(field, address string) {
			key := fmt.Sprintf("%ss[%d].%s", id.Kind, id.Index, field)
			if err := validateAddress(address); err != nil {
				problems = append(problems, fmt.Errorf("%s is %q: %w", key, address, err))
			} else if otherKey, isUsed := keysByAddress[address]; isUsed {
				problems = append(problems, fmt.Errorf("%s and %s are both %q", otherKey, key, address))
			}
			keysByAddress[address] = key
		}
		if id.Kind == KindReplica {
			checkAddress("peer_address", node.PeerAddress)
		} else if node.PeerAddress != "" {
			problems = append(problems,
				fmt.Errorf("gateways[%d].peer_address is %q, but only replicas have one", id.Index, node.PeerAddress))
		}
		checkAddress("client_address", node.ClientAddress)
		checkAddress("admin_address", node.AdminAddress)
		if node.HTTPAddress != "" {
			checkAddress("http_address", node.HTTPAddress)
		}
	}
	return errors.Join(problems...)
}

func validateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return errors.New("expected host:port")
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return errors.New("expected a port from 1 to 65535")
	}
	return nil
}
