package main

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"
)

// link is the direction from one node to another.
type link struct {
	isCut atomic.Bool
	delay atomic.Int64 // Nanoseconds before each write, which also limits the bandwidth.
	// dropsRepair discards the peer messages on repair links. It has no effect with TLS.
	dropsRepair atomic.Bool
}

// proxy carries the connections that one node dials to one replica. A cut link delivers nothing,
// not even the end of the stream, and delivers the delayed bytes when it is restored.
type proxy struct {
	listener          net.Listener
	outbound, inbound *link
	connectionCount   atomic.Uint64
}

// startProxy serves until ctx ends.
func startProxy(ctx context.Context, host, targetAddress string, outbound, inbound *link) (*proxy, error) {
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	p := &proxy{listener: listener, outbound: outbound, inbound: inbound}
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			p.connectionCount.Add(1)
			go p.serveConnection(ctx, source, targetAddress)
		}
	}()
	return p, nil
}

func (p *proxy) serveConnection(ctx context.Context, source net.Conn, targetAddress string) {
	defer source.Close()
	if !p.outbound.waitUntilRestored(ctx) {
		return
	}
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { defer cancel(); p.outbound.copyStream(ctx, target, p.outbound.filterRepair(source)) }()
	go func() { defer cancel(); p.inbound.copyStream(ctx, source, target) }()
	<-ctx.Done()
}

func (l *link) waitUntilRestored(ctx context.Context) bool {
	for l.isCut.Load() {
		if !sleepFor(ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}

func (l *link) copyStream(ctx context.Context, destination net.Conn, source io.Reader) {
	buffer := make([]byte, 64<<10)
	for {
		byteCount, err := source.Read(buffer)
		time.Sleep(time.Duration(l.delay.Load()))
		if !l.waitUntilRestored(ctx) || err != nil {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			return
		}
	}
}
