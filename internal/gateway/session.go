package gateway

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// keepAlivesPerTimeout is the number of refreshes that an idle client sends per session timeout.
const keepAlivesPerTimeout = 4

func (g *Gateway) handleHello(client *Client, frame wire.ClientFrame) error {
	hello, err := wire.ParseClientHello(frame)
	if errors.Is(err, wire.ErrClientVersion) {
		g.failClient(client, wire.ClientErrorVersion, err.Error())
		return nil
	} else if err != nil {
		return err
	}
	if err := g.options.CheckRegistry(); err != nil {
		g.failClient(client, wire.ClientErrorUnavailable, err.Error())
		return nil
	}
	client.credentialGeneration = g.options.Authenticator.GetGeneration()
	client.principal, err = g.options.Authenticator.Authenticate(hello.Token)
	if err == nil && !hello.IsStandby {
		g.evictStandbysFor(client)
	}
	switch clusterID := wire.ClusterID(hello.ClusterID); {
	case clusterID != wire.ClusterID{} && clusterID != g.options.ClusterID:
		if err == nil {
			g.sendLineage(client, &hello)
		}
		g.failClient(client, wire.ClientErrorWrongCluster,
			fmt.Sprintf("the client expects cluster %s, but the gateway belongs to cluster %s", clusterID,
				g.options.ClusterID))
	case hello.Application.Normalize() != g.options.Application.Normalize():
		g.failClient(client, wire.ClientErrorWrongCluster, fmt.Sprintf(
			"the client is for application %q, but the cluster runs %q", hello.Application, g.options.Application))
	case err != nil:
		g.failClient(client, wire.ClientErrorUnauthenticated, err.Error())
	case !client.principal.Role.CanSendRequests():
		g.failClient(client, wire.ClientErrorForbidden,
			fmt.Sprintf("credential %q has role %s, which may not send requests", client.principal.Name,
				client.principal.Role))
	case hello.Secret == [multibatch.SecretSize]byte{}:
		// Registration is idempotent by secret, so all clients with this defect would share one session.
		return fmt.Errorf("%w: the secret of the hello is all zero, expected %d random bytes", wire.ErrClientFrame,
			multibatch.SecretSize)
	case g.uplink.isLogFull.Load():
		g.failClient(client, wire.ClientErrorUnavailable, logFullText)
	case hello.IsStandby && (g.exceedsConnectionLimit(client) || g.isNearLimit(client)):
		g.evictStandby(client)
	case g.exceedsConnectionLimit(client):
		g.failClient(client, wire.ClientErrorTooManyConnections,
			"the gateway is at its connection limit (gateway.max_connection_count or the descriptor limit)")
	default:
		if client.lease, err = client.principal.AcquireLease(credentials.ResourceConnections); err != nil {
			g.failClient(client, wire.ClientErrorTooManyConnections, err.Error())
			return nil
		}
		g.unauthenticatedCount--
		client.state, client.secret = clientOpeningSession, hello.Secret
		client.isPrivileged, client.channel = client.principal.Role.IsPrivileged(), client.principal.Channel
		client.acceptsGateways, client.acceptsTopology = hello.AcceptsGateways, hello.AcceptsTopology
		client.acceptsHistory, client.acceptsRefusals = hello.AcceptsHistory, hello.AcceptsRefusals
		client.share = g.getShare(&client.principal)
		client.share.clientCount++
		if hello.IsStandby {
			g.markStandby(client)
		}
		g.openClientSession(client, hello.Session)
	}
	return nil
}

// sendLineage lets an authenticated client decide whether this cluster is a restore of the one that hello names.
func (g *Gateway) sendLineage(client *Client, hello *wire.ClientHello) {
	if hello.AcceptsLineage && g.options.GetLineageRoots != nil && client.principal.Role.CanSendRequests() &&
		hello.Application.Normalize() == g.options.Application.Normalize() {
		lineage := wire.ClientLineage{
			ClusterID: g.options.ClusterID, Roots: g.options.GetLineageRoots(),
			IsSuccessor: slices.Contains(g.options.ReplacedClusterIDs, hello.ClusterID),
		}
		g.sendFrame(client, wire.AppendClientLineage(g.frame[:0], lineage))
	}
}

func (g *Gateway) handlePing(client *Client, frame wire.ClientFrame) error {
	ping, err := wire.ParseClientPing(frame)
	if err != nil {
		return err
	}
	if ping.RefreshSession && client.state == clientReady && !client.isRefreshing {
		client.isRefreshing = true
		g.addClientBatch(client, multibatch.NewOpenSessionBatch(client.session, client.secret))
	}
	if !ping.IsStandby {
		g.sendPong(client)
		return nil
	}
	g.markStandby(client)
	latency := g.getRecentLatency() + client.share.peakWait.getLatency(g.now)
	g.sendFrame(client, wire.AppendClientPong(g.frame[:0], wire.ClientPong{
		PrimaryOutage: g.getPrimaryOutage(), RecentLatency: latency, HasLatency: true,
	}))
	return nil
}

// handleOpenSessionReply binds the connection to the committed session, or ends a refresh.
func (g *Gateway) handleOpenSessionReply(client *Client, reply *multibatch.Reply) {
	client.isRefreshing = false
	session, err := multibatch.ParseOpenSessionResult(reply.Results)
	switch {
	case client.registration == registrationProvisional && err == nil:
		client.registration = registrationConfirming
		g.addClientBatch(client, multibatch.NewOpenSessionBatch(session, client.secret))
	case client.registration == registrationConfirming && reply.Status == multibatch.StatusUnknownSession:
		g.openClientSession(client, 0)
	case reply.Status == multibatch.StatusUnknownSession:
		if frame := g.appendHistory(g.frame[:0], client); len(frame) > 0 && client.state == clientOpeningSession {
			g.sendFrame(client, frame)
		}
		g.failClient(client, wire.ClientErrorSessionExpired,
			"the session has expired or was closed, or its secret is wrong")
	case reply.Status == multibatch.StatusTableFull:
		g.failClient(client, wire.ClientErrorSessionTableFull, "the cluster has reached limits.max_session_count")
	case reply.Status == multibatch.StatusActorLimit:
		g.failClient(client, wire.ClientErrorSessionTableFull, fmt.Sprintf("credential %q has its max_sessions of %d",
			client.principal.Name, client.principal.GetPolicy().MaxSessionCount))
	case err != nil:
		g.failClient(client, wire.ClientErrorUnavailable,
			fmt.Sprintf("opening the session ended with status %s", reply.Status))
	case client.state == clientOpeningSession:
		client.state, client.session, client.registration = clientReady, session, registrationComplete
		g.sendGatewaysIfChanged(client)
		g.sendWelcome(client)
	}
}

func (g *Gateway) sendWelcome(client *Client) {
	welcome := wire.ClientWelcome{
		ClusterID:         g.options.ClusterID,
		Session:           client.session,
		KeepAliveInterval: g.options.SessionIdleTimeout / keepAlivesPerTimeout,
	}
	if g.options.Application.Normalize() != "" {
		welcome.HistoryID = g.uplink.GetHistoryID()
	}
	g.sendFrame(client, wire.AppendClientWelcome(g.appendHistory(g.frame[:0], client), welcome))
}

// appendHistory appends the history frame if client accepts it.
func (g *Gateway) appendHistory(buffer []byte, client *Client) []byte {
	if id := g.uplink.GetHistoryID(); client.acceptsHistory && !id.IsZero() {
		return wire.AppendClientHistory(buffer, id)
	}
	return buffer
}
