package commands

import (
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/logging"
	"github.com/palomar-seats/packlog/internal/node/server"
)

func (p *Program) newReplicaCommand() *cobra.Command {
	return p.newNodeCommand(&cobra.Command{
		Use:   "replica",
		Short: "Run one replica, with its embedded gateway",
		Long: `Run one replica, with its embedded gateway, in the foreground.

The same command serves the first start, a restart, and a start with an empty
or old disk. On SIGTERM or SIGINT a primary hands over its role, and the
gateway answers the accepted requests and moves its clients, before the
process exits. If the running majority needs this replica, it then seals its
data directory, so that it can resume in a new container or after a reboot.

A new cluster serves only after 'packlog bootstrap'.`,
		Example: "  packlog replica --config /etc/packlog/cluster.toml --index 0",
	}, func(command *cobra.Command, options server.ProcessOptions) error {
		return server.RunReplica(command.Context(), server.ReplicaOptions{ProcessOptions: options})
	})
}

func (p *Program) newGatewayCommand() *cobra.Command {
	return p.newNodeCommand(&cobra.Command{
		Use:   "gateway",
		Short: "Run one standalone gateway",
		Long: `Run one standalone gateway in the foreground. It has no part of the log.

With --index it is an entry of the cluster file. With --join it needs no entry
and no file: it registers itself, and clients learn it within seconds.

On SIGTERM or SIGINT it answers the accepted requests and moves its clients to
other gateways before the process exits.`,
		Example: `  packlog gateway --config /etc/packlog/cluster.toml --index 0 --set gateway.loop_count=4
  packlog gateway --join db1:7402,db2:7402 --host 10.0.3.7 --credentials-dir /etc/packlog/credentials`,
	}, func(command *cobra.Command, options server.ProcessOptions) error {
		return server.RunGateway(command.Context(), server.GatewayOptions{ProcessOptions: options})
	})
}

// newNodeCommand adds the flags that replica and gateway share.
func (p *Program) newNodeCommand(
	command *cobra.Command, run func(*cobra.Command, server.ProcessOptions) error,
) *cobra.Command {
	var flags configFlags
	options := server.ProcessOptions{OwnsProcess: true}
	var logFormat string
	var logLevel slog.Level
	flags.AddFlags(command)
	flags.addOverrideFlag(command)
	command.Flags().IntVarP(&options.Index, "index", "i", 0,
		"position of this node in the cluster file, from 0 (required)")
	command.Flags().BoolVar(&options.IsInsecure, "insecure", false,
		"permit non-loopback listeners without TLS and credentials")
	command.Flags().BoolVar(&options.HasProfiler, "pprof", false, "serve /debug/pprof/ to admins on the admin listener")
	command.Flags().StringVar(&logFormat, "log-format", "text", "`format` of the log on standard error: text or json")
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	var join joinFlags
	if command.Name() == "gateway" {
		join.addFlags(command)
	} else {
		cobra.CheckErr(command.MarkFlagRequired("index"))
	}
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if command.Flags().Changed("join") {
			err = join.joinCluster(command, &options, flags.overrides)
		} else {
			options.Cluster, err = flags.LoadCluster()
		}
		if err != nil {
			return err
		}
		options.Application, err = server.FindApplication(p.Applications, options.Cluster.Application.String())
		if err != nil {
			return err
		}
		// A closed or blocked log pipe must neither end nor delay the node, even when it logs its failure.
		signal.Ignore(syscall.SIGPIPE)
		logOutput, err := logging.MakeNonblocking(command.ErrOrStderr())
		if err != nil {
			return fmt.Errorf("standard error: %w", err)
		}
		logging.StartCrashWatchdog()
		options.LogQueue = logging.NewQueue(logOutput)
		defer options.LogQueue.Close()
		if options.Logger, err = options.LogQueue.NewLogger(logFormat, logLevel); err != nil {
			return fmt.Errorf("--log-format: %w", err)
		}
		if err := run(command, options); err != nil {
			fmt.Fprintln(options.LogQueue, p.Name+":", p.replaceName(err.Error()))
			return ExitCodeError(1)
		}
		return nil
	}
	return command
}

// NewNullGatewayCommand returns a subcommand of the benchmark.
func (p *Program) NewNullGatewayCommand() *cobra.Command {
	return p.newNodeCommand(&cobra.Command{
		Use:   "null-gateway",
		Short: "Run a gateway that answers at once, for a distributed --null-server run",
		Long: `Run a gateway with no log behind it. It answers every request with success and
stores nothing, so only the benchmark may connect to it.`,
		Example: "  packlog bench null-gateway --config cluster.toml --index 0",
	}, func(command *cobra.Command, options server.ProcessOptions) error {
		return server.RunGateway(command.Context(), server.GatewayOptions{ProcessOptions: options, IsNullServer: true})
	})
}
