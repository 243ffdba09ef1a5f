package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	natsStreamName = "log"
	natsSubject    = "log"
)

func init() {
	knownPeers["nats"] = peer{
		name: "nats",
		defaultSettings: settings{
			"gogc": 100,
			// 1 sends a Nats-Msg-Id with each request, which enables deduplication.
			"deduplicate": 0,
			// 1 distributes the connections over all servers instead of the stream leader alone.
			"spread_connections": 0,
		},
		runReplica: runNATSReplica,
		openDriver: openNATSDriver,
	}
}

func runNATSReplica(config replicaConfig) error {
	clientAddress := netip.MustParseAddrPort(config.ClientAddresses[config.Index])
	peerAddress := netip.MustParseAddrPort(config.PeerAddresses[config.Index])
	instance, err := server.NewServer(&server.Options{
		ServerName: strconv.Itoa(config.Index),
		Host:       clientAddress.Addr().String(),
		Port:       int(clientAddress.Port()),
		Cluster:    server.ClusterOpts{Name: "peers", Host: peerAddress.Addr().String(), Port: int(peerAddress.Port())},
		Routes:     server.RoutesFromStr("nats://" + strings.Join(config.PeerAddresses[:], ",nats://")),
		JetStream:  true,
		StoreDir:   config.DataDirectory,
		SyncAlways: true, // sync_interval: always
		NoSigs:     true,
	})
	if err != nil {
		return err
	}
	instance.ConfigureLogger()
	instance.Start()
	instance.WaitForShutdown()
	return errors.New("nats-server shut down")
}

type natsDriver struct {
	config      clusterConfig
	control     *nats.Conn
	stream      jetstream.Stream
	leaderIndex int
}

func openNATSDriver(ctx context.Context, config clusterConfig) (driver, error) {
	control, err := nats.Connect(config.ClientAddresses[0], nats.NoReconnect())
	if err != nil {
		return nil, err
	}
	result := &natsDriver{config: config, control: control}
	if err := result.createStream(ctx); err != nil {
		control.Close()
		return nil, err
	}
	return result, nil
}

func (d *natsDriver) createStream(ctx context.Context) error {
	// A request that precedes the election of the metadata leader gets no reply.
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/4)
	defer cancel()
	manager, err := jetstream.New(d.control)
	if err != nil {
		return err
	}
	d.stream, err = manager.CreateStream(ctx, jetstream.StreamConfig{
		Name: natsStreamName, Subjects: []string{natsSubject}, Replicas: replicaCount, Storage: jetstream.FileStorage,
	})
	if err != nil {
		return err
	}
	clusterInfo := d.stream.CachedInfo().Cluster
	if clusterInfo == nil || len(clusterInfo.Replicas) != replicaCount-1 {
		return fmt.Errorf("stream %q does not have %d replicas", natsStreamName, replicaCount)
	}
	d.leaderIndex, err = strconv.Atoi(clusterInfo.Leader)
	return err
}

func (d *natsDriver) openConnection(_ context.Context, connectionIndex, _ int) (connection, error) {
	serverIndex := d.leaderIndex
	if d.config.Settings["spread_connections"] != 0 {
		serverIndex = connectionIndex % replicaCount
	}
	opened, err := nats.Connect(d.config.ClientAddresses[serverIndex],
		nats.NoReconnect(), nats.Timeout(startupTimeout), nats.SetCustomDialer(newDialer(connectionIndex)))
	return &natsConnection{opened, d.config.Settings["deduplicate"] != 0}, err
}

func (d *natsDriver) countCommitted(ctx context.Context) (uint64, error) {
	streamInfo, err := d.stream.Info(ctx)
	if err != nil {
		return 0, err
	}
	return streamInfo.State.Msgs, nil
}

func (d *natsDriver) close() { d.control.Close() }

type natsConnection struct {
	client         *nats.Conn
	sendsMessageID bool
}

func (c *natsConnection) submitRequest(ctx context.Context, id requestID, payload []byte) (uint64, error) {
	message := &nats.Msg{Subject: natsSubject, Data: payload}
	if c.sendsMessageID {
		message.Header = nats.Header{jetstream.MsgIDHeader: {strconv.FormatUint(id.toUint64(), 36)}}
	}
	reply, err := c.client.RequestMsgWithContext(ctx, message)
	if err != nil {
		return 0, err
	}
	var acknowledgement struct {
		jetstream.PubAck
		Error *jetstream.APIError `json:"error"`
	}
	err = json.Unmarshal(reply.Data, &acknowledgement)
	if err == nil && acknowledgement.Error != nil {
		return 0, acknowledgement.Error
	}
	if err != nil || acknowledgement.Stream != natsStreamName || acknowledgement.Sequence == 0 ||
		acknowledgement.Duplicate {
		return 0, fmt.Errorf("%w: %q", errInvalidAcknowledgement, reply.Data)
	}
	return acknowledgement.Sequence, nil
}

func (c *natsConnection) close() { c.client.Close() }
