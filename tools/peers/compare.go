package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"
)

const packlogName = "packlog"

var pipelinedShape = shape{Name: pipelinedShapeName, ConnectionCount: 256, InFlightCount: 64}

// runComparison runs every system once per shape and round, and prints the
// summary last. A failed run is reported and does not stop the other runs.
func runComparison(ctx context.Context, options *options, output io.Writer) error {
	result := report{NotMeasured: map[string]string{}}
	var peerNames []string
	for _, name := range options.peerNames {
		if flagName := installationFlags[name]; flagName != "" && options.installationPaths[name] == "" {
			result.NotMeasured[name] = "no --" + flagName
		} else {
			peerNames = append(peerNames, name)
		}
	}
	failureCount := 0
	recordRun := func(run runResult, err error) {
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			run.measurement, run.Error = measurement{}, err.Error()
			failureCount++
		}
		printRun(output, run)
		result.Runs = append(result.Runs, run)
	}
	for round := 1; round <= options.roundCount && ctx.Err() == nil; round++ {
		for _, shapeName := range options.shapeNames {
			if command := options.packlogCommands[shapeName]; len(command) > 0 {
				measured, err := measurePacklog(ctx, command, options.dataDirectory)
				recordRun(runResult{Round: round, System: packlogName, shape: shape{Name: shapeName},
					measurement: measured}, err)
			}
			for _, peerName := range peerNames {
				target := knownPeers[peerName]
				values := maps.Clone(target.defaultSettings)
				maps.Copy(values, options.settingOverrides[peerName])
				for _, clientShape := range listShapes(target, values, shapeName, options) {
					measured, err := measurePeer(ctx, target, values, clientShape, options)
					recordRun(runResult{Round: round, System: peerName, Settings: values, shape: clientShape,
						measurement: measured}, err)
				}
			}
		}
	}
	result.Summary = summarizeRuns(result.Runs)
	err := errors.Join(ctx.Err(), printSummary(output, result), writeReport(options.jsonPath, result))
	if failureCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d of %d runs failed", failureCount, len(result.Runs)))
	}
	return err
}

func listShapes(target peer, values settings, shapeName string, options *options) []shape {
	shapes := []shape{pipelinedShape}
	if shapeName == independentShapeName {
		shapes = nil
		for _, connectionCount := range options.connectionCounts {
			shapes = append(shapes, shape{Name: shapeName, ConnectionCount: connectionCount, InFlightCount: 1})
		}
	}
	var sizedShapes []shape
	for _, size := range options.eventSizes {
		for _, clientShape := range shapes {
			clientShape.EventSize = size
			if target.adaptShape != nil {
				clientShape = target.adaptShape(clientShape, values)
			}
			sizedShapes = append(sizedShapes, clientShape)
		}
	}
	return slices.Compact(sizedShapes)
}

// measurePeer measures one shape on a new cluster and deletes the cluster.
func measurePeer(
	ctx context.Context, target peer, values settings, clientShape shape, options *options,
) (_ measurement, err error) {
	if err := ctx.Err(); err != nil {
		return measurement{}, err
	}
	replicas, err := startCluster(ctx, target, values, options)
	if err != nil {
		return measurement{}, err
	}
	defer func() {
		err = errors.Join(err, replicas.checkRunning(), replicas.stop())
		// The next system must not compete with this run's garbage collection.
		debug.FreeOSMemory()
	}()
	client, err := replicas.waitForDriver(ctx, target)
	if err != nil {
		return measurement{}, err
	}
	defer client.close()
	return runLoad(ctx, client, clientShape, replicas.getProcessIDs(), options)
}

// measurePacklog runs commandLine with "--json FILE" appended and returns
// metrics.max_requests_per_s from FILE, with the latency and the CPU use at that rate.
func measurePacklog(ctx context.Context, commandLine []string, dataDirectory string) (measurement, error) {
	directory, err := os.MkdirTemp(dataDirectory, "peers-packlog-")
	if err != nil {
		return measurement{}, err
	}
	defer os.RemoveAll(directory)
	reportPath := filepath.Join(directory, "report.json")
	command := exec.CommandContext(ctx, commandLine[0],
		slices.Concat(commandLine[1:], []string{"--json", reportPath})...)
	// SIGTERM lets packlog stop its own cluster.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 30 * time.Second
	if text, err := command.CombinedOutput(); err != nil {
		return measurement{}, fmt.Errorf("run %q: %w: %s", commandLine, err, text[max(0, len(text)-1000):])
	}
	encodedReport, err := os.ReadFile(reportPath)
	if err != nil {
		return measurement{}, err
	}
	var packlogReport struct {
		Metrics struct {
			MaxRate               float64 `json:"max_requests_per_s"`
			P50Ms                 float64 `json:"latency_p50_ms"`
			P99Ms                 float64 `json:"latency_p99_ms"`
			ServerMicroseconds    float64 `json:"server_cpu_us_per_request"`
			GeneratorMicroseconds float64 `json:"generator_cpu_us_per_request"`
		} `json:"metrics"`
	}
	if err := json.Unmarshal(encodedReport, &packlogReport); err != nil {
		return measurement{}, fmt.Errorf("parse the report of %q: %w", commandLine, err)
	}
	metrics := packlogReport.Metrics
	if metrics.MaxRate <= 0 {
		return measurement{}, fmt.Errorf(
			"the report of %q has no positive metrics.max_requests_per_s; is --find-max-rate set?", commandLine)
	}
	return measurement{
		RequestsPerSecond: metrics.MaxRate, LatencyP50Ms: metrics.P50Ms, LatencyP99Ms: metrics.P99Ms,
		ServerCores: metrics.ServerMicroseconds * metrics.MaxRate / 1e6,
		DriverCores: metrics.GeneratorMicroseconds * metrics.MaxRate / 1e6,
	}, nil
}
