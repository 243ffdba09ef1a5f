package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/ticketing/postgressink"
)

func init() { registerCommand(groupUse, newSinkCommand) }

const (
	exitCodeNewHistory commands.ExitCodeError = 2
	exitCodeFenced     commands.ExitCodeError = 3

	metricsTimeout = 10 * time.Second
)

func newSinkCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sink", Short: "Copy the change feed into a database", Args: cobra.NoArgs,
		Example: "  packlog sink postgres --database-url postgres://sink@localhost/sales",
		RunE:    func(*cobra.Command, []string) error { return errors.New("expected the subcommand postgres") },
	}
	command.AddCommand(newPostgresSinkCommand())
	commands.RejectAmbiguousFlags(command)
	return command
}

func newPostgresSinkCommand() *cobra.Command {
	var feed feedFlags
	var config postgressink.Config
	var metricsAddress string
	command := &cobra.Command{
		Use:   "postgres",
		Short: "Copy the change feed into PostgreSQL, exactly once",
		Long: `Copy every change into the table "changes", together with the offset after it.
The sink creates its tables, continues where it has stopped, and waits through
outages of the cluster and the database. The view "tickets" has the held and
sold seats.

The exit status is 2 after a restore or a forced quorum, when the sink names the
rows that the cluster has lost, and 3 if a later sink has taken over the schema.`,
		Example: `  packlog sink postgres --database-url postgres://sink@localhost/sales
  packlog sink postgres --database-url 'dbname=sales' --once`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := feed.setAccess(command.Context(), &config.Feed); err != nil {
				return err
			}
			registry := prometheus.NewRegistry()
			config.Metrics = postgressink.NewMetrics(registry)
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if metricsAddress != "" {
				server, err := startMetricsServer(metricsAddress, registry)
				if err != nil {
					return fmt.Errorf("--metrics-address: %w", err)
				}
				defer server.Close()
			}
			return convertSinkError(command, postgressink.Run(command.Context(), config), config.Feed.StopsAtEnd)
		},
	}
	feed.addFeedFlags(command)
	flags := command.Flags()
	flags.StringVar(&config.DatabaseURL, "database-url", "",
		"connection `string`; PGPASSWORD or ~/.pgpass can supply the password")
	flags.StringVar(&config.SchemaName, "schema", "packlog", "`name` of the schema with the sink's tables")
	flags.BoolVar(&config.Feed.StopsAtEnd, "once", false, "exit after the changes that are acknowledged now")
	flags.StringVar(&config.Feed.ConsumerName, "consumer", "postgres",
		"report the offset and the lag to the cluster under this `name`")
	flags.StringVar(&config.AcceptedHistory, "accept-history", "",
		"continue in the history with this `ID`, and move the rows that it lacks to abandoned_changes")
	flags.StringVar(&metricsAddress, "metrics-address", "", "serve /metrics without authentication at this `host:port`")
	_ = command.MarkFlagRequired("database-url") // The flag exists.
	return command
}

func startMetricsServer(address string, registry *prometheus.Registry) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: routes, ReadTimeout: metricsTimeout, WriteTimeout: metricsTimeout}
	go func() { _ = server.Serve(listener) }() // It returns after Close.
	return server, nil
}

func convertSinkError(command *cobra.Command, err error, stopsAtEnd bool) error {
	_, isHistoryError := errors.AsType[*postgressink.HistoryError](err)
	switch {
	case isHistoryError:
		command.PrintErrln("packlog:", err)
		return exitCodeNewHistory
	case errors.Is(err, postgressink.ErrFenced):
		command.PrintErrln("packlog:", err)
		return exitCodeFenced
	case !stopsAtEnd && command.Context().Err() != nil:
		return nil
	}
	return err
}
