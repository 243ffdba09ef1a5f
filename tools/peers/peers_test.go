package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	runReplicaIfRequested()
	os.Exit(m.Run())
}

// writeScript writes an executable stand-in for packlog, in which $2 is the report path.
func writeScript(t *testing.T, body string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "packlog")
	if err := os.WriteFile(path, []byte("#!/bin/sh\n"+body+"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestComparisonMeasuresEachPeerAndDeletesItsData(t *testing.T) {
	packlogPath := writeScript(t, `echo '{"metrics": {"max_requests_per_s": 1000000}}' > "$2"`)
	for _, peerName := range []string{"nats", "etcd", "dragonboat", aeronName} {
		t.Run(peerName, func(t *testing.T) {
			t.Parallel()
			aeronClasspath := os.Getenv("AERON_CLASSPATH")
			if peerName == aeronName && aeronClasspath == "" {
				t.Skip("AERON_CLASSPATH is not set")
			}
			dataDirectory, reportPath := t.TempDir(), filepath.Join(t.TempDir(), "report.json")
			var output bytes.Buffer
			err := runCommand(t.Context(), []string{
				"--peers", peerName + ",tigerbeetle", "--shapes", "independent", "--connections", "8", "--warmup", "0s",
				"--duration", "2s",
				"--data-directory", dataDirectory, "--json", reportPath, "--packlog-independent", packlogPath,
				"--aeron-classpath", aeronClasspath,
			}, &output)
			if err != nil {
				t.Fatalf("%v\n%s", err, &output)
			}
			encodedReport, err := os.ReadFile(reportPath)
			if err != nil {
				t.Fatal(err)
			}
			var result report
			if err := json.Unmarshal(encodedReport, &result); err != nil {
				t.Fatal(err)
			}
			if len(result.Summary) != 2 || result.NotMeasured["tigerbeetle"] == "" {
				t.Fatalf("expected 2 summary rows and an unmeasured tigerbeetle: %s", encodedReport)
			}
			row := result.Summary[1]
			if row.MedianRun.CheckedCount == 0 || !slices.Equal(row.Ratios, []float64{1000000 / row.Rates[0]}) {
				t.Errorf("unexpected summary row %+v", row)
			}
			if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) != 0 {
				t.Errorf("data directory contains %v (error %v), expected no entries", entries, err)
			}
		})
	}
}

func TestSummarizeRecordsChecksAcknowledgements(t *testing.T) {
	for name, testCase := range map[string]struct {
		positions      []uint64
		rejectionCount int
		committedCount uint64
		expectedError  error
	}{
		"valid":                      {[]uint64{2, 4}, 0, 4, nil},
		"committed rejected request": {[]uint64{2, 4}, 1, 5, nil},
		"shared position":            {[]uint64{2, 3}, 0, 4, errInvalidAcknowledgement},
		"decreasing positions":       {[]uint64{4, 2}, 0, 4, errInvalidAcknowledgement},
		"lost request":               {[]uint64{2, 4}, 0, 3, errInvalidAcknowledgement},
		"request applied twice":      {[]uint64{2, 4}, 0, 5, errInvalidAcknowledgement},
	} {
		records := []workerRecord{
			{positions: []uint64{1, 3}, latencies: []time.Duration{time.Millisecond}},
			{positions: testCase.positions, rejectionCount: testCase.rejectionCount},
		}
		err := summarizeRecords(records, testCase.committedCount, time.Second, &measurement{})
		if !errors.Is(err, testCase.expectedError) {
			t.Errorf("%s: error %v, expected %v", name, err, testCase.expectedError)
		}
	}
}

func TestSummarizeRunsPairsBestRunsOfTheSameRound(t *testing.T) {
	buildRun := func(round int, system string, rate float64) runResult {
		return runResult{Round: round, System: system, measurement: measurement{RequestsPerSecond: rate}}
	}
	rows := summarizeRuns([]runResult{
		buildRun(1, packlogName, 100), buildRun(1, "nats", 10), buildRun(1, "nats", 20),
		{Round: 2, System: packlogName, Error: "failed"}, buildRun(2, "nats", 40),
		buildRun(3, packlogName, 300), buildRun(3, "nats", 30), buildRun(3, "nats", 5),
	})
	row := rows[1]
	if !slices.Equal(row.Rates, []float64{20, 40, 30}) || !slices.Equal(row.Ratios, []float64{5, 10}) ||
		row.MedianRun.Round != 3 {
		t.Errorf("unexpected summary row %+v", row)
	}
}

func TestEachEventSizeHasItsOwnSummaryRow(t *testing.T) {
	runs := []runResult{{System: packlogName, shape: shape{Name: independentShapeName}}}
	runs[0].RequestsPerSecond = 100
	parsed := &options{connectionCounts: []int{1280, 3200}, eventSizes: []int{128, 64}}
	for _, clientShape := range listShapes(peer{}, nil, independentShapeName, parsed) {
		measured := measurement{RequestsPerSecond: float64(clientShape.ConnectionCount / clientShape.EventSize)}
		runs = append(runs, runResult{System: aeronName, shape: clientShape, measurement: measured})
	}
	if rows := summarizeRuns(runs); len(rows) != 3 || rows[1].Ratios[0] != 4 || rows[2].Ratios[0] != 2 {
		t.Errorf("the summary is %+v, expected the ratios 4 and 2", rows)
	}
}

func TestSummaryHasTheLatencyAndCoresOfPacklog(t *testing.T) {
	script := writeScript(t, `echo '{"metrics": {"max_requests_per_s": 500000, "latency_p50_ms": 2.5,
		"latency_p99_ms": 7.5, "server_cpu_us_per_request": 20, "generator_cpu_us_per_request": 12}}' > "$2"`)
	measured, err := measurePacklog(t.Context(), []string{script}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	runs := []runResult{{System: packlogName, measurement: measured}}
	err = printSummary(&output, report{Summary: summarizeRuns(runs)})
	if expected := "2.5/7.5     10.0+6.0"; err != nil || !strings.Contains(output.String(), expected) {
		t.Fatalf("summary is %q with error %v, expected it to contain %q", &output, err, expected)
	}
}

func TestMeasurePacklogRejectsFailedRuns(t *testing.T) {
	for body, expectedText := range map[string]string{
		`echo '{"metrics": {}}' > "$2"`: "max_requests_per_s",
		`echo '{' > "$2"`:               "parse the report",
		`echo checker failed; exit 1`:   "checker failed",
	} {
		_, err := measurePacklog(context.Background(), []string{writeScript(t, body)}, t.TempDir())
		if !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("script %q: error %v, expected one containing %q", body, err, expectedText)
		}
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for argument, expectedText := range map[string]string{
		"--peers=raft":        `"raft"`,
		"--shapes=wide":       `"wide"`,
		"--connections=20000": `"20000"`,
		"--event-sizes=129":   `--event-sizes value "129"`,
		"--rounds=0":          "--rounds value 0",
		"--duration=0s":       "--duration value 0s",
		"--set=etcd.sync=0":   `"etcd.sync"`,
	} {
		err := runCommand(t.Context(), []string{argument}, io.Discard)
		if !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("%s: error %v, expected one containing %s", argument, err, expectedText)
		}
	}
}
