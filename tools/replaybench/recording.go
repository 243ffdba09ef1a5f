package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// A recording is a directory with the archive of a benchmark's cluster, its workload, and the hashes of replays.
const (
	archiveName  = "archive"
	workloadName = "workload.json"
)

// recordWorkload runs the workload without gateways and readers, whose CPU time would lower the rate.
func recordWorkload(workloadPath, directory string) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	w, err := workload.Load(workloadPath, workload.ProfileSingleMachine)
	if err != nil {
		return err
	}
	w.HasArchive, w.Consumers.Count, w.PassCriteria = false, 0, nil
	w.RemoveHTTP()
	for index := range w.Phases {
		phase := &w.Phases[index]
		phase.DurationS = min(phase.DurationS, maxDuration.Seconds())
		phase.RequestsPerS = min(phase.RequestsPerS, *maxRate)
	}
	content, err := json.Marshal(w)
	if err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	archivePath, savedPath := filepath.Join(directory, archiveName), filepath.Join(directory, workloadName)
	if err := os.WriteFile(savedPath, content, 0o644); err != nil {
		return err
	}
	if err := os.Mkdir(archivePath, 0o755); err != nil {
		return err
	}
	command := exec.Command(*binaryPath, "bench", "--workload", savedPath, "--packs", "--workers", "4", "--no-tls",
		"--share-cpus", "--set", "retention_bytes=1GiB", "--set", fmt.Sprintf("archive_stores=[%q]", archivePath))
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// readLimits returns those of the cluster that "packlog bench" has started for the recording.
func readLimits(directory string) (config.Limits, error) {
	limits := config.NewDefaultLimits()
	w, err := workload.Load(filepath.Join(directory, workloadName), workload.ProfileSingleMachine)
	if err != nil {
		return limits, err
	}
	limits.MaxSessionCount = max(limits.MaxSessionCount, 2*w.Clients.Count)
	limits.MaxSeatCount = max(limits.MaxSeatCount, 2*w.Inventory.GetSeatCount())
	return limits, nil
}

func readPrepares(directory string) (prepares []*wire.Prepare, _ error) {
	histories, err := archive.ListHistories([]string{filepath.Join(directory, archiveName)})
	if err != nil {
		return nil, err
	}
	if len(histories) != 1 {
		return nil, fmt.Errorf("%s has %d histories, expected 1", directory, len(histories))
	}
	err = archive.ReadLog(histories[0].Files, wire.PrepareHeader{}, func(prepare *wire.Prepare) error {
		prepares = append(prepares, prepare)
		return nil
	})
	return prepares, err
}

// prepareCounts is the size of some prepares.
type prepareCounts struct{ requestCount, eventCount, decodedSize int }

func countRequests(prepares ...*wire.Prepare) (counts prepareCounts) {
	for _, prepare := range prepares {
		for header := range prepare.Packs() {
			counts.requestCount += header.BatchCount
			counts.eventCount += header.EventCount
			counts.decodedSize += header.RawSize
		}
	}
	return counts
}

// splitSetup separates the sale from the creation of the shows before it, and omits the read of all seats after it.
// The requests of both have more events than those of any sale.
func splitSetup(prepares []*wire.Prepare) (setup, sale []*wire.Prepare) {
	const maxMeanEventCount = 16
	isSale := func(prepare *wire.Prepare) bool {
		counts := countRequests(prepare)
		return counts.eventCount <= maxMeanEventCount*counts.requestCount
	}
	maxRequestCount := 0
	for first, end := 0, 0; first < len(prepares); first = end + 1 {
		for end = first; end < len(prepares) && isSale(prepares[end]); {
			end++
		}
		if count := countRequests(prepares[first:end]...).requestCount; count > maxRequestCount {
			setup, sale, maxRequestCount = prepares[:first], prepares[first:end], count
		}
	}
	return setup, sale
}

// mergePrepares combines consecutive prepares up to requestCount requests. The results change, because the earlier
// requests of a prepare get a later time.
func mergePrepares(prepares []*wire.Prepare, requestCount int) (merged []*wire.Prepare) {
	for len(prepares) > 0 {
		var packs [][]byte
		var total prepareCounts
		count := 0
		for ; count < len(prepares) && prepares[count].HasPacks() && total.requestCount < requestCount; count++ {
			counts := countRequests(prepares[count])
			total.requestCount += counts.requestCount
			if total.decodedSize += counts.decodedSize; total.decodedSize > wire.MaxPackSize {
				break
			}
			for _, pack := range prepares[count].Packs() {
				packs = append(packs, pack)
			}
		}
		if count == 0 {
			merged, prepares = append(merged, prepares[0]), prepares[1:]
		} else {
			merged, prepares = append(merged, wire.NewPrepare(prepares[count-1].PrepareHeader, packs)), prepares[count:]
		}
	}
	return merged
}
