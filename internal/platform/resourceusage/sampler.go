// Package resourceusage reads from /proc what a process and its machine have done.
package resourceusage

import (
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// Counters accumulate from the first sample. One that /proc does not provide stays 0.
type Counters struct {
	// ProcessSeconds is the CPU time of the process, and CPUWaitSeconds the time for which its threads were runnable
	// without a CPU.
	ProcessSeconds float64 `json:"process_seconds"`
	CPUWaitSeconds float64 `json:"cpu_wait_seconds"`
	// WrittenBytes are what the process has sent to storage devices.
	WrittenBytes float64 `json:"written_bytes"`
	// These divide the time of the selected CPUs. StealSeconds is what the host of a virtual machine has taken.
	BusySeconds  float64 `json:"busy_seconds"`
	IdleSeconds  float64 `json:"idle_seconds"`
	StealSeconds float64 `json:"steal_seconds"`
	// These sum the increase of the busiest thread, network interface or disk between each two samples.
	ThreadSeconds float64 `json:"thread_seconds"`
	ReceivedBytes float64 `json:"received_bytes"`
	SentBytes     float64 `json:"sent_bytes"`
	DiskSeconds   float64 `json:"disk_seconds"`
}

// Sampler accumulates Counters, also across the restarts of a process. The zero value is ready, and is safe for
// concurrent use.
type Sampler struct {
	// CPUs selects those of the process. Empty selects all.
	CPUs []int

	mutex    sync.Mutex
	counters Counters
	// previous and current hold the readings of the last sample and of the one in progress.
	previous, current map[readingKey]float64
}

// readingKey identifies one of the values that a counter combines.
type readingKey struct {
	counter *float64
	source  string
}

// TakeSample reads the machine and the process with processID, which may have ended.
func (s *Sampler) TakeSample(processID int) Counters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.previous, s.current = s.current, make(map[readingKey]float64, len(s.current))
	s.readProcess(processID)
	s.readCPUs()
	s.readDevices()
	return s.counters
}

// getIncrease takes a source that has appeared since the last sample to have started at 0.
func (s *Sampler) getIncrease(counter *float64, source string, value float64) float64 {
	key := readingKey{counter, source}
	if s.current[key] = value; s.previous == nil {
		return 0
	}
	return max(value-s.previous[key], 0)
}

func (s *Sampler) addIncrease(counter *float64, source string, value float64) {
	*counter += s.getIncrease(counter, source, value)
}

func (s *Sampler) readProcess(processID int) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return
	}
	c, name := &s.counters, strconv.Itoa(processID)
	if stat, err := process.Stat(); err == nil {
		s.addIncrease(&c.ProcessSeconds, name, stat.CPUTime())
	}
	if transfers, err := process.IO(); err == nil {
		s.addIncrease(&c.WrittenBytes, name, float64(transfers.WriteBytes))
	}
	threads, _ := procfs.AllThreads(processID)
	busiestSeconds := 0.0
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			name := strconv.Itoa(thread.PID)
			seconds := s.getIncrease(&c.ThreadSeconds, name, float64(times.RunningNanoseconds)/1e9)
			busiestSeconds = max(busiestSeconds, seconds)
			s.addIncrease(&c.CPUWaitSeconds, name, float64(times.WaitingNanoseconds)/1e9)
		}
	}
	c.ThreadSeconds += busiestSeconds
}

func (s *Sampler) readCPUs() {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	stat, _ := fileSystem.Stat()
	for cpu, times := range stat.CPU {
		if c, name := &s.counters, strconv.Itoa(int(cpu)); len(s.CPUs) == 0 || slices.Contains(s.CPUs, int(cpu)) {
			s.addIncrease(&c.BusySeconds, name, times.User+times.Nice+times.System+times.IRQ+times.SoftIRQ)
			s.addIncrease(&c.IdleSeconds, name, times.Idle+times.Iowait)
			s.addIncrease(&c.StealSeconds, name, times.Steal)
		}
	}
}

func (s *Sampler) readDevices() {
	c := &s.counters
	var receivedBytes, sentBytes, diskSeconds float64
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		interfaces, _ := fileSystem.NetDev()
		delete(interfaces, "lo")
		for name, traffic := range interfaces {
			receivedBytes = max(receivedBytes, s.getIncrease(&c.ReceivedBytes, name, float64(traffic.RxBytes)))
			sentBytes = max(sentBytes, s.getIncrease(&c.SentBytes, name, float64(traffic.TxBytes)))
		}
	}
	if fileSystem, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := fileSystem.ProcDiskstats()
		for _, disk := range disks {
			seconds := s.getIncrease(&c.DiskSeconds, disk.DeviceName, float64(disk.IOsTotalTicks)/1000)
			diskSeconds = max(diskSeconds, seconds)
		}
	}
	c.ReceivedBytes += receivedBytes
	c.SentBytes += sentBytes
	c.DiskSeconds += diskSeconds
}
