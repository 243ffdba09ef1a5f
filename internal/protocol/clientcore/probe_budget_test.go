package clientcore

import "testing"

// Each return of a gateway in a crash loop causes a probe, with or without a token.
func TestProbesWithoutATokenPostponeNoLaterProbe(t *testing.T) {
	h := newReadyStandbyHarness(t)
	s := h.session
	for range 100 {
		s.sendProbe(h.now, probeCause{isRoutine: true})
	}
	interval := s.group.getRefillInterval()
	if tokenTime := s.hedging.refillTime - (budgetTokenCount-1+reserveTokenCount)*interval; tokenTime > h.now+interval {
		t.Fatalf("the next token of the reserve is due in %v, expected at most %v", tokenTime-h.now, interval)
	}
}
