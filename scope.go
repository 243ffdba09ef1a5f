package packlog

// Scope is what the command "credentials set" permits the events of a credential. An empty field permits everything.
type Scope struct {
	Shows       []uint32
	Allocations []string
	Operations  []string
	// MaxHoldSeconds bounds the duration of a hold.
	MaxHoldSeconds uint32
	// IsOwnerOnly restricts the credential to the reservations that it has created.
	IsOwnerOnly bool
}

// ScopeChecker gives a [Scope] its meaning. It is called concurrently, and must not change its arguments.
type ScopeChecker interface {
	// ValidateScope returns an error if scope has a value that CheckEvents would not enforce.
	ValidateScope(scope *Scope) error
	// CheckEvents returns an error that names the field of scope that one of the unvalidated events exceeds. The
	// gateway then refuses the whole request, of a client or of [Node.Submit].
	CheckEvents(scope *Scope, events []byte) error
}
