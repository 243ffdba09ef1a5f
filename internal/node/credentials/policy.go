package credentials

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"
)

const (
	// DefaultWeight is the Weight of a credential that sets none.
	DefaultWeight = 100
	// MaxWeight is the largest Weight.
	MaxWeight = 10_000
	// maxScopeLength bounds each list of a Policy.
	maxScopeLength = 256
)

// Policy has the limits and scopes of a credential. A zero field restricts nothing. A Policy that
// Principal.GetPolicy has returned is immutable, so its address changes with its content.
type Policy struct {
	// Weight is the credential's relative share of an overloaded cluster.
	Weight uint32 `json:"weight,omitempty"`
	// MaxEventRate is in events per second and gateway.
	MaxEventRate uint32 `json:"max_rate,omitempty"`
	// MaxConnectionCount and MaxStreamCount apply to each node.
	MaxConnectionCount uint32 `json:"max_connections,omitempty"`
	MaxStreamCount     uint32 `json:"max_streams,omitempty"`
	// MaxSessionCount, MaxKeyCount and MaxHeldSeatCount apply to the cluster.
	MaxSessionCount  uint32 `json:"max_sessions,omitempty"`
	MaxKeyCount      uint32 `json:"max_keys,omitempty"`
	MaxHeldSeatCount uint32 `json:"max_held_seats,omitempty"`

	Scope

	// ExpiryTime is the wall-clock time from which nodes refuse the credential.
	ExpiryTime time.Time `json:"expires,omitzero"`
}

// Scope converts to packlog.Scope. This package cannot import that one, which does not build for every client.
type Scope struct {
	Shows          []uint32 `json:"shows,omitempty"`
	Allocations    []string `json:"allocations,omitempty"`
	Operations     []string `json:"operations,omitempty"`
	MaxHoldSeconds uint32   `json:"max_hold_seconds,omitempty"`
	IsOwnerOnly    bool     `json:"own_reservations_only,omitempty"`
}

var unrestrictedPolicy Policy

// GetWeight returns Weight or DefaultWeight.
func (p *Policy) GetWeight() uint32 { return cmp.Or(p.Weight, DefaultWeight) }

// IsZero reports whether no field is set.
func (p *Policy) IsZero() bool { return reflect.ValueOf(p).Elem().IsZero() }

// HasEventScope reports whether the application must check each event of the credential.
func (p *Policy) HasEventScope() bool {
	return len(p.Shows)+len(p.Allocations)+len(p.Operations) > 0 || p.MaxHoldSeconds != 0
}

// PermitsShow reports whether the credential may read and change a show.
func (p *Policy) PermitsShow(show uint32) bool {
	return len(p.Shows) == 0 || slices.Contains(p.Shows, show)
}

// HasSalesScope reports whether a field is set that concerns shows or reservations.
func (p *Policy) HasSalesScope() bool {
	return p.HasEventScope() || p.IsOwnerOnly || p.MaxHeldSeatCount != 0
}

// limitsRights reports whether a node that ignored the policy would permit what it forbids, other than load.
func (p *Policy) limitsRights() bool {
	return p.HasSalesScope() || !p.ExpiryTime.IsZero()
}

func (p *Policy) isExpired() bool { return !p.ExpiryTime.IsZero() && !time.Now().Before(p.ExpiryTime) }

// validate refuses a field that has no effect for role.
func (p *Policy) validate(role Role) error {
	withoutShows := *p
	withoutShows.Shows = nil
	switch length := max(len(p.Shows), len(p.Allocations), len(p.Operations)); {
	case p.Weight > MaxWeight:
		return fmt.Errorf("weight is %d, expected at most %d", p.Weight, MaxWeight)
	case length > maxScopeLength:
		return fmt.Errorf("a scope lists %d values, expected at most %d", length, maxScopeLength)
	case role != RoleSales && withoutShows.HasSalesScope():
		return fmt.Errorf("role is %s, but the scopes and limits of writes apply only to role sales", role)
	case role != RoleSales && role != RoleConsumer && len(p.Shows) > 0:
		return fmt.Errorf("role is %s, but only roles sales and consumer can be restricted to shows", role)
	case !role.CanSendRequests() && p.MaxSessionCount|p.MaxKeyCount != 0:
		return fmt.Errorf("role %s has no sessions or keys to limit", role)
	case !role.CanReadLog() && p.MaxStreamCount != 0:
		return fmt.Errorf("role %s has no streams to limit", role)
	case role == RoleMonitor && p.Weight|p.MaxEventRate|p.MaxConnectionCount != 0:
		return errors.New("role monitor uses no gateway, so it takes only an expiry time")
	}
	return nil
}
