package localcluster

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
)

// Usage is the resource usage of one node.
type Usage struct {
	// CPUTime is the user and system time of all the node's processes so far.
	CPUTime time.Duration
	// RSSBytes is the current resident set size, or 0 if the node is not running.
	RSSBytes int64
	// PeakRSSBytes is the highest resident set size of any of its processes.
	PeakRSSBytes int64
	// DiskBytes is the allocated size of a replica's data directory.
	DiskBytes int64
}

// GetUsage measures a node from the outside, so it works on a paused node too.
func (c *Cluster) GetUsage(id config.NodeID) Usage {
	var usage Usage
	_ = c.updateNodes([]config.NodeID{id}, func(n *node) error {
		usage = n.measureUsage()
		return nil
	})
	if id.Kind == config.KindReplica {
		usage.DiskBytes = admin.MeasureDiskUsage(c.Config.GetDataDirectory(id.Index)).UsedBytes
	}
	return usage
}

func (n *node) measureUsage() Usage {
	usage := n.exitedUsage
	if !n.isRunning() {
		return usage
	}
	// The reads fail only if the process has just exited.
	process, err := procfs.NewProc(n.process.handle.Pid)
	if err != nil {
		return usage
	}
	if stat, err := process.Stat(); err == nil {
		usage.CPUTime += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := process.NewStatus(); err == nil {
		usage.RSSBytes = int64(status.VmRSS)
		usage.PeakRSSBytes = max(usage.PeakRSSBytes, int64(status.VmHWM))
	}
	return usage
}

// recordPeakRSS saves the peak of a process that is about to exit. The peak in
// its rusage is useless, because it includes the parent's from before the exec.
func (n *node) recordPeakRSS() { n.exitedUsage.PeakRSSBytes = n.measureUsage().PeakRSSBytes }

// hasRunningThread reports whether a thread of the process is neither stopped
// nor dead.
func hasRunningThread(processID int) bool {
	threads, _ := procfs.AllThreads(processID)
	for _, thread := range threads {
		stat, err := thread.Stat()
		if err == nil && stat.State != "T" && stat.State != "t" && stat.State != "Z" && stat.State != "X" {
			return true
		}
	}
	return false
}
