package httpserver

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestActiveConnectionsOfOneCredentialYieldToOthers(t *testing.T) {
	shares := newConnectionShares(16)
	countAdmitted := func(owner string, isPrivileged bool) (count int) {
		for range 16 {
			if _, err := shares.assignConnection(&budgetConnection{}, owner, isPrivileged); err == nil {
				count++
			}
		}
		return count
	}
	actual := fmt.Sprint(countAdmitted("first", false), countAdmitted("second", false), countAdmitted("admin", true),
		countAdmitted("", false), len(shares.owners))
	if expected := "12 6 4 16 14"; actual != expected {
		t.Errorf("the admitted connections and their total are %s, expected %s", actual, expected)
	}
	idle := shares.connections["first"][0]
	idle.isBetweenRequests.Store(true)
	victim, err := shares.assignConnection(&budgetConnection{}, "first", false)
	if require.NoError(t, err); victim != idle {
		t.Error("a new connection has not replaced the idle one of its credential")
	}
}
