// Command promises records what clients observe while the nodes of a real cluster fail, and checks
// the record against the documented guarantees. It uses only the packlog binary and the public
// packages; see README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/priority"
	"github.com/palomar-seats/packlog/reservation"
)

const defaultSnapshotInterval = 3 * time.Second

type options struct {
	seed                                   uint64
	replicaCount, clientCount, requestRate int
	duration, snapshotInterval             time.Duration
	usesTLS, usesDatagrams, usesVolumes    bool
	binaryPath, application                string
	faultNames, settings                   []string
	usesArchive, usesStandbys              bool
	// opensSales says that a fork may pause the sales. See prependSaleOpening.
	opensSales bool
	// usesWorkers gives some replicas the processors for parallel execution.
	usesWorkers bool
	// releasePath is the binary of the previous release, with which the cluster starts.
	releasePath string
	// restoreArguments, if set, are those of the "packlog restore" that replaces the bootstrap.
	restoreArguments []string
}

func main() {
	if err := runCommandLine(); err != nil {
		log.Fatal(err)
	}
}

func runCommandLine() error {
	var settings options
	flag.Uint64Var(&settings.seed, "seed", 1,
		"seed of the faults and the events; an odd seed selects fan_out replication, an even one star")
	flag.IntVar(&settings.replicaCount, "replicas", 3, "number of replicas, 3 to 6")
	flag.IntVar(&settings.clientCount, "clients", 8, "number of Go clients that write")
	flag.IntVar(&settings.requestRate, "rate", 2000,
		"requests per second of all these clients; each takes about 4 KiB of memory")
	flag.DurationVar(&settings.duration, "duration", time.Minute,
		"duration of the random faults, or of the load with -cluster")
	flag.DurationVar(&settings.snapshotInterval, "snapshot-interval", defaultSnapshotInterval,
		"pause between two snapshots of the feed")
	flag.StringVar(&settings.application, "application", "",
		"`name` for packlog init: ticketing (default) or eventlog; -cluster reads it from the cluster file")
	flag.BoolVar(&settings.usesTLS, "tls", false, "use TLS and credentials")
	flag.BoolVar(&settings.usesArchive, "archive", false,
		"give the local replicas a shared archive store, take backups, and check a restore at the end")
	flag.BoolVar(&settings.usesDatagrams, "datagrams", true, "let clients use UDP, as they do by default")
	flag.StringVar(&settings.binaryPath, "packlog", "", "`path` of the packlog binary (default: build it)")
	flag.StringVar(&settings.releasePath, "release", "",
		"`path` of the previous release's packlog binary, for the fault upgrade")
	names := slices.Concat(slices.Sorted(maps.Keys(randomFaults)), slices.Sorted(maps.Keys(scenarios)))
	flag.Func("faults", "comma-separated `names` to run once each instead of random faults: "+strings.Join(names, ", "),
		func(text string) error {
			settings.faultNames = strings.Split(text, ",")
			for _, name := range settings.faultNames {
				if !slices.Contains(names, name) {
					return fmt.Errorf("unknown fault %q", name)
				}
			}
			return nil
		})
	flag.Func("set", "`key=value` for packlog init; repeatable", func(text string) error {
		settings.settings = append(settings.settings, text)
		return nil
	})
	clusterPath := flag.String("cluster", "", "cluster `file` of a running cluster to load, without injecting faults")
	savePath := flag.String("save", "", "`file` to save the record in")
	checkPath := flag.String("check", "", "saved record `file` to check, without running anything")
	var outageTexts []string
	flag.Func("outage", "with -check, Unix seconds `start,end` between which no majority existed; repeatable",
		func(text string) error {
			outageTexts = append(outageTexts, text)
			return nil
		})
	flag.Parse()
	if len(outageTexts) > 0 && *checkPath == "" {
		return errors.New("-outage needs -check")
	}
	if flag.NArg() > 0 || settings.clientCount < 1 || settings.requestRate < 1 || settings.replicaCount < 3 ||
		settings.replicaCount > 6 {
		return fmt.Errorf("expected no arguments, positive -clients and -rate, and 3 to 6 -replicas; got %q",
			os.Args[1:])
	}
	if *checkPath != "" {
		history, err := loadRecord(*checkPath)
		if err != nil {
			return err
		}
		for _, text := range outageTexts {
			outage, err := parseOutage(text, history.StartTime)
			if err != nil {
				return err
			}
			history.Outages = append(history.Outages, outage)
		}
		return reportRecord(history)
	}

	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	directory, err := os.MkdirTemp("", "packlog-promises-")
	if err != nil {
		return err
	}
	var history *record
	if *clusterPath != "" {
		history, err = runExternalCluster(ctx, settings, *clusterPath)
	} else {
		history, err = runLocalCluster(ctx, settings, directory)
	}
	if err == nil {
		err = reportRecord(history)
		if err != nil && *savePath == "" {
			*savePath = filepath.Join(directory, "record.gob.gz")
		}
		if *savePath != "" {
			err = errors.Join(err, saveRecord(*savePath, history))
		}
	}
	if err != nil {
		return fmt.Errorf("%w\nthe files of the run remain in %s", err, directory)
	}
	return os.RemoveAll(directory)
}

// parseOutage converts "start,end" in Unix seconds to the times of a record that begins at startTime.
func parseOutage(text string, startTime time.Time) (interval, error) {
	startText, endText, _ := strings.Cut(text, ",")
	start, startError := time.ParseDuration(startText + "s")
	end, endError := time.ParseDuration(endText + "s")
	origin := time.Duration(startTime.UnixNano())
	if startError != nil || endError != nil || start < origin || end <= start {
		return interval{}, fmt.Errorf("-outage is %q, expected start,end in increasing Unix seconds after %d", text,
			startTime.Unix())
	}
	return interval{"outage " + text, start - origin, end - origin}, nil
}

func buildBinary(directory string) (string, error) {
	path := filepath.Join(directory, "packlog")
	output, err := exec.Command("go", "build", "-o", path,
		"github.com/palomar-seats/packlog/cmd/packlog").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build packlog: %w: %s", err, output)
	}
	return path, nil
}

func runExternalCluster(ctx context.Context, settings options, clusterPath string) (*record, error) {
	target, err := loadEndpoints(clusterPath)
	if err != nil {
		return nil, err
	}
	load, err := startWorkload(ctx, settings, target)
	if err != nil {
		return nil, err
	}
	log.Printf("loading show %d for %v", load.show, settings.duration)
	sleepFor(ctx, settings.duration)
	return load.finishRun(ctx), nil
}

// runLocalCluster returns an error only if the run cannot start. Later failures are in the record.
func runLocalCluster(ctx context.Context, settings options, directory string) (*record, error) {
	var err error
	if settings.binaryPath == "" {
		if settings.binaryPath, err = buildBinary(directory); err != nil {
			return nil, err
		}
	}
	faults := maps.Clone(randomFaults)
	var avoidsEmbeddedGateways, needsPriority, needsRelease bool
	for _, name := range settings.faultNames {
		if selected, exists := scenarios[name]; exists {
			faults[name] = selected.inject
			settings.settings = slices.Concat(selected.settings, settings.settings)
			settings.usesVolumes = settings.usesVolumes || selected.needsVolumes
			settings.usesTLS = settings.usesTLS || selected.needsTLS
			settings.usesStandbys = settings.usesStandbys || selected.needsStandbys
			settings.opensSales = settings.opensSales || selected.needsStandbys || selected.pausesSales
			settings.usesArchive = settings.usesArchive || selected.needsArchive
			settings.usesWorkers = settings.usesWorkers || selected.needsWorkers
			needsRelease = needsRelease || selected.needsRelease
			avoidsEmbeddedGateways = avoidsEmbeddedGateways || selected.avoidsEmbeddedGateways
			needsPriority = needsPriority || selected.needsPriority
		}
	}
	if needsRelease != (settings.releasePath != "") {
		return nil, errors.New("the fault upgrade and -release need each other")
	}
	if needsPriority {
		if restorePriority, err := priority.RaisePriority(); err != nil {
			log.Printf("other load on this machine can cause a view change: %v", err)
		} else {
			defer restorePriority()
		}
	}
	nodes := startCluster(ctx, settings, directory)
	defer nodes.closeCluster()
	if nodes.err != nil {
		return nil, nodes.err
	}
	if avoidsEmbeddedGateways {
		nodes.endpoints.omitEmbeddedGateways()
	}
	load, err := startWorkload(ctx, settings, nodes.endpoints)
	if err != nil {
		return nil, err
	}
	load.updateRecord(func(history *record) { history.StartsEmpty = true })
	f := &injector{cluster: nodes, load: load, random: rand.New(rand.NewPCG(settings.seed, 0))}
	// Restricted clients may not open a sale, and the previous release cannot restrict them.
	if settings.usesTLS && !settings.usesStandbys && !needsRelease {
		f.startRestrictedClients()
	}
	if settings.usesArchive {
		load.load.Go(f.takeBackups)
		f.setError(load.waitForRecord(ctx, "a backup is saved", func(history *record) bool {
			return len(history.Backups) > 0
		}))
	}
	f.requireService()
	for _, name := range settings.faultNames {
		f.injectFault(name, faults[name])
	}
	var remainingNames []string
	for settings.faultNames == nil && load.getTime() < settings.duration && f.err == nil {
		if len(remainingNames) == 0 {
			remainingNames = slices.Sorted(maps.Keys(faults))
		}
		index := f.random.IntN(len(remainingNames))
		f.injectFault(remainingNames[index], faults[remainingNames[index]])
		remainingNames = slices.Delete(remainingNames, index, index+1)
	}
	if f.err != nil {
		log.Print(f.err)
	}
	history := load.finishRun(ctx)
	if f.err == nil {
		f.waitUntilHealthy()
	}
	if settings.usesArchive && f.err == nil {
		f.restoreArchive(history)
	}
	if f.err != nil {
		history.Failures = slices.Insert(history.Failures, 0, f.err.Error())
	}
	return history, nil
}

// reportRecord logs what the record covers, and returns its violations as an error.
func reportRecord(history *record) error {
	outcomeCounts, statusCounts := map[outcome]int{}, map[reservation.Status]int{}
	var forbiddenCount, limitedCount int
	for _, sent := range history.Requests {
		if sent.IsForbidden {
			forbiddenCount++
		} else if sent.IsLimited {
			limitedCount++
		}
		outcomeCounts[sent.Outcome]++
		for _, result := range sent.Results {
			statusCounts[result.Status]++
		}
	}
	log.Printf("%d faults, %d outages, %d rollbacks; requests: %d acknowledged, %d not applied, %d unknown; %d "+
		"reads, %d changes, %d replica ranges, %d snapshots",
		len(history.Faults), len(history.Outages), history.RollbackCount, outcomeCounts[outcomeAcknowledged],
		outcomeCounts[outcomeNotApplied],
		outcomeCounts[outcomeUnknown], len(history.Reads), len(history.Feed), len(history.Ranges),
		len(history.Snapshots))
	log.Printf("%d requests refused by a scope, %d by a limit; %d backups", forbiddenCount, limitedCount,
		len(history.Backups))
	if !history.IsEventLog {
		log.Printf("%d seat maps, %d counts; results: %v", len(history.SeatMaps), len(history.Counts), statusCounts)
	}
	if found := checkRecord(history); len(found) > 0 {
		return fmt.Errorf("violations:\n%v", found)
	}
	log.Print("no violation")
	return nil
}
