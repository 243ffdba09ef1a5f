package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/tools/bench"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func init() { registerCommand(groupRun, newBenchCommand) }

type benchFlags struct {
	options bench.Options

	workloadPath, profile string
	rate                  float64
	clientCount           int
	duration              time.Duration
	replicaCount          int
	seed                  uint64
	gatewayCount          int
	consumerCount         int
	configPath            string
	listenAddress         string
	jsonPath, htmlPath    string
	isQuiet, hasNoTLS     bool
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run an on-sale, check every answer and print the figures",
		Long: "Starts a temporary local cluster, offers open-loop load, checks every answer and cleans up.\n" +
			"With no flags it sizes itself to the machine and takes about 20 s on 2 cores and 40 s on 32.\n" +
			"The exit status is 0 only if there is no violation and every criterion holds.\n" +
			"See docs/reference/benchmark.md.",
		Example: "  packlog bench\n  packlog bench --workload workloads/on_sale.json --report on_sale.html\n" +
			"  packlog bench --workload workloads/pipelined.json --find-max-rate",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runBench(command) },
	}
	flags, options := command.Flags(), &f.options
	flags.SortFlags = false
	flags.StringVar(&f.workloadPath, "workload", "", "workload `file` (default: a tour sized to this machine)")
	flags.StringVar(&options.Application, "application", "",
		"`name` of the application: ticketing or eventlog (default: that of --config, or ticketing)")
	flags.StringVar(&f.profile, "profile", workload.ProfileSingleMachine,
		"`name` of the profile that selects the workload's numbers")
	flags.Float64Var(&f.rate, "rate", 0,
		"requests per second in every phase; with --find-max-rate, the first rate to try")
	flags.IntVar(&f.clientCount, "clients", 0, "number of clients, each with its own session and connection")
	flags.IntVar(&f.consumerCount, "consumers", 0,
		"number of feed consumers (default: the workload's; at least 1 for an event log, except in a search)")
	flags.DurationVar(&f.duration, "duration", 0, "duration of every phase, or of every step of --find-max-rate")
	flags.IntVar(&f.replicaCount, "replicas", 0, "number of replicas, 3 to 6")
	flags.Uint64Var(&f.seed, "seed", 0, "random seed")
	flags.BoolVar(&options.IsNullServer, "null-server", false,
		"measure the ceiling: gateways that answer at once, with no log behind them")
	flags.BoolVar(&options.SendsPacks, "packs", false,
		"measure the replicas alone: the generator sends them packs, in place of the gateways")
	flags.BoolVar(&options.HasTLS, "tls", true, "encrypt and authenticate every connection of the local cluster")
	flags.BoolVar(&f.hasNoTLS, "no-tls", false, "the same as --tls=false")
	flags.StringVar((*string)(&options.Transport), "transport", string(client.TransportAuto),
		"`protocol` of the clients: auto, tcp or udp")
	flags.BoolVar(&options.HasSocketPerClient, "socket-per-client", false,
		"give each UDP client its own socket, as in a run with faults or on a running cluster")
	flags.BoolVar(&options.FindMaxRate, "find-max-rate", false,
		fmt.Sprintf("search for the highest rate with p99 <= %d ms", report.MaxSearchP99Ms))
	flags.DurationVar(&options.ConfirmationDuration, "confirmation-duration", 20*time.Second,
		"time for which the result of --find-max-rate must hold; 0 omits the confirmation")
	flags.BoolVar(&options.HasRandomFaults, "random-faults", false,
		"replace the workload's faults and criteria with a fault schedule drawn from the seed")
	flags.StringArrayVar(&options.Overrides, "set", nil,
		"override a value of the local cluster's file, as `key=value`; repeatable")
	flags.StringVar(&options.NodeExecutable, "node-executable", "",
		"run the local cluster's nodes from this `file`, another build of packlog, to compare it under the same load")
	flags.IntVar(&f.gatewayCount, "gateways", 0,
		"number of local gateway processes; 0 uses the replicas' own (default: as needed)")
	flags.IntVar(&options.WorkerCount, "workers", 0, "number of load generator processes (default: as needed)")
	flags.BoolVar(&options.SkipsRestoreCheck, "no-restore-check", false,
		"do not restore the run from its archive, which takes about half as long as the load")
	flags.BoolVar(&options.SharesCPUs, "share-cpus", false,
		"do not give the local gateways and generators CPUs of their own")
	flags.IntVar(&options.ThreadCount, "threads", 0,
		"number of load generator threads in all local workers (default: as needed)")
	flags.StringSliceVar(&options.Addresses, "addresses", nil,
		"drive the running cluster with these gateways (`host:port,...`)")
	flags.StringVar(&f.configPath, "config", "",
		"drive the running cluster of this cluster `file`, and sample and compare its nodes")
	flags.StringVar(&options.CredentialPath, "credential", "", "admin credential `file` of a running cluster with TLS")
	flags.BoolVar(&options.IsExclusive, "exclusive", false,
		"the running cluster has no other client, so check that it executed nothing else")
	flags.StringVar(&f.listenAddress, "listen", "",
		"accept --workers remote workers at this `host:port` instead of starting local ones")
	flags.StringVar(&options.WorkerSecretPath, "worker-secret", "",
		"`file` with a secret that each remote worker must have; required for a cluster with TLS")
	flags.DurationVar(&options.WorkerTimeout, "worker-timeout", 5*time.Minute,
		"how long to wait for the next remote worker")
	flags.StringVar(&f.jsonPath, "json", "", "write the report to this `file` as JSON")
	flags.StringVar(&f.htmlPath, "report", "", "write the report to this `file` as HTML with plots")
	flags.StringVar(&options.HistoryPath, "history", "",
		"record every request in this `file`, for 'packlog bench check'")
	flags.StringVar(&options.ProfileDirectory, "cpu-profiles", "",
		"write a CPU profile of every process, and the nodes' logs, to this `directory`")
	flags.BoolVar(&f.isQuiet, "quiet", false, "print no progress")
	command.MarkFlagsMutuallyExclusive("tls", "no-tls")
	command.AddCommand(newBenchWorkerCommand(), newBenchCheckCommand(), newProgram().NewNullGatewayCommand())
	return command
}

// getIfChanged returns value if the flag was given, and nil otherwise.
func getIfChanged[T any](command *cobra.Command, flagName string, value *T) *T {
	if command.Flags().Changed(flagName) {
		return value
	}
	return nil
}

// newDefaultWorkload shrinks the tour to a lower --rate, and omits what the flags or a running cluster do not support.
func (f *benchFlags) newDefaultWorkload(command *cobra.Command) *workload.Workload {
	w := workload.NewDefault(runtime.GOMAXPROCS(0))
	if scale := f.rate / w.GetPeakRate(); scale > 0 && scale < 1 {
		w.Readers.SeatMapsPerS *= scale
		w.Readers.ShowReadsPerS *= scale
		w.Inventory.ShowCount = max(int(float64(w.Inventory.ShowCount)*scale), 1)
	}
	if groups := w.Clients.Groups; command.Flags().Changed("clients") && f.clientCount < len(groups) {
		groups[0].ClientFraction, groups[0].RequestFraction, w.Clients.Groups = 1, 1, groups[:1]
	}
	cluster := f.options.RunningCluster
	if cluster == nil && len(f.options.Addresses) > 0 {
		w.Consumers.Count, w.HasArchive = 0, false
		w.RemoveHTTP()
	} else if cluster != nil {
		w.HasArchive = false
		if len(bench.GetHTTPAddresses(cluster)) == 0 {
			w.RemoveHTTP()
		}
	}
	return w
}

func (f *benchFlags) loadWorkload(command *cobra.Command) (loaded *workload.Workload, err error) {
	loaded = f.newDefaultWorkload(command)
	if f.workloadPath != "" {
		if loaded, err = workload.Load(f.workloadPath, f.profile); err != nil {
			return nil, err
		}
	}
	if f.options.HasRandomFaults {
		// They are replaced, so the overrides need not fit them.
		loaded.Faults, loaded.PassCriteria = nil, nil
	}
	if f.options.Application == eventlog.ApplicationName && !f.options.FindMaxRate {
		// Only a consumer checks the content of the events.
		loaded.Consumers.Count = max(loaded.Consumers.Count, 1)
	}
	return loaded, loaded.ApplyOverrides(workload.Overrides{
		ConsumerCount: getIfChanged(command, "consumers", &f.consumerCount),
		RequestsPerS:  getIfChanged(command, "rate", &f.rate),
		PhaseDuration: getIfChanged(command, "duration", &f.duration),
		ClientCount:   getIfChanged(command, "clients", &f.clientCount),
		ReplicaCount:  getIfChanged(command, "replicas", &f.replicaCount),
		Seed:          getIfChanged(command, "seed", &f.seed),
	})
}

func (f *benchFlags) completeOptions(command *cobra.Command) (err error) {
	options := &f.options
	if f.configPath != "" {
		if options.RunningCluster, err = config.Load(f.configPath); err != nil {
			return err
		}
		options.Application = cmp.Or(options.Application, options.RunningCluster.Application.String())
	}
	if options.Workload, err = f.loadWorkload(command); err != nil {
		return err
	}
	options.SearchStepDuration, options.HasTLS = f.duration, options.HasTLS && !f.hasNoTLS
	options.GatewayCount = getIfChanged(command, "gateways", &f.gatewayCount)
	if !f.isQuiet {
		options.Progress = command.ErrOrStderr()
	}
	// A path that cannot be written is reported now, not after an hour of load.
	for _, path := range []string{f.jsonPath, f.htmlPath} {
		if err := checkWritable(path); err != nil {
			return err
		}
	}
	if f.listenAddress != "" {
		options.WorkerListener, err = new(net.ListenConfig).Listen(command.Context(), "tcp", f.listenAddress)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
	}
	return nil
}

func (f *benchFlags) runBench(command *cobra.Command) error {
	// By default a write to a closed output pipe kills the process, which would
	// leave the temporary cluster's data on the disk.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if err := f.completeOptions(command); err != nil {
		return err
	}
	result, err := bench.Run(command.Context(), f.options)
	if result == nil {
		if command.Context().Err() != nil {
			return errors.New("the benchmark was interrupted")
		}
		return err
	}
	// An error that comes with a report is part of it.
	if err := f.writeReports(command.OutOrStdout(), result); err != nil {
		return err
	}
	if !result.IsPass() {
		return commands.ExitCodeError(1)
	}
	return nil
}

func (f *benchFlags) writeReports(output io.Writer, result *report.Report) error {
	return errors.Join(result.WriteText(output), writeReportFile(f.jsonPath, result.WriteJSON),
		writeReportFile(f.htmlPath, result.WriteHTML))
}

// checkWritable opens path for writing and leaves it as it was. An empty path is accepted.
func checkWritable(path string) error {
	if path == "" {
		return nil
	}
	_, statErr := os.Lstat(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return fmt.Errorf("cannot write the report: %w", err)
	}
	if errors.Is(statErr, os.ErrNotExist) {
		return errors.Join(file.Close(), os.Remove(path))
	}
	return file.Close()
}

func writeReportFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
