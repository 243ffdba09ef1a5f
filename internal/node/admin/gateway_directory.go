package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/node/config"
)

const (
	// GatewayDirectoryPath is the route of GatewayDirectory.
	GatewayDirectoryPath = "/v1/gateway-directory"
	// AnnouncementInterval is the time between two announcements of a gateway to each replica.
	AnnouncementInterval = time.Second
	// RegistrationTimeout ends the registration of a gateway that sends no announcement.
	RegistrationTimeout = 5 * time.Second

	maxAnnouncementSize = 4 << 10
)

// Announcement is the request of a gateway to a GatewayDirectory.
type Announcement struct {
	// Gateway is nil if the caller only reads.
	Gateway   *config.Node `json:"gateway,omitempty"`
	IsLeaving bool         `json:"is_leaving,omitempty"`
	// KnownHash is the Hash of the caller's last listing from this replica.
	KnownHash uint64 `json:"known_hash,string"`
}

// DirectoryListing is the answer to an Announcement. It has only Hash if that equals Announcement.KnownHash.
type DirectoryListing struct {
	Hash        uint64        `json:"hash,string"`
	ClusterFile string        `json:"cluster_file,omitempty"`
	Gateways    []config.Node `json:"gateways,omitempty"`
}

// GatewayDirectory holds the registrations at one replica, and publishes them in the current configuration of Cluster.
// It stores nothing, because the gateways repeat them.
type GatewayDirectory struct {
	Cluster *config.Cluster

	mutex       sync.Mutex
	expiryTimes map[config.NodeID]time.Time
	listing     DirectoryListing
}

// ServeHTTP answers the holder of a node's certificate.
func (d *GatewayDirectory) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if getToken(request) != "" {
		http.Error(writer, "only nodes may use the directory of gateways", http.StatusForbidden)
		return
	}
	var announcement Announcement
	var listing DirectoryListing
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxAnnouncementSize)).Decode(&announcement)
	if err == nil {
		listing, err = d.ApplyAnnouncement(announcement, time.Now())
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(writer, listing)
}

// ApplyAnnouncement also removes the expired registrations.
func (d *GatewayDirectory) ApplyAnnouncement(announcement Announcement, now time.Time) (DirectoryListing, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	gateways, err := d.listing.Gateways, error(nil)
	if announcement.Gateway != nil {
		gateways, err = d.updateRegistration(*announcement.Gateway, announcement.IsLeaving, now)
	}
	isExpired := func(gateway config.Node) bool { return !d.expiryTimes[gateway.GetRegisteredID()].After(now) }
	if slices.ContainsFunc(gateways, isExpired) {
		gateways = slices.DeleteFunc(slices.Clone(gateways), isExpired)
		maps.DeleteFunc(d.expiryTimes, func(_ config.NodeID, expiry time.Time) bool { return !expiry.After(now) })
	}
	if file := d.Cluster.GetFileContent(); d.Cluster.SetRegisteredGateways(gateways) || file != d.listing.ClusterFile {
		d.listing = DirectoryListing{xxh3.Hash(fmt.Append(nil, file, gateways)), file, gateways}
	}
	if announcement.KnownHash == d.listing.Hash {
		return DirectoryListing{Hash: d.listing.Hash}, err
	}
	return d.listing, err
}

// updateRegistration returns the gateways, and does not modify those of the listing.
func (d *GatewayDirectory) updateRegistration(
	gateway config.Node, isLeaving bool, now time.Time,
) ([]config.Node, error) {
	gateways, id := d.listing.Gateways, gateway.GetRegisteredID()
	index, exists := slices.BinarySearchFunc(gateways, gateway, CompareRegisteredGateways)
	switch {
	case exists && gateways[index].ClientAddress != gateway.ClientAddress:
		return gateways, fmt.Errorf("%s is the name of the gateway at %s: use another port", id,
			gateways[index].ClientAddress)
	case isLeaving:
		delete(d.expiryTimes, id)
		return gateways, nil
	case !exists && len(gateways)+len(d.Cluster.GetCurrent().Gateways) >= config.MaxGatewayCount:
		return gateways, fmt.Errorf("the cluster is at its limit of %d gateways", config.MaxGatewayCount)
	case !exists || gateways[index] != gateway:
		if err := d.Cluster.GetCurrent().ValidateRegistration(gateway); err != nil {
			return gateways, err
		}
		if gateways = slices.Clone(gateways); exists {
			gateways[index] = gateway
		} else {
			gateways = slices.Insert(gateways, index, gateway)
		}
	}
	if d.expiryTimes == nil {
		d.expiryTimes = map[config.NodeID]time.Time{}
	}
	d.expiryTimes[id] = now.Add(RegistrationTimeout)
	return gateways, nil
}

// CompareRegisteredGateways is the order of DirectoryListing.Gateways.
func CompareRegisteredGateways(a, b config.Node) int {
	return cmp.Compare(a.GetRegisteredID().Index, b.GetRegisteredID().Index)
}

// SendAnnouncement calls the GatewayDirectory of a replica.
func (c *Client) SendAnnouncement(
	ctx context.Context, id config.NodeID, announcement Announcement,
) (listing DirectoryListing, err error) {
	ctx, cancel := context.WithTimeout(ctx, RegistrationTimeout)
	defer cancel()
	body, err := json.Marshal(announcement)
	if err == nil {
		err = c.CallWithBody(ctx, id, http.MethodGet, GatewayDirectoryPath, body, &listing)
	}
	return listing, err
}

// fetchRegisteredReports returns the reports of the gateways that are registered at one of the replicas.
func (c *Client) fetchRegisteredReports(ctx context.Context, replicas []NodeReport) []NodeReport {
	var gateways []config.Node
	for _, report := range replicas {
		if report.Status != nil {
			gateways = append(gateways, report.Status.RegisteredGateways...)
		}
	}
	extended, ids := c.addRegisteredGateways(gateways)
	return extended.fetchReports(ctx, ids)
}

// DiscoverGateways returns the gateways that are registered at one of replicaIDs, and a client that can call them and
// shares the connections of c. It skips a replica that gives no listing within timeout. c needs a node's certificate.
func (c *Client) DiscoverGateways(
	ctx context.Context, replicaIDs []config.NodeID, timeout time.Duration,
) (*Client, []config.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	gateways := make([][]config.Node, len(replicaIDs))
	var calls sync.WaitGroup
	for index, id := range replicaIDs {
		calls.Go(func() {
			if listing, err := c.SendAnnouncement(ctx, id, Announcement{}); err == nil {
				gateways[index] = listing.Gateways
			}
		})
	}
	calls.Wait()
	return c.addRegisteredGateways(slices.Concat(gateways...))
}

// addRegisteredGateways returns a copy of c that knows gateways, and their distinct IDs.
func (c *Client) addRegisteredGateways(gateways []config.Node) (_ *Client, ids []config.NodeID) {
	extended, cluster := *c, *c.cluster
	extended.cluster, cluster.RegisteredGateways = &cluster, nil
	for _, gateway := range gateways {
		if id := gateway.GetRegisteredID(); !slices.Contains(ids, id) {
			ids, cluster.RegisteredGateways = append(ids, id), append(cluster.RegisteredGateways, gateway)
		}
	}
	return &extended, ids
}
