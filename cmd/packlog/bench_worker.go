package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/tools/bench/worker"
)

func newBenchWorkerCommand() *cobra.Command {
	var (
		options            worker.Options
		coordinatorAddress string
		dialTimeout        time.Duration
	)
	command := &cobra.Command{
		Use:     "worker --coordinator HOST:PORT",
		Short:   "Generate a share of the load of a distributed benchmark",
		Example: "  packlog bench worker --coordinator bench1:7000",
		Long: "Dials a 'packlog bench --listen' coordinator, runs the clients that it assigns, streams their\n" +
			"history back and exits when the run ends. Start any number on any number of machines.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return worker.RunRemote(command.Context(), coordinatorAddress, dialTimeout, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&coordinatorAddress, "coordinator", "", "the coordinator's --listen address (`host:port`)")
	flags.IntVar(&options.ThreadCount, "threads", 1,
		"number of event loops; a worker's share of the clients is proportional to it")
	flags.StringVar(&options.CredentialPath, "credential", "", "client credential `file` of a cluster with TLS")
	flags.StringVar(&options.SecretPath, "worker-secret", "",
		"`file` with the coordinator's --worker-secret; required for a cluster with TLS")
	flags.DurationVar(&dialTimeout, "timeout", 5*time.Minute, "how long to wait for the coordinator to start")
	flags.StringVar(&options.CPUProfilePath, "cpu-profile", "", "write a CPU profile of the load to this `file`")
	return command
}
