package main

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const (
	aeronName        = "aeron"
	aeronLeaderIndex = 0
)

//go:embed AeronReplica.java
var aeronReplicaSource []byte

func init() {
	knownPeers[aeronName] = peer{
		name: aeronName,
		// See journal/checks/330-aeron-comparison.md and journal/checks/413-aeron-rounds.md.
		defaultSettings: settings{
			"gateway_loops": 10,
			"mtu":           61440,
			// 1 makes idle threads yield instead of sleep, which needs about 24 free cores.
			"yield": 0,
		},
		usesSharedMemory: true,
		prepareCommand:   prepareAeronCommand,
		openDriver:       openAeronDriver,
	}
}

func getPort(address string) string { return address[strings.LastIndex(address, ":")+1:] }

// listAeronEndpoints returns a member's ingress, consensus, log, catch-up and archive endpoints.
func listAeronEndpoints(peerAddress string) (endpoints []string) {
	for index := range 5 {
		endpoints = append(endpoints, fmt.Sprintf("127.0.1.%d:%s", 1+index, getPort(peerAddress)))
	}
	return endpoints
}

func prepareAeronCommand(_ context.Context, classpath string, config replicaConfig) ([]string, error) {
	var members []string
	for index, address := range config.PeerAddresses {
		members = append(members, strconv.Itoa(index)+","+strings.Join(listAeronEndpoints(address), ","))
	}
	idleStrategy := "sleep-ns"
	if config.Settings["yield"] != 0 {
		idleStrategy = "yield"
	}
	memoryDirectory := filepath.Join(config.SharedMemoryDirectory, strconv.Itoa(config.Index))
	sourcePath := filepath.Join(config.DataDirectory, "AeronReplica.java")
	return []string{
		"java", "-cp", classpath, "-Xms1g", "-Xmx1g", "-XX:+UseParallelGC", "-XX:-UsePerfData",
		"-XX:+UnlockExperimentalVMOptions", "-XX:+TrustFinalNonStaticFields",
		"--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED", "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
		"-Djava.net.preferIPv4Stack=true", "-Dagrona.disable.bounds.checks=true",

		"-Daeron.dir=" + memoryDirectory + "/driver", "-Daeron.threading.mode=DEDICATED",
		"-Daeron.socket.so_sndbuf=4m", "-Daeron.socket.so_rcvbuf=4m", "-Daeron.rcv.initial.window.length=4m",
		"-Daeron.term.buffer.sparse.file=true", "-Daeron.perform.storage.checks=false",
		"-Daeron.ipc.term.buffer.length=16m",
		"-Daeron.sender.idle.strategy=" + idleStrategy, "-Daeron.receiver.idle.strategy=" + idleStrategy,

		"-Daeron.archive.dir=" + config.DataDirectory + "/archive",
		"-Daeron.archive.mark.file.dir=" + memoryDirectory + "/archive",
		"-Daeron.archive.file.sync.level=1", "-Daeron.archive.catalog.file.sync.level=1",
		"-Daeron.archive.file.io.max.length=4m", "-Daeron.archive.threading.mode=DEDICATED",
		"-Daeron.archive.recorder.idle.strategy=" + idleStrategy, "-Daeron.archive.recording.events.enabled=false",
		"-Daeron.archive.control.channel=aeron:udp?endpoint=" +
			listAeronEndpoints(config.PeerAddresses[config.Index])[4],
		"-Daeron.archive.replication.channel=aeron:udp?endpoint=127.0.0.1:0",

		"-Daeron.cluster.dir=" + config.DataDirectory + "/cluster",
		"-Daeron.cluster.mark.file.dir=" + memoryDirectory + "/cluster",
		"-Daeron.cluster.file.sync.level=1", "-Daeron.cluster.idle.strategy=" + idleStrategy,
		"-Daeron.cluster.members=" + strings.Join(members, "|"),
		"-Daeron.cluster.member.id=" + strconv.Itoa(config.Index),
		"-Daeron.cluster.appointed.leader.id=" + strconv.Itoa(aeronLeaderIndex),
		"-Daeron.cluster.ingress.channel=aeron:udp", "-Daeron.cluster.ingress.ipc.allowed=true",
		"-Daeron.cluster.log.channel=aeron:udp?term-length=64m|mtu=" + strconv.Itoa(config.Settings["mtu"]),
		"-Daeron.cluster.replication.channel=aeron:udp?endpoint=127.0.0.1:0",
		// The gateways send no keep-alive messages.
		"-Daeron.cluster.session.timeout=3600s", "-Daeron.cluster.max.sessions=64",
		"-Daeron.cluster.election.status.interval=20ms",

		sourcePath, getPort(config.ClientAddresses[config.Index]), strconv.Itoa(config.Settings["gateway_loops"]),
	}, os.WriteFile(sourcePath, aeronReplicaSource, 0o600)
}

type aeronDriver struct{ addresses [replicaCount]string }

// openAeronDriver relies on the leader opening its listener only after its election.
func openAeronDriver(ctx context.Context, config clusterConfig) (driver, error) {
	result := &aeronDriver{config.ClientAddresses}
	_, err := result.countCommitted(ctx)
	return result, err
}

func (d *aeronDriver) openConnection(ctx context.Context, connectionIndex, inFlightCount int) (connection, error) {
	return dialTCP(ctx, d.addresses[aeronLeaderIndex], connectionIndex, inFlightCount)
}

// countCommitted waits until all replicas have applied the same number of requests, because
// Aeron's flow control follows the fastest follower and can disconnect the other one.
func (d *aeronDriver) countCommitted(ctx context.Context) (uint64, error) {
	for {
		var counts [replicaCount]uint64
		for index, address := range d.addresses {
			count, err := queryAppliedCount(ctx, address)
			if err != nil {
				return 0, err
			}
			counts[index] = count
		}
		if counts[0] == counts[1] && counts[0] == counts[2] {
			return counts[0], nil
		}
		if err := sleepFor(ctx, 50*time.Millisecond); err != nil {
			return 0, fmt.Errorf("the replicas have applied %v requests, expected equal counts: %w", counts, err)
		}
	}
}

func (d *aeronDriver) close() {}
