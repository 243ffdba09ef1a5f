package inventory

import "github.com/palomar-seats/packlog/reservation"

// anonymousPolicy says whether a show with a customer limit accepts holds without a customer ID. It is part of the
// checkpoint format.
type anonymousPolicy uint8

const (
	anonymousUnset anonymousPolicy = iota // The show predates ruleRequiredCustomerID, and accepts them.
	anonymousAllowed
	anonymousRefused
)

// getInitialPolicy returns the policy of the show that event creates.
func (m *Machine) getInitialPolicy(event *reservation.Event) anonymousPolicy {
	switch {
	case !m.hasRule(ruleRequiredCustomerID):
		return anonymousUnset
	case event.Flags&reservation.FlagAllowAnonymous != 0:
		return anonymousAllowed
	}
	return anonymousRefused
}

// hasInitialPolicy reports whether event may be the retry of the creation of a show, which may precede the upgrade.
func (m *Machine) hasInitialPolicy(showIndex uint32, event *reservation.Event) bool {
	policy := m.saleSettings.get(showIndex).AnonymousPolicy
	return policy == anonymousUnset || policy == m.getInitialPolicy(event)
}

// updateAnonymousPolicy applies the flags of a valid OperationSetCustomerLimit, and reports whether that has an effect.
func (m *Machine) updateAnonymousPolicy(showIndex uint32, event *reservation.Event) bool {
	switch isRefused := m.saleSettings.get(showIndex).AnonymousPolicy == anonymousRefused; {
	case event.Flags&reservation.FlagAllowAnonymous != 0 && isRefused:
		m.saleSettings.mutate(showIndex).AnonymousPolicy = anonymousAllowed
	case event.Flags&reservation.FlagRequireCustomerID != 0 && !isRefused:
		m.saleSettings.mutate(showIndex).AnonymousPolicy = anonymousRefused
	default:
		return false
	}
	return true
}

func (m *Machine) requiresCustomerID(showIndex uint32) bool {
	return m.shows.entries.get(showIndex).CustomerLimit != 0 &&
		m.saleSettings.get(showIndex).AnonymousPolicy == anonymousRefused
}
