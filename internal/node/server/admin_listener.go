package server

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// adminReadTimeout bounds the TLS handshake and each request. Responses
	// have no timeout, because a backup can take minutes.
	adminReadTimeout   = 5 * time.Second
	adminIdleTimeout   = 30 * time.Second
	maxAdminHeaderSize = 8 << 10
)

// startAdminListener serves only the liveness check until addAdminRoutes.
func (p *process) startAdminListener() error {
	listener, err := p.listen(p.addresses.AdminAddress)
	if err != nil {
		return fmt.Errorf("admin_address: %w", err)
	}
	listener = httpserver.LimitConnections(listener, p.descriptors.adminCount)
	if p.credentials != nil {
		listener = tls.NewListener(listener, p.credentials.NewAdminListenerTLSConfig())
	}
	httpServer := &http.Server{
		Handler:     httpserver.RestrictHost(&p.adminHandler, p.getRequiredHostName(p.addresses.AdminAddress)),
		ReadTimeout: adminReadTimeout, IdleTimeout: adminIdleTimeout, MaxHeaderBytes: maxAdminHeaderSize,
		// Callers provoke these messages, for example with a failed handshake.
		ErrorLog:  slog.NewLogLogger(p.Logger.Handler(), slog.LevelDebug),
		ConnState: p.countAdminConnection, ConnContext: httpserver.TrackAuthentication,
	}
	go func() {
		if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			p.Logger.Error("the admin listener stopped", "error", err)
		}
	}()
	p.closers = append(p.closers, func() { _ = httpServer.Close() })
	return nil
}

func (p *process) countAdminConnection(connection net.Conn, state http.ConnState) {
	httpserver.TrackConnectionState(connection, state)
	switch state {
	case http.StateNew:
		p.adminConnectionCount.Add(1)
	case http.StateClosed:
		p.adminConnectionCount.Add(-1)
	default:
	}
}

func (p *process) addAdminRoutes() {
	options := admin.HandlerOptions{
		Cluster: p.Cluster, Node: p.id, Credentials: p.credentials, GetStatus: p.getStatus,
		ProbeCommit:   p.gateway.ProbeCommit,
		GetResultName: p.Application.GetResultName, HasProfiler: p.HasProfiler, Logger: p.Logger,
	}
	if p.replica != nil {
		options.Replica = p.replica
	}
	handler := admin.NewHandler(options)
	handler.AddUsageRoute()
	p.addRegistryRoute(handler)
	if p.replica != nil {
		addHistoryRoutes(handler, p.replica)
		addCopyRoutes(handler, p.replica)
		p.addGatewayDirectory(handler)
		handler.AddRoute("GET "+arrayHashesPath+"{op}", credentials.Role.CanMonitor, p.replica.serveArrayHashes)
	}
	if p.replica != nil && p.Application.AnswerQuery != nil {
		handler.AddNodeRoute("GET "+stateReadPath, p.serveStateRead)
	}
	if p.Application.NewMonitorRoutes != nil {
		for pattern, serve := range p.Application.NewMonitorRoutes(p.newApplicationNode()) {
			handler.AddRoute(pattern, credentials.Role.CanMonitor, serve)
		}
	}
	p.adminHandler.SetHandler(handler)
}

func (p *process) getStatus() *admin.NodeStatus {
	status := &admin.NodeStatus{
		Node: p.id, ClusterID: p.Cluster.ClusterID, Version: admin.GetVersion(), StartTime: p.startTime,
		Application:         p.Application.Name,
		Release:             admin.Release,
		LinkVersions:        wire.GetSupportedLinkVersions(),
		Gateway:             p.gateway.GetStatistics(),
		HTTP:                p.httpServer.GetStatistics(),
		GatewayHistoryID:    cmp.Or(p.gateway.uplink.GetHistoryID(), p.forkID),
		UptimeSeconds:       time.Since(p.startTime).Seconds(),
		DroppedLogLineCount: p.LogQueue.GetDroppedLineCount(),
		PendingChanges:      p.Cluster.GetPendingChanges(p.id),
		ListedReplicaCount:  len(p.Cluster.GetCurrent().Replicas),
	}
	status.ConnectionPools = p.getConnectionPools(status.Gateway.ConnectionCount)
	select {
	case <-p.stopping:
		status.IsStopping = true
	default:
	}
	if p.credentials != nil {
		status.CertificateExpiry = p.credentials.GetCertificateExpiry()
		status.Registry = new(p.credentials.GetRegistryVersion())
	}
	if err := p.checkRegistry(); err != nil {
		status.RegistryError = err.Error()
	}
	status.AdminSilenceSeconds = time.Duration(p.adminSilence.Load()).Seconds()
	if divergence := p.divergence.Load(); divergence != nil {
		status.Divergence = *divergence
	}
	if reloadError := p.reloadError.Load(); reloadError != nil {
		status.ReloadError = *reloadError
	}
	if p.replica != nil {
		status.Replica, status.Disk = new(p.replica.GetStatus()), new(p.measureDisk())
		status.RegisteredGateways = p.Cluster.GetCurrent().RegisteredGateways
	}
	return status
}
