package gateway

import "github.com/palomar-seats/packlog/internal/protocol/multibatch"

// A credential's max_sessions must not count a session that no client can close. So its registration is provisional,
// and the gateway confirms it only if the client is still connected at its commit.
type registrationStep uint8

const (
	registrationComplete registrationStep = iota
	registrationProvisional
	registrationConfirming
)

func (c *Client) hasSessionLimit() bool { return c.principal.GetPolicy().MaxSessionCount != 0 }

// openClientSession registers a session if session is 0, and otherwise resumes it.
func (g *Gateway) openClientSession(client *Client, session uint64) {
	if session != 0 || !client.hasSessionLimit() {
		client.registration = registrationComplete
		g.addClientBatch(client, multibatch.NewOpenSessionBatch(session, client.secret))
		return
	}
	client.registration = registrationProvisional
	g.addClientBatch(client, multibatch.NewProvisionalSessionBatch(client.secret))
}

// closeRevokedSession ends a session that would count for the next token of the credential's name.
func (g *Gateway) closeRevokedSession(client *Client) {
	if client.state == clientReady && client.hasSessionLimit() {
		batch := multibatch.Batch{Kind: multibatch.KindCloseSession, Session: client.session}
		g.addBatch(batch, route{submission: &submission{}, kind: multibatch.KindCloseSession}, 0)
	}
}
