package credentials

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Principal is an authenticated client.
type Principal struct {
	Name string
	// ID is the credential's multibatch.Batch.Actor. It is 0 for a node, and in a cluster without TLS.
	ID uint32
	// SessionOwnerID replaces ID in the registration of a session, unless it is 0.
	SessionOwnerID uint32
	Role           Role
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
	name          string
	policy        atomic.Pointer[Policy]
	useCounts     [resourceCount]atomic.Uint32
	sheddingMutex sync.Mutex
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
	p.account = &account{name: p.Name}
	p.account.policy.Store(&policy)
	return p
}

// NewScopeRefusal returns the error for a request that the credential's policy forbids for reason.
func (p Principal) NewScopeRefusal(reason error) *wire.Refusal {
	return &wire.Refusal{IsForbidden: true, Text: fmt.Sprintf("credential %q: %v", p.Name, reason)}
}

// CheckShow returns a *wire.Refusal unless the credential's policy permits show.
func (p Principal) CheckShow(show uint32) error {
	if p.GetPolicy().PermitsShow(show) {
		return nil
	}
	return p.NewScopeRefusal(fmt.Errorf("show %d is not one of its shows", show))
}
