package server

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

// joinTimeout is how long a joining gateway tries its replicas.
const joinTimeout = 10 * time.Second

// JoinOptions describes a gateway that has no cluster file and registers itself.
type JoinOptions struct {
	// AdminAddresses are those of some replicas.
	AdminAddresses []string
	// CredentialsDirectory has the certificate of config.SharedGatewayID. It is empty for a cluster without TLS.
	CredentialsDirectory string
	Gateway              config.Node
	// Overrides are those of config.Load.
	Overrides []string
}

// registration replaces the cluster file, and the entry in it, of a joined gateway.
type registration struct {
	gateway config.Node
	// clusterFile is the one that most of the responsive replicas have.
	clusterFile atomic.Pointer[string]
	// credentials and lease are set once a replica has sent the registry. They outlast the restart at a fork, during
	// which the replicas restart too.
	credentials *credentials.Node
	lease       *registryLease
}

// JoinCluster sets Cluster and Index for RunGateway, from the cluster file of the first replica that answers.
func (o *ProcessOptions) JoinCluster(ctx context.Context, join JoinOptions) error {
	var seeds config.Cluster
	if err := seeds.ValidateRegistration(join.Gateway); err != nil {
		return err
	}
	for _, address := range join.AdminAddresses {
		seeds.Replicas = append(seeds.Replicas, config.Node{AdminAddress: address})
	}
	node, err := credentials.LoadNode(join.CredentialsDirectory, config.SharedGatewayID)
	if err != nil {
		return err
	}
	client := admin.NewClient(&seeds, node.NewMonitorClient())
	defer client.Close()
	listing, err := fetchFirstListing(ctx, client, seeds.Replicas)
	if err != nil {
		return fmt.Errorf("no replica has sent its cluster file:\n%w", err)
	}
	joined := &registration{gateway: join.Gateway}
	joined.clusterFile.Store(&listing.ClusterFile)
	o.registration, o.Index = joined, join.Gateway.GetRegisteredID().Index
	getContent := func() string { return *joined.clusterFile.Load() }
	if o.Cluster, err = config.LoadFromReplica(getContent, join.CredentialsDirectory, join.Overrides); err != nil {
		return err
	}
	o.Cluster.SetRegisteredGateways(mergeGateways(append([]config.Node{join.Gateway}, listing.Gateways...)))
	return o.Cluster.ValidateRegistration(join.Gateway)
}

func fetchFirstListing(ctx context.Context, client *admin.Client, seeds []config.Node) (admin.DirectoryListing, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listings, failures := make(chan admin.DirectoryListing, len(seeds)), make(chan error, len(seeds))
	deadline := time.Now().Add(joinTimeout)
	for index, seed := range seeds {
		go func() {
			for ; ; time.Sleep(reloadInterval) {
				listing, err := client.SendAnnouncement(ctx, config.NewReplicaID(index), admin.Announcement{})
				if err == nil {
					listings <- listing
					return
				}
				if ctx.Err() != nil || time.Now().After(deadline) {
					_, cause, _ := strings.Cut(err.Error(), ": ") // The name before it is that of the seed's position.
					failures <- fmt.Errorf("%s: %s", seed.AdminAddress, cause)
					return
				}
			}
		}()
	}
	var err error
	for range seeds {
		select {
		case listing := <-listings:
			return listing, nil
		case failure := <-failures:
			err = errors.Join(err, failure)
		}
	}
	return admin.DirectoryListing{}, err
}
