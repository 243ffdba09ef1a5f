package measure

import (
	"errors"
	"fmt"
	"os"
	"runtime/metrics"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// SampleOwnUsage returns the usage of this process, without a Time.
func SampleOwnUsage() UsageSample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	peakRSSBytes := usage.Maxrss << 10
	collections := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(collections)
	return UsageSample{CPUTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), RSSBytes: peakRSSBytes,
		PeakRSSBytes: peakRSSBytes, CollectionCount: collections[0].Value.Uint64(),
		PageFaultCount: uint64(usage.Minflt + usage.Majflt)}
}

// ReadStealTime returns the CPU time that the host has taken from this machine since its boot.
func ReadStealTime() (time.Duration, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fileSystem.Stat()
	return time.Duration(stat.CPUTotal.Steal * float64(time.Second)), err
}

// StartCPUProfile writes a CPU profile of this process to path until stop is called.
func StartCPUProfile(path string) (stop func() error, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create a CPU profile: %w", err)
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}
