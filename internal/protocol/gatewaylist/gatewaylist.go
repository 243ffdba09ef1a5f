// Package gatewaylist implements the route by which an HTTP caller learns the gateways of a cluster.
package gatewaylist

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// Path is that of the route, which answers a GET with a GatewayList.
	Path = "/v1/gateways"
	// DigestHeader is in every response of a node, and changes with its GatewayList.
	DigestHeader = "Packlog-Gateways"

	refreshInterval = 2 * time.Second
	// refreshTimeout bounds the delay of the call that reads the list.
	refreshTimeout = time.Second
)

// Gateway has an http_address.
type Gateway struct {
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
}

// GatewayList is the body of the response.
type GatewayList struct {
	ClusterID  string    `json:"cluster_id"`
	OwnAddress string    `json:"own_address"`
	Gateways   []Gateway `json:"gateways"`
}

// NewList returns the GatewayList of the node at ownAddress.
func NewList(clusterID wire.ClusterID, ownAddress string, gateways []wire.ClientGateway) GatewayList {
	list := GatewayList{ClusterID: clusterID.String(), OwnAddress: ownAddress, Gateways: []Gateway{}}
	for _, gateway := range gateways {
		list.Gateways = append(list.Gateways, Gateway(gateway))
	}
	return list
}

// CanVerifyGateways is false if TLS would verify a learned gateway only against the learned name, or not at all.
func CanVerifyGateways(config *tls.Config) bool {
	return config == nil || config.ServerName != "" && !config.InsecureSkipVerify
}

// Directory holds the gateways that one caller has learned. It is safe for concurrent use.
type Directory struct {
	learned atomic.Pointer[[]Gateway]
	// mutex is held during a read of the list.
	mutex       sync.Mutex
	digest      string
	refreshTime time.Time
}

// ListAddresses returns configured, followed by the other learned addresses. A call has time for three silent
// addresses, and a firewall may hide the learned ones, so a configured address recurs after every two of those.
func (d *Directory) ListAddresses(configured []string) []string {
	addresses := slices.Clip(configured)
	if learned := d.learned.Load(); learned != nil {
		learnedCount := 0
		for _, gateway := range *learned {
			if slices.Contains(configured, gateway.Address) {
				continue
			}
			if learnedCount > 0 && learnedCount%2 == 0 {
				addresses = append(addresses, configured[(learnedCount/2-1)%len(configured)])
			}
			addresses, learnedCount = append(addresses, gateway.Address), learnedCount+1
		}
	}
	return addresses
}

// RefreshList takes the DigestHeader of a response from address. If that has changed, it calls fetchList for
// that address, at most once per refreshInterval. A later call repeats a failed read.
func (d *Directory) RefreshList(
	ctx context.Context, address, digest string, fetchList func(context.Context, *GatewayList) error,
) {
	if digest == "" || !d.mutex.TryLock() {
		return
	}
	defer d.mutex.Unlock()
	if digest == d.digest || time.Now().Before(d.refreshTime) {
		return
	}
	d.refreshTime = time.Now().Add(refreshInterval)
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	var list GatewayList
	if fetchList(ctx, &list) != nil {
		return
	}
	if d.digest = digest; list.OwnAddress == address { // Otherwise a proxy or NAT may hide the listed addresses.
		d.learned.Store(&list.Gateways)
	}
}
