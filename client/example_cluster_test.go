package client_test

import (
	"log"
	"slices"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

// exampleScope stands in for the testing.T that examples do not have.
type exampleScope struct {
	cleanups []func()
}

func (s *exampleScope) Cleanup(cleanup func()) { s.cleanups = append(s.cleanups, cleanup) }
func (*exampleScope) Fatal(arguments ...any)   { log.Panic(arguments...) }

// startExampleCluster returns the gateway addresses of an in-memory cluster with show 1.
func startExampleCluster() (addresses []string, stop func()) {
	scope := &exampleScope{}
	gateway := fakecluster.New(scope).StartGateway(scope, fakecluster.GatewayOptions{})
	return []string{gateway.Address}, func() {
		for _, cleanup := range slices.Backward(scope.cleanups) {
			cleanup()
		}
	}
}
