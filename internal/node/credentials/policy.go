package credentials

import (
	"cmp"
	"time"
)

// DefaultWeight is the Weight of a credential that sets none.
const DefaultWeight = 100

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
	// MaxHoldSeconds bounds the duration of a hold.
	MaxHoldSeconds uint32 `json:"max_hold_seconds,omitempty"`

	// Shows, Allocations and Operations list what is permitted.
	Shows       []uint32 `json:"shows,omitempty"`
	Allocations []string `json:"allocations,omitempty"`
	Operations  []string `json:"operations,omitempty"`
	// IsOwnerOnly restricts the credential to the reservations that it has created.
	IsOwnerOnly bool `json:"own_reservations_only,omitempty"`

	// ExpiryTime is the wall-clock time from which nodes refuse the credential.
	ExpiryTime time.Time `json:"expires,omitzero"`
}

var unrestrictedPolicy Policy

// GetWeight returns Weight or DefaultWeight.
func (p *Policy) GetWeight() uint32 { return cmp.Or(p.Weight, DefaultWeight) }
