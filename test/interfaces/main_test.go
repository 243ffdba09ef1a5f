// Package interfaces tests and times the command line, the HTTP API and the Go client against
// clusters of real processes.
package interfaces

import (
	"os"
	"testing"

	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/ticketing"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

func TestMain(m *testing.M) {
	localcluster.RunChildIfRequested(ticketing.NewApplication(), eventlogapp.NewApplication())
	os.Exit(m.Run())
}
