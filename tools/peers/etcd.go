package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

func init() {
	knownPeers["etcd"] = peer{
		name: "etcd",
		defaultSettings: settings{
			"gogc": 100,
			// The backend batch settings delay only bbolt commits. The WAL is
			// synced before every acknowledgement regardless.
			"backend_batch_limit":       10000,
			"backend_batch_interval_ms": 100,
			"snapshot_count":            10000,
			// 1 distributes the connections over all members instead of the leader alone.
			"spread_connections": 0,
		},
		runReplica: runEtcdReplica,
		openDriver: openEtcdDriver,
	}
}

func runEtcdReplica(config replicaConfig) error {
	var members []string
	for index, address := range config.PeerAddresses {
		members = append(members, fmt.Sprintf("%d=http://%s", index, address))
	}
	clientURLs := []url.URL{{Scheme: "http", Host: config.ClientAddresses[config.Index]}}
	peerURLs := []url.URL{{Scheme: "http", Host: config.PeerAddresses[config.Index]}}
	etcdConfig := embed.NewConfig()
	etcdConfig.Name = strconv.Itoa(config.Index)
	etcdConfig.Dir = config.DataDirectory
	etcdConfig.ListenClientUrls, etcdConfig.AdvertiseClientUrls = clientURLs, clientURLs
	etcdConfig.ListenPeerUrls, etcdConfig.AdvertisePeerUrls = peerURLs, peerURLs
	etcdConfig.InitialCluster = strings.Join(members, ",")
	etcdConfig.LogLevel = "error"
	etcdConfig.QuotaBackendBytes = 8 << 30
	etcdConfig.WarningApplyDuration = time.Minute
	etcdConfig.WarningUnaryRequestDuration = time.Minute
	etcdConfig.BackendBatchLimit = config.Settings["backend_batch_limit"]
	etcdConfig.BackendBatchInterval = time.Duration(config.Settings["backend_batch_interval_ms"]) * time.Millisecond
	etcdConfig.SnapshotCount = uint64(config.Settings["snapshot_count"])
	instance, err := embed.StartEtcd(etcdConfig)
	if err != nil {
		return err
	}
	return <-instance.Err()
}

type etcdDriver struct {
	config          clusterConfig
	control         *etcdConnection
	leaderIndex     int
	initialRevision int64
}

func openEtcdDriver(ctx context.Context, config clusterConfig) (driver, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for index, address := range config.ClientAddresses {
		control, status, err := dialEtcd(ctx, address, 0)
		if err != nil {
			return nil, err
		}
		if status.Leader == status.Header.MemberId {
			return &etcdDriver{config, control, index, status.Header.Revision}, nil
		}
		control.close()
	}
	return nil, errors.New("no etcd member is the leader")
}

// dialEtcd requests the member's status, which also establishes the connection.
func dialEtcd(
	ctx context.Context, address string, connectionIndex int,
) (*etcdConnection, *etcdserverpb.StatusResponse, error) {
	channel, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return newDialer(connectionIndex).DialContext(ctx, "tcp", address)
		}),
		// Static windows disable the bandwidth estimator, which sends a ping per round trip.
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(1<<20))
	if err != nil {
		return nil, nil, err
	}
	status, err := etcdserverpb.NewMaintenanceClient(channel).Status(ctx, &etcdserverpb.StatusRequest{})
	if err != nil {
		return nil, nil, errors.Join(err, channel.Close())
	}
	return &etcdConnection{channel, etcdserverpb.NewKVClient(channel)}, status, nil
}

func (d *etcdDriver) openConnection(ctx context.Context, connectionIndex, _ int) (connection, error) {
	memberIndex := d.leaderIndex
	if d.config.Settings["spread_connections"] != 0 {
		memberIndex = connectionIndex % replicaCount
	}
	opened, _, err := dialEtcd(ctx, d.config.ClientAddresses[memberIndex], connectionIndex)
	return opened, err
}

// countCommitted uses the revision, which each Put increments by one.
func (d *etcdDriver) countCommitted(ctx context.Context) (uint64, error) {
	response, err := d.control.client.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("unused")})
	if err != nil {
		return 0, err
	}
	return uint64(response.Header.Revision - d.initialRevision), nil
}

func (d *etcdDriver) close() { d.control.close() }

type etcdConnection struct {
	channel *grpc.ClientConn
	client  etcdserverpb.KVClient
}

func (c *etcdConnection) submitRequest(ctx context.Context, id requestID, payload []byte) (uint64, error) {
	response, err := c.client.Put(ctx,
		&etcdserverpb.PutRequest{Key: binary.BigEndian.AppendUint32(nil, id.workerIndex), Value: payload})
	if err != nil {
		return 0, err
	}
	revision := response.GetHeader().GetRevision()
	if revision <= 0 {
		return 0, fmt.Errorf("%w: revision %d", errInvalidAcknowledgement, revision)
	}
	return uint64(revision), nil
}

func (c *etcdConnection) close() { _ = c.channel.Close() }
