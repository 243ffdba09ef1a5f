package eventloop

import (
	"bytes"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/metrics"
)

// cpuWaitSampleInterval keeps the cost of reading the kernel's counter near 0.2% of a CPU.
const cpuWaitSampleInterval = 2 * time.Millisecond

// delayMeter measures how far a loop is behind.
type delayMeter struct {
	input, output time.Duration
	// inputDrainTime is that of the last poll after which no input was left unread.
	inputDrainTime time.Duration
	// markerTime is when the loop has signaled its own eventfd, or 0 unless that event is outstanding.
	markerTime time.Duration

	cpuWait        atomic.Int64
	nextSampleTime time.Duration
	// threadID is the thread that ran the loop at the last sample, and scheduleFD its schedstat file.
	threadID, scheduleFD int
	threadWait           time.Duration
}

// GetDelays returns the delays of the current iteration.
func (l *Loop) GetDelays() metrics.LoopDelays {
	return metrics.LoopDelays{Input: l.delays.input, Output: l.delays.output, CPUWait: l.GetCPUWait()}
}

// GetCPUWait returns metrics.LoopDelays.CPUWait, which is 0 on a kernel without scheduler statistics.
// It is safe to call from any goroutine.
func (l *Loop) GetCPUWait() time.Duration { return time.Duration(l.delays.cpuWait.Load()) }

// GetInputHorizon returns a time up to which the loop has read all input that had arrived. A timeout that is
// later may guard a reply that is still in a socket.
func (l *Loop) GetInputHorizon() time.Duration {
	if l.poller.isSaturated {
		return l.delays.inputDrainTime
	}
	return l.poller.lastPollTime
}

// observePoll follows a poll that returned at now and has waited for events for waitDuration.
func (m *delayMeter) observePoll(
	now, waitDuration time.Duration, wasInputDrained bool, previousPollTime time.Duration,
) {
	if wasInputDrained {
		m.inputDrainTime = previousPollTime
	}
	m.input = max(now-m.inputDrainTime-waitDuration, 0)
}

// sendMarker follows a poll that has left events unreported. The kernel reports events in order, so all input
// from before the marker has been read when it arrives. Otherwise the input delay of a saturated loop
// would be the duration of the saturation.
func (m *delayMeter) sendMarker(now time.Duration, wakeFD int) {
	if m.markerTime == 0 {
		m.markerTime = now
		signalEventFD(wakeFD)
	}
}

func (m *delayMeter) observeMarker() {
	m.inputDrainTime, m.markerTime = max(m.inputDrainTime, m.markerTime), 0
}

// sampleCPUWait omits the interval in which the runtime has moved the loop to another thread.
func (m *delayMeter) sampleCPUWait(now time.Duration) {
	if now < m.nextSampleTime {
		return
	}
	m.nextSampleTime = now + cpuWaitSampleInterval
	if threadID := unix.Gettid(); threadID != m.threadID {
		m.close()
		m.threadID, m.scheduleFD = threadID, 0
		return // A loop that shares its processor moves too often to open a file for each thread.
	}
	isFirstSample := m.scheduleFD == 0
	if isFirstSample {
		m.scheduleFD, _ = unix.Open("/proc/thread-self/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	// The file holds the run time, the wait time and the number of time slices.
	var buffer [64]byte
	_, fields, _ := bytes.Cut(buffer[:readStart(m.scheduleFD, buffer[:])], []byte{' '})
	field, _, _ := bytes.Cut(fields, []byte{' '})
	if nanoseconds, err := strconv.ParseInt(string(field), 10, 64); err == nil {
		if !isFirstSample {
			m.cpuWait.Add(nanoseconds - int64(m.threadWait))
		}
		m.threadWait = time.Duration(nanoseconds)
	}
}

func (m *delayMeter) close() {
	if m.scheduleFD > 0 {
		closeDescriptor(m.scheduleFD)
	}
}
