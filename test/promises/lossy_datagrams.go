package main

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/palomar-seats/packlog/client"
)

// startDatagramProxy forwards TCP and UDP to a gateway until ctx ends.
func startDatagramProxy(ctx context.Context, host, targetAddress string) (*proxy, error) {
	started, err := startProxy(ctx, host, targetAddress, new(link), new(link))
	if err != nil {
		return nil, err
	}
	address := started.listener.Addr().String()
	listener, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go forwardRequestDatagrams(ctx, listener, targetAddress)
	return started, nil
}

const maxDatagramBytes = 2048

func forwardRequestDatagrams(ctx context.Context, listener *net.UDPConn, targetAddress string) {
	targets, buffer := map[netip.AddrPort]net.Conn{}, make([]byte, maxDatagramBytes)
	for {
		byteCount, source, err := listener.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		target := targets[source]
		if target == nil {
			target, err = net.Dial("udp", targetAddress)
			if err != nil {
				continue
			}
			targets[source] = target
			context.AfterFunc(ctx, func() { target.Close() })
			go forwardReplyDatagrams(ctx, listener, target, source)
		}
		sendUnreliably(buffer[:byteCount], target.Write)
	}
}

func forwardReplyDatagrams(ctx context.Context, listener *net.UDPConn, target net.Conn, source netip.AddrPort) {
	write := func(packet []byte) (int, error) { return listener.WriteToUDPAddrPort(packet, source) }
	for buffer := make([]byte, maxDatagramBytes); ctx.Err() == nil; {
		if byteCount, err := target.Read(buffer); err == nil {
			sendUnreliably(buffer[:byteCount], write)
		}
	}
}

// sendUnreliably drops 10% of the packets, duplicates 10%, and delays each copy by up to 5 ms.
func sendUnreliably(packet []byte, write func([]byte) (int, error)) {
	packet = bytes.Clone(packet)
	for range []int{0, 2, 1}[min(rand.IntN(10), 2)] {
		time.AfterFunc(rand.N(5*time.Millisecond), func() { _, _ = write(packet) }) // An error is one more loss.
	}
}

// loseDatagrams pipelines requests over lossy UDP paths while each gateway pauses repeatedly. All must succeed.
func (f *injector) loseDatagrams() {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	config := f.load.getClientConfig()
	config.Addresses, config.Transport, config.DisableDiscovery = nil, client.TransportUDP, true
	for _, gateway := range f.endpoints.Gateways {
		started, err := startDatagramProxy(ctx, f.subnet+".1", gateway.Client)
		f.setError(err)
		if err != nil {
			return
		}
		config.Addresses = append(config.Addresses, started.listener.Addr().String())
	}
	const clientCount = 16
	loadContext, stopLoad := context.WithCancel(ctx)
	clientErrors := make(chan error)
	for range clientCount {
		go func() {
			session, err := f.load.newSession(config)
			if err == nil {
				err = f.submitBursts(loadContext, session, f.load.newClientIndex(), "")
				session.Close()
			}
			clientErrors <- err
		}()
	}
	for index := range 2 * gatewayCount {
		f.stutterNodes(f.replicaCount + index%gatewayCount)
	}
	stopLoad()
	for range clientCount {
		f.setError(<-clientErrors)
	}
}

// submitBursts completes bursts of requests until ctx ends or a request fails. credential is as in request.
func (f *injector) submitBursts(
	ctx context.Context, session writeSession, clientIndex int, credential string,
) (err error) {
	events := f.load.newGenerator()
	for err == nil && sleepFor(ctx, 20*time.Millisecond) {
		waits := make([]func() error, 1+events.IntN(16))
		for index := range waits {
			waits[index] = f.load.submitRecorded(f.ctx, session,
				&request{Client: clientIndex, Events: events.drawRequest(true), Credential: credential})
		}
		for _, waitForOutcome := range waits {
			err = errors.Join(err, waitForOutcome())
		}
	}
	return err
}
