package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/client"
)

// revocationDelay is the documented time in which a node closes the connections of a changed credential.
const revocationDelay = time.Second

// changeRole edits the registry, which all nodes share, and returns when they all have loaded it.
func (f *injector) changeRole(name, oldRole, newRole string) {
	path := f.getPath("credentials/registry.toml")
	formatEntry := func(role string) []byte { return fmt.Appendf(nil, "name = '%s'\nrole = '%s'", name, role) }
	text, err := os.ReadFile(path)
	if !bytes.Contains(text, formatEntry(oldRole)) {
		f.setError(errors.Join(err, fmt.Errorf("%s lacks the entry %q", path, formatEntry(oldRole))))
		return
	}
	text = bytes.Replace(text, formatEntry(oldRole), formatEntry(newRole), 1)
	f.setError(errors.Join(os.WriteFile(path+".new", text, 0o600), os.Rename(path+".new", path)))
	f.waitUntilHealthy()
}

// resumeConnections runs resumeUntilDenied with a role that may not write, and with a revocation.
func (f *injector) resumeConnections() {
	f.resumeUntilDenied(func(name string) { f.changeRole(name, "sales", "monitor") })
	f.resumeUntilDenied(func(name string) {
		f.runCommand(f.binaryPath, "credentials", "revoke", name, "--config", f.getPath("cluster.toml"))
		f.waitUntilHealthy()
	})
}

// resumeUntilDenied pipelines requests over a lossy UDP path to one gateway. All must succeed across two role changes,
// which close the connection, and across a restart of the gateway, which invalidates the client's ticket. After
// denyAccess, the ticket must admit no request.
func (f *injector) resumeUntilDenied(denyAccess func(credentialName string)) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	clientIndex := f.load.newClientIndex()
	name := fmt.Sprintf("client-%d", clientIndex)
	f.runCommand(f.binaryPath, "credentials", "add", name, "--config", f.getPath("cluster.toml"),
		"--reservations", "any", "--channel", "0")
	f.waitUntilHealthy()
	gatewayProxy, err := startDatagramProxy(ctx, f.subnet+".1", f.endpoints.Gateways[0].Client)
	f.setError(err)
	if f.err != nil {
		return
	}
	config := f.load.getClientConfig()
	config.Addresses, config.DisableStandby = []string{gatewayProxy.listener.Addr().String()}, true
	config.Transport, config.CredentialFile = client.TransportUDP, f.getPath("credentials/clients/"+name+".credential")
	session, err := f.load.connectSession(ctx, config)
	f.setError(err)
	if err != nil {
		return
	}
	defer session.Close()

	loadContext, stopLoad := context.WithCancel(ctx)
	loadError := make(chan error)
	go func() { loadError <- f.submitBursts(loadContext, session, clientIndex, name) }()
	for _, closeConnection := range []func(){
		func() { f.changeRole(name, "sales", "admin") },
		func() { f.stopNodes(syscall.SIGKILL, f.replicaCount); f.startNodes(f.replicaCount) },
		func() { f.changeRole(name, "admin", "sales") },
	} {
		f.requireReconnection(session, closeConnection)
	}
	stopLoad()
	f.setError(<-loadError)
	// Every handshake needs a TCP connection.
	dialCount, handshakeCount := session.GetStatistics().DialCount, gatewayProxy.connectionCount.Load()
	log.Printf("%s made %d dials with %d handshakes", name, dialCount, handshakeCount)
	if dialCount < handshakeCount+2 {
		f.setError(fmt.Errorf("%d of %d dials had a handshake, expected 2 without one", handshakeCount, dialCount))
	}

	denyAccess(name)
	sleepFor(ctx, revocationDelay)
	denied := &request{Client: clientIndex, Events: f.load.newGenerator().addMarker(nil), IsUnauthorized: true}
	err = f.load.submitRecorded(ctx, session, denied)()
	if !errors.Is(err, client.ErrAccessDenied) {
		f.setError(errors.Join(fmt.Errorf("expected ErrAccessDenied for credential %s", name), err))
	}
}

// requireReconnection calls closeConnection, and waits until session has dialed and then has been served.
func (f *injector) requireReconnection(session writeSession, closeConnection func()) {
	initialDialCount := session.GetStatistics().DialCount
	closeConnection()
	f.setError(waitUntil(f.ctx, "the client dials", func() bool {
		return session.GetStatistics().DialCount > initialDialCount || f.err != nil
	}))
	initialReplyCount := session.GetStatistics().Latency.GetCount()
	f.setError(waitUntil(f.ctx, "the client is served after its dial", func() bool {
		return session.GetStatistics().Latency.GetCount() > initialReplyCount || f.err != nil
	}))
}
