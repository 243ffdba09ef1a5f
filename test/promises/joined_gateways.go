package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// joinGatewaysDuring doubles the gateways while action runs. Each added one gets a writer that knows no other address.
// One then leaves by SIGTERM and one by SIGKILL, and those writers must still be served.
func (f *injector) joinGatewaysDuring(action func()) {
	flags := []string{"--join", strings.Join(f.endpoints.adminAddresses, ","), "--base-port", "17400"}
	if f.usesTLS {
		if _, err := os.Stat(f.getPath("credentials/gateway-shared.pem")); err != nil {
			f.runCommand(f.binaryPath, "credentials", "renew", "gateway-shared", "--config", f.getPath("cluster.toml"))
		}
		flags = append(flags, "--credentials-dir", f.getPath("credentials"))
	}
	// These take a replica's cluster file, and so share its links.
	joined := &cluster{options: f.options, directory: f.directory, stopProxies: func() {}}
	defer func() { joined.closeCluster(); f.setError(joined.err) }()
	getHost := func(index int) string { return fmt.Sprintf("%s.%d", f.subnet, 20+index) }
	for index := range gatewayCount {
		joined.nodes = append(joined.nodes, &node{role: "gateway", index: gatewayCount + index})
		joined.startProcess(joined.nodes[index], append(flags, "--host", getHost(index))...)
	}
	f.setError(waitUntil(f.ctx, "the status lists the joined gateways", func() bool {
		joined.verifyProcesses()
		return len(f.getStatus().Gateways) == 2*gatewayCount || joined.err != nil
	}))
	var sessions []writeSession
	for index := range gatewayCount {
		config, events := f.load.getClientConfig(), f.load.newGenerator()
		config.Addresses = []string{getHost(index) + ":17401"}
		session, err := f.load.connectSession(f.ctx, config)
		if f.setError(err); err != nil {
			return
		}
		defer session.Close()
		sessions = append(sessions, session)
		f.load.startWriter(writer{config, f.load.newClientIndex(), venueRequestRate, events, func() *request {
			return &request{Events: events.drawRequest(true)}
		}})
	}
	requireReplies := func() {
		for _, session := range sessions {
			events := f.load.newGenerator().addMarker(nil)
			f.setError(f.load.submitRequest(f.ctx, session, f.load.newClientIndex(), events)())
		}
	}
	action()
	requireReplies()
	joined.verifyProcesses()
	joined.stopNodes(syscall.SIGTERM, 0)
	joined.stopNodes(syscall.SIGKILL, 1)
	requireReplies()
}

// gatewayListDelay exceeds the two seconds in which docs/guide/operations.md says that all nodes list a gateway.
const gatewayListDelay = 3 * time.Second

// killPrimaryAndGateways first lets the clients learn the joined gateways if no configured address remains.
func (f *injector) killPrimaryAndGateways() {
	isConfigured := func(backup *node) bool { return backup.index < f.load.options.replicaCount }
	if !slices.ContainsFunc(f.getNodes(f.replicas[1:]), isConfigured) {
		sleepFor(f.ctx, gatewayListDelay)
	}
	f.stopNodes(syscall.SIGKILL, f.replicas[0], f.replicaCount, f.replicaCount+1)
	f.requireService()
	f.startStoppedNodes()
}
