package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// registrySyncInterval is the time between two exchanges of a node, which takes the replicas in turn.
	registrySyncInterval = 250 * time.Millisecond
	// registryStartTimeout bounds the delay of a start at which no replica answers.
	registryStartTimeout = time.Second
	// peerSyncInterval is the time between two exchanges with the peer address of a replica whose admin address fails.
	peerSyncInterval = time.Second
)

// getRegistryStorePaths returns the files in which the node keeps the signed changes. The one in the record directory
// outlasts the loss or the restore of a data directory.
func (p *process) getRegistryStorePaths() (paths []string) {
	if p.id.Kind == config.KindReplica {
		paths = append(paths, filepath.Join(p.Cluster.GetDataDirectory(p.Index), credentials.ChangesFileName))
	}
	if recordPath := getJoinRecordPath(p.Cluster); recordPath != "" {
		name := fmt.Sprintf("registry-%s-%s.changes", p.Cluster.ClusterID, p.id)
		paths = append(paths, filepath.Join(filepath.Dir(recordPath), name))
	}
	return paths
}

func (p *process) addRegistryRoute(handler *admin.Handler) {
	if p.credentials == nil {
		return
	}
	handler.AddRoute("GET "+admin.RegistryPath, credentials.Role.CanReadLog,
		p.limitIdleConnections(handler.ServeRegistry))
}

// limitIdleConnections wraps a route that every gateway polls.
func (p *process) limitIdleConnections(serve http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		// Any number of gateways must leave admin connections for state reads, operators and consumers.
		if int(p.adminConnectionCount.Load()) > p.descriptors.adminCount/2 {
			writer.Header().Set("Connection", "close")
		}
		serve(writer, request)
	}
}

// startRegistrySync returns once the node has the changes of the responsive replicas, and keeps exchanging changes with
// them. Only replicas are dialed, so they need no list of the gateways.
func (p *process) startRegistrySync() error {
	peers := p.listOtherReplicas()
	if p.credentials == nil || len(peers) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	timeout, isJoining := registryStartTimeout, p.registration != nil && p.registration.lease == nil
	if isJoining {
		timeout = joinTimeout
	}
	failures := p.syncAtStart(ctx, peers, timeout)
	// A joined gateway stores no changes, so it would accept every revoked credential.
	if isJoining && !slices.Contains(failures, nil) {
		cancel()
		return fmt.Errorf("no replica has sent the registry: %w", errors.Join(failures...))
	}
	if isJoining {
		p.registration.credentials, p.registration.lease = p.credentials, &registryLease{}
	}
	if p.registration != nil {
		p.registryLease = p.registration.lease
	}
	if slices.Contains(failures, nil) {
		p.registryLease.renewLease()
	}
	var poller sync.WaitGroup
	poller.Go(func() { p.pollRegistries(ctx) })
	p.closers = append(p.closers, poller.Wait, cancel)
	return nil
}

// syncAtStart returns the error of each admin address. If all fail, it uses the peer addresses.
func (p *process) syncAtStart(ctx context.Context, peers []config.NodeID, timeout time.Duration) []error {
	failures := p.replicaReader.getClient().SyncWithResponsiveNodes(ctx, peers, timeout,
		func(_ config.NodeID, exchange credentials.ExchangeFunc) error {
			return p.credentials.SyncWith(exchange)
		})
	if !slices.Contains(failures, nil) {
		var exchanges sync.WaitGroup
		for _, id := range peers {
			exchanges.Go(func() { _ = p.syncOverPeerPort(ctx, id, registryStartTimeout/2) }) // The poller repeats it.
		}
		exchanges.Wait()
	}
	return failures
}

func (p *process) listOtherReplicas() []config.NodeID {
	return slices.DeleteFunc(p.Cluster.GetCurrent().GetNodeIDs(), func(id config.NodeID) bool {
		return id.Kind != config.KindReplica || id == p.id
	})
}

// registryPeer is the state of the exchanges with one replica.
type registryPeer struct {
	isBusy, hasSucceeded atomic.Bool
	// isUsingPeerPort is true during syncOverPeerPort.
	isUsingPeerPort atomic.Bool
	// peerSyncTime, when that is due, belongs to the poller.
	peerSyncTime time.Time
}

// isPeerSyncDue is true once per peerSyncInterval while the admin address fails or is silent.
func (r *registryPeer) isPeerSyncDue(now time.Time) bool {
	if !r.isBusy.Load() && r.hasSucceeded.Load() || r.peerSyncTime.IsZero() {
		r.peerSyncTime = now.Add(peerSyncInterval)
	}
	if now.Before(r.peerSyncTime) || r.isUsingPeerPort.Swap(true) {
		return false
	}
	r.peerSyncTime = now.Add(peerSyncInterval)
	return true
}

// pollRegistries asks one responsive replica per interval, and each one before it whose last exchange has failed.
// Only a joined gateway logs errors. For the other nodes, the status reports registries that differ.
func (p *process) pollRegistries(ctx context.Context) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	peers, index := make([]registryPeer, wire.MaxMemberCount), p.Index
	for ticks := time.Tick(registrySyncInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		ids := p.listOtherReplicas()
		for _, id := range ids {
			if peer := &peers[wire.GetSlot(id.Index)]; peer.isPeerSyncDue(time.Now()) {
				exchanges.Go(func() {
					// It renews no lease, since the replicas learn of a joined gateway only at their admin addresses.
					_ = p.syncOverPeerPort(ctx, id, linkHelloTimeout)
					peer.isUsingPeerPort.Store(false)
				})
			}
		}
		for range ids {
			index = (index + 1) % len(ids)
			peer, id := &peers[wire.GetSlot(ids[index].Index)], ids[index]
			if peer.isBusy.Swap(true) {
				continue
			}
			isResponsive := peer.hasSucceeded.Load()
			exchanges.Go(func() {
				err := p.credentials.PollPeer(id.String(), p.replicaReader.getClient().NewExchangeFunc(ctx, id))
				if err == nil {
					p.registryLease.renewLease()
				} else if isResponsive && p.registryLease != nil && ctx.Err() == nil {
					p.Logger.Warn("cannot fetch the registry", "error", err)
				}
				peer.hasSucceeded.Store(err == nil)
				peer.isBusy.Store(false)
			})
			if isResponsive {
				break
			}
		}
	}
}
