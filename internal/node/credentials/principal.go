package credentials

import (
	"strconv"
	"sync/atomic"
)

// Principal is an authenticated client.
type Principal struct {
	Name string
	// ID is the credential's multibatch.Batch.Actor. It is 0 for a node, and in a cluster without TLS.
	ID   uint32
	Role Role
	// Channel is 0 except in RoleSales.
	Channel uint8

	tokenHash string
	// account is set in a result of Authenticate.
	account *account
	// node is set in a result of AuthenticateNode.
	node *nodeIdentity
}

// account is what the connections of one credential share on a node. It outlasts changes of the registry.
type account struct {
	policy atomic.Pointer[Policy]
}

// IsNode reports whether the principal is a replica or a gateway.
func (p Principal) IsNode() bool { return p.node != nil }

// GetPolicy returns the credential's current policy, which is never nil. It costs one atomic load.
func (p Principal) GetPolicy() *Policy {
	if p.account == nil {
		return &unrestrictedPolicy
	}
	return p.account.policy.Load()
}

// WithPolicy returns a principal with a fixed policy, for an authenticator other than Node.
func (p Principal) WithPolicy(policy Policy) Principal {
	p.account = &account{}
	p.account.policy.Store(&policy)
	return p
}

// computeID returns the first 32 bits of a hexadecimal tokenHash, or 1 in place of 0.
func computeID(tokenHash string) uint32 {
	id, _ := strconv.ParseUint(tokenHash[:8], 16, 32) // No token matches a hash that is not hexadecimal.
	return max(uint32(id), 1)
}
