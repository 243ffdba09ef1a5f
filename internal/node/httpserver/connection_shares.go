package httpserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
)

// connectionShares divides a part of a listener's connections among the credentials, and keeps the rest for the holders
// of a certificate and for handshakes.
type connectionShares struct {
	// maxCount bounds the connections of all credentials, and maxPrivilegedCount does that if an admin adds one.
	maxCount, maxPrivilegedCount int

	mutex  sync.Mutex
	owners map[*budgetConnection]string
	// connections has those of each owner, oldest first.
	connections map[string][]*budgetConnection
}

func newConnectionShares(listenerCount int) *connectionShares {
	return &connectionShares{
		maxCount: listenerCount * 3 / 4, maxPrivilegedCount: listenerCount * 7 / 8,
		owners: map[*budgetConnection]string{}, connections: map[string][]*budgetConnection{},
	}
}

// assignConnection counts connection for owner, or for nobody if owner is "". The caller closes victim, if any.
func (s *connectionShares) assignConnection(
	connection *budgetConnection, owner string, isPrivileged bool,
) (victim *budgetConnection, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.owners[connection] == owner {
		return nil, nil
	}
	if s.removeConnection(connection); owner == "" || connection.isClosed.Load() {
		return nil, nil
	}
	if count := len(s.owners); count >= s.maxPrivilegedCount || !isPrivileged && count >= s.maxCount {
		if victim = s.findVictim(owner); victim == nil {
			return nil, fmt.Errorf("credential %q has its share of the %d admin connections of this node", owner, count)
		}
		s.removeConnection(victim)
	}
	s.owners[connection], s.connections[owner] = owner, append(s.connections[owner], connection)
	return victim, nil
}

// findVictim selects a connection of the credential that has the most. It takes an idle one only from a credential
// with as many as owner, and an active one only from a credential that then still has as many.
func (s *connectionShares) findVictim(owner string) (victim *budgetConnection) {
	ownCount, victimCount := len(s.connections[owner]), 0
	for _, connections := range s.connections {
		count := len(connections)
		if count <= victimCount || count < ownCount {
			continue
		}
		if index := slices.IndexFunc(connections, (*budgetConnection).isAwaitingRequest); index >= 0 {
			victim, victimCount = connections[index], count
		} else if count >= ownCount+2 {
			victim, victimCount = connections[count-1], count
		}
	}
	return victim
}

// removeConnection needs s.mutex.
func (s *connectionShares) removeConnection(connection *budgetConnection) {
	owner, exists := s.owners[connection]
	if !exists {
		return
	}
	delete(s.owners, connection)
	s.connections[owner] = slices.DeleteFunc(s.connections[owner],
		func(other *budgetConnection) bool { return other == connection })
	if len(s.connections[owner]) == 0 {
		delete(s.connections, owner)
	}
}

func (c *budgetConnection) isAwaitingRequest() bool { return c.isBetweenRequests.Load() }

// releaseShare follows the setting of c.isClosed.
func (c *budgetConnection) releaseShare() {
	if c.shares != nil {
		_, _ = c.shares.assignConnection(c, "", false) // Only an owner can be refused.
	}
}

// TrackConnectionState is part of the ConnState of a server on a listener of LimitConnections.
func TrackConnectionState(connection net.Conn, state http.ConnState) {
	getConnection(attachConnection(context.Background(), connection)).isBetweenRequests.Store(state == http.StateIdle)
}

// ClaimConnection counts the connection of the authorized request with ctx for the credential credentialName, which is
// "" for the holder of a certificate. After an error, the caller refuses the request and closes the connection.
func ClaimConnection(ctx context.Context, credentialName string, isPrivileged bool) error {
	connection, isTracked := ctx.Value(anonymityKey{}).(*budgetConnection)
	if !isTracked {
		return nil
	}
	connection.isBetweenRequests.Store(false) // A pipelined request causes no http.StateActive.
	victim, err := connection.shares.assignConnection(connection, credentialName, isPrivileged)
	if victim != nil {
		_ = victim.Close() // It fails only if the connection is closed already.
	}
	if err == nil {
		connection.endAnonymity()
	}
	return err
}
