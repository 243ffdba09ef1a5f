package main

import (
	"context"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/ticketing/samplevenue"
	"github.com/palomar-seats/packlog/ticketing"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

func newProgram() *commands.Program {
	return &commands.Program{
		Name:              "packlog",
		Applications:      newApplications(),
		PrepareDevCluster: prepareDevCluster,
	}
}

func newApplications() []*packlog.Application {
	return []*packlog.Application{ticketing.NewApplication(), eventlogapp.NewApplication()}
}

// prepareDevCluster gives a new ticketing cluster the sample venue.
func prepareDevCluster(ctx context.Context, cluster *localcluster.Cluster) (string, []string, error) {
	if cluster.Config.Application == eventlog.ApplicationName {
		return "The event log is ready.", []string{"append hello world", "tail"}, nil
	}
	if !cluster.History.IsNew {
		return "The data of the last run is kept.", []string{"tail"}, nil
	}
	suggestions := []string{"lookup --show 1", "hold --show 1 --section Stalls --row A --seat 1,2"}
	return "Show 1 is on sale.", suggestions, samplevenue.Create(ctx, cluster.GetClientConfig())
}
