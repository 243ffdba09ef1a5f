package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strings"

	"golang.org/x/sync/singleflight"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	statusPath          = "/v1/status"
	checkpointPath      = "/v1/checkpoint"
	transferPrimaryPath = "/v1/transfer-primary"

	// probeParameter makes statusPath report a new probe.
	probeParameter = "probe"

	// targetHeader names the cluster and node that the caller means to reach, so
	// that an outdated cluster file cannot operate the wrong node. Calls that
	// change state require it, which also stops cross-site requests of browsers.
	targetHeader = changestream.TargetHeader
)

// ReplicaControl is the part of a running replica that operators call.
type ReplicaControl interface {
	RequestCheckpoint() error
	TransferPrimary(ctx context.Context) error
	ForceQuorum(parentID wire.HistoryID, options vsr.ForkOptions) error
	PrepareFork(parentID wire.HistoryID, selectedHead wire.Position, suspendsVoting bool) error
	FenceForkRequests() error
	HandleServedFork(id wire.HistoryID) error
	TrustState() error
	CorrectTime() error
	ProposeSystemOp(ctx context.Context, op system.Op) (*system.State, error)
	ChangeMembership(change wire.MembershipChange) error
	Bootstrap() error
	FindHistoryTraces() []string
	GetHistoryID() wire.HistoryID
}

// HandlerOptions describes the node that a handler serves.
type HandlerOptions struct {
	Cluster *config.Cluster
	Node    config.NodeID
	// Credentials is nil for a cluster without TLS.
	Credentials *credentials.Node
	GetStatus   func() *NodeStatus
	// ProbeCommit returns once a write without effect through the node's gateway is executed.
	ProbeCommit func(context.Context) error
	// GetResultName is that of packlog.Application.
	GetResultName func(firstByte uint8) string
	// Replica is nil on a standalone gateway.
	Replica ReplicaControl
	// HasProfiler serves net/http/pprof to admins.
	HasProfiler bool
	Logger      *slog.Logger
}

// Handler serves the admin listener of one node.
type Handler struct {
	options HandlerOptions
	mux     *http.ServeMux

	clusterStatusCalls singleflight.Group
}

// NewHandler returns the handler with all routes.
func NewHandler(options HandlerOptions) *Handler {
	h := &Handler{options: options, mux: http.NewServeMux()}
	prober := &prober{getStatus: options.GetStatus, probeCommit: options.ProbeCommit}
	h.mux.HandleFunc("GET "+livenessPath, func(writer http.ResponseWriter, _ *http.Request) {
		writeHealth(writer, true)
	})
	h.mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		writeHealth(writer, prober.getStatusWithSharedProbe().GetUnreadyReason() == "")
	})

	canMonitor, isAdmin := credentials.Role.CanMonitor, credentials.Role.IsPrivileged
	h.AddRoute("GET "+statusPath, canMonitor, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has(probeParameter) {
			writeJSON(writer, prober.getStatusWithNewProbe())
		} else {
			writeJSON(writer, options.GetStatus())
		}
	})
	h.AddRoute("GET /v1/cluster", canMonitor, h.serveClusterStatus)
	metricsHandler := newMetricsHandler(statusCollector{
		prober.getStatusWithSharedProbe, len(options.Cluster.GetVoters()), options.GetResultName,
	})
	h.AddRoute("GET /metrics", canMonitor, metricsHandler.ServeHTTP)
	h.addPageRoutes(canMonitor)

	if replica := options.Replica; replica != nil {
		h.addOperation(checkpointPath, func(context.Context) error { return replica.RequestCheckpoint() })
		h.addOperation(transferPrimaryPath, replica.TransferPrimary)
		h.AddRoute("POST "+forceQuorumPath, isAdmin, h.serveForceQuorum)
		h.AddRoute("POST "+prepareForkPath, isAdmin, h.servePrepareFork)
		h.addOperation(fenceForksPath, func(context.Context) error { return replica.FenceForkRequests() })
		h.AddRoute("POST "+servedForkPath, isAdmin, h.serveServedFork)
		h.addOperation(trustStatePath, func(context.Context) error { return replica.TrustState() })
		h.addOperation(correctTimePath, func(context.Context) error { return replica.CorrectTime() })
		h.AddRoute("POST "+systemOpsPath, isAdmin, h.serveSystemOp)
		h.AddRoute("POST "+catalogEditsPath, credentials.Role.CanReadLog, h.serveCatalogEdit)
		h.AddRoute("POST "+membersPath, isAdmin, h.serveMembershipChange)
		h.addBootstrapRoutes(replica)
	}
	if options.HasProfiler {
		h.AddRoute("GET /debug/pprof/", isAdmin, pprof.Index)
		h.AddRoute("GET /debug/pprof/profile", isAdmin, pprof.Profile)
		h.AddRoute("GET /debug/pprof/trace", isAdmin, pprof.Trace)
	}
	return h
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	setDefaultHeaders(writer)
	h.mux.ServeHTTP(writer, request)
}

func setDefaultHeaders(writer http.ResponseWriter) {
	// Only an authorized request keeps its connection; see AddRoute.
	writer.Header().Set("Connection", "close")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
}

// AddRoute serves an http.ServeMux pattern to the roles that isPermitted accepts.
func (h *Handler) AddRoute(pattern string, isPermitted func(credentials.Role) bool, serve http.HandlerFunc) {
	ownTarget := formatTarget(h.options.Cluster.ClusterID, h.options.Node)
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		principal, err := h.authenticate(request)
		target := request.Header.Get(targetHeader)
		changesState := request.Method != http.MethodGet && request.Method != http.MethodHead
		switch {
		case err != nil:
			writer.Header().Set("WWW-Authenticate", `Basic realm="packlog: use a credential's token as the password"`)
			http.Error(writer, err.Error(), http.StatusUnauthorized)
		case !isPermitted(principal.Role):
			http.Error(writer, fmt.Sprintf("credential %q has role %s, which may not call %s", principal.Name,
				principal.Role, pattern), http.StatusForbidden)
		case checkAdminScope(principal) != nil:
			http.Error(writer, checkAdminScope(principal).Error(), http.StatusForbidden)
		case target != ownTarget && (target != "" || changesState):
			http.Error(writer, fmt.Sprintf("this address belongs to %s, but the %s header is %q", ownTarget,
				targetHeader, target), http.StatusMisdirectedRequest)
		default:
			err := httpserver.ClaimConnection(request.Context(), getConnectionOwner(principal, request),
				principal.Role.IsPrivileged())
			if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
			if changesState && request.URL.Path != catalogEditsPath {
				h.options.Logger.Info("operator call", "path", request.URL.Path, "credential", principal.Name,
					"remote_address", request.RemoteAddr)
			}
			writer.Header().Del("Connection")
			ctx := changestream.WithCredentialName(request.Context(), getCallerName(principal, request))
			var lease *credentials.Lease
			if request.URL.Path == changestream.StreamPath {
				if lease, err = principal.AcquireLease(credentials.ResourceStreams); err != nil {
					http.Error(writer, err.Error(), http.StatusTooManyRequests)
					return
				}
				defer lease.Release()
			}
			serve(revocableWriter{writer, h.options.Credentials, principal, lease}, request.WithContext(ctx))
		}
	})
}

// AddNodeRoute is AddRoute for the holders of a certificate, and for admins.
func (h *Handler) AddNodeRoute(pattern string, serve http.HandlerFunc) {
	h.AddRoute(pattern, credentials.Role.CanReadLog, func(writer http.ResponseWriter, request *http.Request) {
		if principal, _ := h.authenticate(request); !principal.IsNode() && !principal.Role.IsPrivileged() {
			http.Error(writer, "only nodes and admins may call "+pattern, http.StatusForbidden)
			return
		}
		serve(writer, request)
	})
}

// checkAdminScope refuses a credential with a list of shows, because the routes of this listener cover all shows.
func checkAdminScope(principal credentials.Principal) error {
	if len(principal.GetPolicy().Shows) == 0 {
		return nil
	}
	return principal.NewScopeRefusal(errors.New("the admin address serves more than its shows; use the HTTP API"))
}

// getCallerName returns the name of the credential whose limits apply to request.
func getCallerName(principal credentials.Principal, request *http.Request) string {
	if name := request.Header.Get(changestream.CredentialNameHeader); name != "" && principal.IsNode() {
		return name
	}
	return principal.Name
}

// getConnectionOwner returns the credential for which request holds a connection. It returns "" for a node's own
// request, and in a cluster without TLS.
func getConnectionOwner(principal credentials.Principal, request *http.Request) string {
	if name := getCallerName(principal, request); principal.ID != 0 || name != principal.Name {
		return name
	}
	return ""
}

func (h *Handler) authenticate(request *http.Request) (credentials.Principal, error) {
	token := getToken(request)
	if token == "" && request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
		return h.options.Credentials.AuthenticateNode(request.TLS.PeerCertificates[0])
	}
	return h.options.Credentials.Authenticate([]byte(token))
}

// revocableWriter fails once its principal is revoked or restricted, because a response can be an endless stream.
type revocableWriter struct {
	http.ResponseWriter
	credentials *credentials.Node
	principal   credentials.Principal
	lease       *credentials.Lease
}

func (w revocableWriter) Write(data []byte) (int, error) {
	if !w.credentials.IsValid(w.principal) {
		return 0, credentials.ErrUnknownToken
	}
	if err := cmp.Or(checkAdminScope(w.principal), w.lease.ReleaseIfOverLimit()); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w revocableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (h *Handler) addOperation(path string, operate func(context.Context) error) {
	h.AddRoute("POST "+path, credentials.Role.IsPrivileged, func(writer http.ResponseWriter, request *http.Request) {
		if err := operate(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		}
	})
}

// serveClusterStatus asks the other nodes with this node's certificate. Concurrent callers share one result, so that
// they cannot take the connections that the other nodes reserve for certificates.
func (h *Handler) serveClusterStatus(writer http.ResponseWriter, request *http.Request) {
	status, _, _ := h.clusterStatusCalls.Do("", func() (any, error) {
		adminClient := NewClient(h.options.Cluster.GetCurrent(), h.options.Credentials.NewMonitorClient())
		defer adminClient.Close()
		return adminClient.GetClusterStatus(context.WithoutCancel(request.Context())), nil
	})
	writeJSON(writer, status)
}

// getToken accepts a bearer token or, for browsers, a Basic password.
func getToken(request *http.Request) string {
	if _, password, isBasic := request.BasicAuth(); isBasic {
		return password
	}
	return strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
}

func formatTarget(clusterID wire.ClusterID, id config.NodeID) string {
	return changestream.FormatTarget(clusterID, id.String())
}

// writeHealth reveals no detail, because health checks need no credential.
func writeHealth(writer http.ResponseWriter, isHealthy bool) {
	if !isHealthy {
		http.Error(writer, "not ready", http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

func writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the caller has disconnected.
}
