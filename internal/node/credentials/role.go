// Package credentials creates and checks the identities of a cluster.
//
// Nodes authenticate each other with mutual TLS: a certificate of the cluster's
// authority names one replica or gateway. Clients have no certificate, so they
// cannot open a peer connection. They verify the server's certificate and then
// present a random token, whose hash and role are listed in the registry.
//
// A credentials directory contains:
//
//	authority.crt             public; every node needs it
//	authority.key             secret; signs node certificates and changes of the registry
//	servers.crt               public; the node certificates that are not revoked, for HTTP callers
//	registry.toml             token hashes and revoked certificates; every node needs it
//	registry.changes          signed changes, which override registry.toml; nodes pass them on
//	replica-0.pem, ...        secret; certificate and key of one node
//	clients/NAME.credential   secret; one token, authority.crt and the revoked certificates
package credentials

import "fmt"

// Role is the permission set of a client credential. The zero value permits
// nothing.
type Role uint8

// The roles.
const (
	// RoleConsumer reads the log, status and metrics, and changes no reservation.
	RoleConsumer Role = iota + 1
	// RoleSales sends unprivileged requests: hold, confirm, release, lookup.
	RoleSales
	// RoleAdmin may do everything, including privileged events and operator calls.
	RoleAdmin
	// RoleMonitor reads status, metrics and the status page, which hold no customer data.
	RoleMonitor

	roleLimit
)

var roleNames = [roleLimit]string{
	RoleConsumer: "consumer", RoleSales: "sales", RoleAdmin: "admin", RoleMonitor: "monitor",
}

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	for role := RoleConsumer; role < roleLimit; role++ {
		if roleNames[role] == name {
			return role, nil
		}
	}
	return 0, fmt.Errorf("role is %q, expected sales, consumer, monitor or admin", name)
}

func (r Role) isValid() bool { return r >= RoleConsumer && r < roleLimit }

// String returns the role's name.
func (r Role) String() string {
	if !r.isValid() {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return roleNames[r]
}

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRole(string(text))
	return err
}

// CanSendRequests reports whether the role may open a session and send requests.
func (r Role) CanSendRequests() bool { return r == RoleSales || r == RoleAdmin }

// CanLookUp reports whether the role may send queries.
func (r Role) CanLookUp() bool { return r.CanSendRequests() || r.CanReadLog() }

// CanMonitor reports whether the role may read status, metrics and the status page.
func (r Role) CanMonitor() bool { return r == RoleMonitor || r.CanReadLog() }

// CanReadLog reports whether the role may read the change feed.
func (r Role) CanReadLog() bool { return r == RoleConsumer || r == RoleAdmin }

// IsPrivileged reports whether the role may send privileged events and make
// operator calls.
func (r Role) IsPrivileged() bool { return r == RoleAdmin }
