// Package knownbug marks a test as one that shows an open bug. The name of such a test begins with
// TestKnownBug, and the README lists it.
package knownbug

import "testing"

// ExpectFailure takes the outcome of the assertion that an open bug breaks: violation describes the wrong
// behavior, and is nil if the product behaved correctly. The test fails if violation is nil. Report a setup error
// through t, so that it is not taken for the bug.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known bug no longer shows: assert the correct behavior, and remove it from the README")
		return
	}
	t.Logf("expected failure: %v", violation)
}
