// Command peers measures other replicated logs under packlog's payload and
// compares their highest rates with packlog's. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	// maxConnectionCount leaves a replica 500 of 20,000 descriptors for its files.
	maxConnectionCount = 19500
	maxRoundCount      = 100
	maxPhaseDuration   = 10 * time.Minute
	tigerBeetleName    = "tigerbeetle"
)

// installationFlags maps each peer that the user installs to the flag that names the installation.
var installationFlags = map[string]string{tigerBeetleName: "tigerbeetle-binary", aeronName: "aeron-classpath"}

type options struct {
	peerNames        []string
	shapeNames       []string
	connectionCounts []int
	roundCount       int
	warmupDuration   time.Duration
	windowDuration   time.Duration
	dataDirectory    string
	jsonPath         string
	eventSizes       []int
	// installationPaths is indexed by the peer names in installationFlags.
	installationPaths map[string]string
	// packlogCommands is indexed by shape name.
	packlogCommands map[string][]string
	// settingOverrides is indexed by peer name.
	settingOverrides map[string]settings
}

func main() {
	runReplicaIfRequested()
	// Garbage collection in the driver must not limit a peer's rate.
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string, output io.Writer) error {
	parsed, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	return runComparison(ctx, parsed, output)
}

func parseOptions(arguments []string) (*options, error) {
	result := &options{packlogCommands: map[string][]string{}, settingOverrides: map[string]settings{}}
	flags := flag.NewFlagSet("peers", flag.ContinueOnError)
	peerNames := flags.String("peers", "nats,etcd,dragonboat,aeron,"+tigerBeetleName, "comma-separated peers")
	shapeNames := flags.String("shapes", independentShapeName+","+pipelinedShapeName, "comma-separated client shapes")
	connectionCounts := flags.String("connections", "2000,8000,19000",
		"comma-separated connection counts of the independent shape; the best one counts")
	eventSizes := flags.String("event-sizes", "128", "comma-separated sizes of the peers' events in bytes")
	flags.IntVar(&result.roundCount, "rounds", 1, "number of rounds")
	flags.DurationVar(&result.warmupDuration, "warmup", 1500*time.Millisecond, "load before each measurement window")
	flags.DurationVar(&result.windowDuration, "duration", 5*time.Second, "length of each measurement window")
	flags.StringVar(&result.dataDirectory, "data-directory", os.TempDir(),
		"parent of the temporary data directories; use the disk that packlog uses")
	flags.StringVar(&result.jsonPath, "json", "", "write the report to this `file`")
	tigerBeetleBinary := flags.String(installationFlags[tigerBeetleName], "",
		"`path` of the TigerBeetle server; requires a build with -tags tigerbeetle")
	aeronClasspath := flags.String(installationFlags[aeronName], "",
		"Java `classpath` with Aeron and Agrona, such as the path of aeron-all.jar; requires JDK 17 or later")
	flags.Func("set", "override a tuning parameter, as `PEER.NAME=VALUE`; repeatable", func(text string) error {
		return parseSetting(text, result.settingOverrides)
	})
	for _, shapeName := range []string{independentShapeName, pipelinedShapeName} {
		usage := "packlog `command` for the " + shapeName + " shape, split at spaces; --json FILE is appended"
		flags.Func("packlog-"+shapeName, usage, func(text string) error {
			result.packlogCommands[shapeName] = strings.Fields(text)
			return nil
		})
	}
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if flags.NArg() > 0 {
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	result.peerNames, result.shapeNames = strings.Split(*peerNames, ","), strings.Split(*shapeNames, ",")
	result.installationPaths = map[string]string{tigerBeetleName: *tigerBeetleBinary, aeronName: *aeronClasspath}
	var countsErr, sizesErr error
	result.connectionCounts, countsErr = parseIntegers("connections", *connectionCounts, maxConnectionCount)
	result.eventSizes, sizesErr = parseIntegers("event-sizes", *eventSizes, eventSize)
	return result, errors.Join(countsErr, sizesErr, result.validateValues())
}

func parseIntegers(flagName, list string, maxValue int) ([]int, error) {
	var values []int
	for text := range strings.SplitSeq(list, ",") {
		value, err := strconv.Atoi(text)
		if err != nil || value < 1 || value > maxValue {
			return nil, fmt.Errorf("--%s value %q is not an integer from 1 to %d", flagName, text, maxValue)
		}
		values = append(values, value)
	}
	return values, nil
}

func (o *options) validateValues() error {
	for _, name := range o.peerNames {
		if _, exists := knownPeers[name]; !exists && name != tigerBeetleName {
			return fmt.Errorf("--peers value %q is not nats, etcd, dragonboat, aeron or %s", name, tigerBeetleName)
		}
	}
	for _, name := range o.shapeNames {
		if !slices.Contains([]string{independentShapeName, pipelinedShapeName}, name) {
			return fmt.Errorf("--shapes value %q is not %s or %s", name, independentShapeName, pipelinedShapeName)
		}
	}
	_, hasTigerBeetleDriver := knownPeers[tigerBeetleName]
	switch {
	case o.installationPaths[tigerBeetleName] != "" && !hasTigerBeetleDriver:
		return errors.New("--tigerbeetle-binary requires a build with -tags tigerbeetle")
	case o.roundCount < 1 || o.roundCount > maxRoundCount:
		return fmt.Errorf("--rounds value %d is outside 1 to %d", o.roundCount, maxRoundCount)
	case o.warmupDuration < 0 || o.warmupDuration > maxPhaseDuration:
		return fmt.Errorf("--warmup value %v is outside 0s to %v", o.warmupDuration, maxPhaseDuration)
	case o.windowDuration <= 0 || o.windowDuration > maxPhaseDuration:
		return fmt.Errorf("--duration value %v is not positive or exceeds %v", o.windowDuration, maxPhaseDuration)
	}
	return nil
}
