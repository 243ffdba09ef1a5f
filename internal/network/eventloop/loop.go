// Package eventloop runs sockets on single-goroutine epoll event loops.
//
// A Loop owns its connections, listeners and timers. Unless a doc comment says otherwise, their
// methods must be called on the loop (from a handler, a timer, a posted function or the iteration
// hook) or before Run. Callbacks are never invoked from inside another method of this package, so
// handlers need not be reentrant.
//
// One iteration waits for events, reads every ready socket once, runs posted functions and due
// timers, calls the iteration hook, and then writes each connection's output with one system call
// (but see LoopOptions.MaxFlushCount).
package eventloop

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/platform/affinity"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// NoDeadline is returned by an iteration hook that needs no wake-up. Zero has the same meaning.
const NoDeadline = time.Duration(math.MaxInt64)

const (
	sharedReadBufferSize = 256 << 10
	maxEventsPerWait     = 256
	// flushBacklogDivisor keeps output up with input. A fixed count per iteration would let a few busy
	// connections, which make the iterations long, limit the rate of writes to all others.
	flushBacklogDivisor = 8
	// flushesPerInput makes output outpace input, so that a busy loop keeps no standing queue of
	// replies (journal/211-reply-plateau.md).
	flushesPerInput = 2
	// maxBacklogFlushCount gives input priority in an overload. The backlog then forms in the flush queue, where
	// the replies of a client share one packet, and not in a datagram socket, which would drop requests
	// (journal/291-saturated-gateway.md).
	maxBacklogFlushCount = flushesPerInput * maxEventsPerWait
)

// ErrLoopStopped is the close reason of the connections that were open when their loop stopped.
var ErrLoopStopped = errors.New("event loop stopped")

var clockOrigin = time.Now().Add(-time.Second)

// ReadClock returns the monotonic time that all loops of this process share. It is positive and
// safe to call from any goroutine.
func ReadClock() time.Duration { return time.Since(clockOrigin) }

// IterationHook runs once per iteration, after input was handled and before output is flushed. It
// returns the ReadClock time at which it must run again at the latest, or NoDeadline.
type IterationHook func(now time.Duration) (deadline time.Duration)

// LoopOptions configures a Loop. The zero value is valid.
type LoopOptions struct {
	// CoalescingInterval is the minimum time between two polls of a loop that is under sustained
	// load. Events and deadlines in between wake no thread and are handled together, which saves CPU
	// time in the sender and the receiver and adds up to this much latency. A lightly loaded loop
	// is never delayed. A value of at most 50 µs disables coalescing.
	CoalescingInterval time.Duration
	// IsPinned binds the loop to the first CPU of the process that no other loop is bound to, if any.
	IsPinned bool
	// IsBusyPolling makes an idle loop poll instead of sleep, so that no event has to wake its thread.
	IsBusyPolling bool
	// MaxFlushCount, if positive, bounds the connections that one iteration writes to, unless an eighth of
	// those with output, or twice those that it has read from, are more. Input is then handled between the
	// parts of a burst of output.
	MaxFlushCount int
	// MaxOrderedHandshakeWait, if positive, replaces maxOrderedWait.
	MaxOrderedHandshakeWait time.Duration
	// ParksWhenIdle lets a loop without events sleep until its next deadline, and release its processor meanwhile.
	ParksWhenIdle bool
}

// descriptorOwner receives the epoll events of one descriptor.
type descriptorOwner interface {
	handleEvents(events uint32)
	handleLoopStop()
}

// registration is an entry of the descriptor table. The generation distinguishes an event for a
// closed descriptor from one for a new descriptor with the same number.
type registration struct {
	owner      descriptorOwner
	generation int32
}

// Loop is an epoll event loop.
type Loop struct {
	poller       poller
	pin          *affinity.Pin
	wakeFD       int
	hook         IterationHook
	now          time.Duration
	yieldTime    time.Duration
	idleDuration time.Duration
	table        []registration
	generation   int32
	outputPool   outputPool
	delays       delayMeter
	handshakes   handshakeScheduler

	// timers run by the clock, and inputTimers by GetInputHorizon.
	timers, inputTimers timerHeap

	readBuffer       []byte
	plaintextBuffer  []byte
	ciphertextBuffer []byte
	// buffers recycles the connections' unconsumed input and the send buffers of datagram streams.
	buffers      wire.BufferPool
	prefetchList [maxEventsPerWait]*Conn
	vectors      [maxVectorCount]unix.Iovec

	endpoints    []*DatagramEndpoint
	sharedSocket *sharedSocket
	receiveBatch *datagramBatch
	packetBuffer [datagram.MaxPacketSize]byte
	probeList    workQueue[*datagramSession]

	readQueue     workQueue[*Conn]
	flushQueue    workQueue[*Conn]
	maxFlushCount int
	// inputCount counts the deliveries of input since the last flush.
	inputCount    int
	closeQueue    workQueue[*Conn]
	delayedWrites []delayedWrite
	// resolving holds dialed connections that have no descriptor yet.
	resolving map[*Conn]struct{}

	sentPacketCount atomic.Uint64

	isSleeping atomic.Bool
	hasPosted  atomic.Bool
	isStopping atomic.Bool
	postMutex  sync.Mutex
	posted     workQueue[func()]
	// finishMutex guards isFinished, and keeps wakeFD open during Post.
	finishMutex sync.RWMutex
	isFinished  bool
}

// NewLoop creates a loop. Run releases its descriptors; Close does so for a loop that never runs.
func NewLoop(options LoopOptions) (*Loop, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	loop := &Loop{
		poller: poller{epollFD: epollFD, lastPollTime: ReadClock(),
			coalescingInterval: options.CoalescingInterval, parksWhenIdle: options.ParksWhenIdle},
		handshakes:    handshakeScheduler{maxOrderedWait: options.MaxOrderedHandshakeWait},
		now:           ReadClock(),
		maxFlushCount: cmp.Or(options.MaxFlushCount, math.MaxInt),
		readBuffer:    make([]byte, sharedReadBufferSize),
		resolving:     make(map[*Conn]struct{}),
	}
	if options.IsBusyPolling {
		loop.poller.spin.endTime = NoDeadline
	}
	if loop.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		closeDescriptor(epollFD)
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	// Edge triggering reports every write to the eventfd, so it never has to be read.
	if err := loop.register(loop.wakeFD, unix.EPOLLIN, nil); err != nil {
		loop.Close()
		return nil, err
	}
	if options.IsPinned {
		if loop.pin, err = affinity.Reserve(); err != nil {
			loop.Close()
			return nil, err
		}
	}
	return loop, nil
}

// SetCoalescingInterval replaces LoopOptions.CoalescingInterval.
func (l *Loop) SetCoalescingInterval(interval time.Duration) { l.poller.coalescingInterval = interval }

// TakeIdleDuration returns the time that the loop has spent in its polls since the last call.
func (l *Loop) TakeIdleDuration() (duration time.Duration) {
	duration, l.idleDuration = l.idleDuration, 0
	return duration
}

// SetIterationHook sets the function that runs once per iteration.
func (l *Loop) SetIterationHook(hook IterationHook) { l.hook = hook }

// GetTime returns the ReadClock time cached after the last poll or before the last hook call.
func (l *Loop) GetTime() time.Duration { return l.now }

// GetSentPacketCount returns the number of TCP writes, datagrams of dialed connections, and segments that open and
// close dialed TCP connections. It is safe to call from any goroutine.
func (l *Loop) GetSentPacketCount() uint64 { return l.sentPacketCount.Load() }

// Post queues function to run on the loop, in call order. It is safe to call from any goroutine
// and makes a system call only if the loop is asleep. It returns false, and function never runs,
// if the loop has finished.
func (l *Loop) Post(function func()) bool {
	l.finishMutex.RLock()
	defer l.finishMutex.RUnlock()
	if l.isFinished {
		return false
	}
	l.postMutex.Lock()
	l.posted.push(function)
	l.hasPosted.Store(true)
	// The woken thread may take this CPU at once, and must not find the mutex locked.
	l.postMutex.Unlock()
	if l.isSleeping.CompareAndSwap(true, false) {
		signalEventFD(l.wakeFD)
	}
	return true
}

// IsCoalescing reports whether the loop is under such load that Post need not wake it. It is safe to call from any
// goroutine.
func (l *Loop) IsCoalescing() bool { return l.poller.shouldCoalesce.Load() }

// GetWakeDescriptor returns an eventfd, valid until Close. Each signal of it causes an iteration.
func (l *Loop) GetWakeDescriptor() int { return l.wakeFD }

// Stop makes Run return after the current iteration. It is safe to call from any goroutine.
func (l *Loop) Stop() {
	l.isStopping.Store(true)
	l.Post(func() {})
}

// Run runs the loop on the calling goroutine until Stop, then closes everything that it owns.
// A panic skips Close, because the queued functions would run on half-changed state.
func (l *Loop) Run() error {
	err := l.runUntilStop()
	l.Close()
	return err
}

func (l *Loop) runUntilStop() error {
	if hasClaimedProcessors.Load() {
		l.poller.keepsProcessor = true
		defer reserveProcessor()()
	} else if err := l.poller.registerWithRuntime(); err != nil {
		return err
	}

	deadline := l.now
	for !l.isStopping.Load() {
		l.avoidPreemption()
		l.pin.Apply()
		if err := l.pollEvents(deadline); err != nil {
			return err
		}
		l.readQueue.drain((*Conn).continueReading)
		l.runPosted()
		l.runTimers()
		l.closeQueue.drain((*Conn).reportClose)
		deadline = min(l.runHook(), l.releaseDelayedWrites())
		l.flushConnections()
		// A step may call handlers, after which the hook must run.
		deadline = min(deadline, l.handshakes.getNextStepTime(l.now))
		l.runHandshakes()
		deadline = min(deadline, l.timers.getNextDeadline(), l.inputTimers.getNextDeadline())
	}
	return nil
}

// Close closes every connection and listener and releases the loop's descriptors. Run calls it;
// call it directly only on a loop that is not running. Further calls have no effect.
func (l *Loop) Close() {
	l.finishMutex.Lock()
	wasFinished := l.isFinished
	l.isFinished = true
	l.finishMutex.Unlock()
	if wasFinished {
		return
	}
	l.runPosted()
	for conn := range l.resolving {
		conn.handleLoopStop()
	}
	for _, entry := range l.table {
		if entry.owner != nil {
			entry.owner.handleLoopStop()
		}
	}
	for !l.closeQueue.isEmpty() {
		l.closeQueue.drain((*Conn).reportClose)
	}
	l.pin.Release()
	l.delays.close()
	closeDescriptor(l.wakeFD)
	l.poller.closeEpoll()
}

func (l *Loop) pollEvents(deadline time.Duration) error {
	hasWork := deadline <= l.now || !l.readQueue.isEmpty() || !l.flushQueue.isEmpty() || !l.closeQueue.isEmpty()
	startTime := ReadClock()
	if hasWork || l.poller.waitForCoalescing() {
		deadline = l.now
	}
	l.isSleeping.Store(deadline > l.now)
	if l.hasPosted.Load() {
		deadline = l.now
	}
	wasInputDrained, previousPollTime := !l.poller.isSaturated, l.poller.lastPollTime
	events, err := l.poller.wait(deadline)
	l.isSleeping.Store(false)
	l.now = l.poller.lastPollTime
	l.idleDuration += l.now - startTime
	l.delays.observePoll(l.now, l.poller.waitDuration, wasInputDrained, previousPollTime)
	l.delays.sampleCPUWait(l.now)
	l.prefetchEvents(events)
	for _, event := range events {
		if entry := l.table[event.Fd]; entry.owner != nil && entry.generation == event.Pad {
			entry.owner.handleEvents(event.Events)
		} else if int(event.Fd) == l.wakeFD {
			l.delays.observeMarker()
		}
	}
	if l.poller.isSaturated {
		l.delays.sendMarker(l.now, l.wakeFD)
	}
	return err
}

// flushConnections writes the queued output.
func (l *Loop) flushConnections() {
	backlogCount := max(flushesPerInput*l.inputCount, len(l.flushQueue.items)/flushBacklogDivisor)
	flushCount := max(l.maxFlushCount, min(backlogCount, maxBacklogFlushCount))
	conns := l.flushQueue.takePrefix(flushCount)
	l.inputCount = 0
	for group := range slices.Chunk(conns, flushGroupSize) {
		prefetchOutput(group)
		for _, conn := range group {
			conn.flushQueued()
		}
	}
	for _, endpoint := range l.endpoints {
		endpoint.flushOutput()
	}
	l.sharedSocket.flushOutput()
	if len(conns) > 0 {
		l.delays.output = ReadClock() - conns[0].flushQueueTime
	}
	clear(conns)
}

func (l *Loop) runPosted() {
	if !l.hasPosted.Load() {
		return
	}
	l.postMutex.Lock()
	functions := l.posted.takeAll()
	l.hasPosted.Store(false)
	l.postMutex.Unlock()
	for _, function := range functions {
		function()
	}
	clear(functions)
}

func (l *Loop) runHook() time.Duration {
	if l.hook == nil {
		return NoDeadline
	}
	l.now = ReadClock()
	if deadline := l.hook(l.now); deadline != 0 {
		return deadline
	}
	return NoDeadline
}

// register adds fd to the epoll set, edge-triggered.
func (l *Loop) register(fd int, events uint32, owner descriptorOwner) error {
	l.generation++
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd), Pad: l.generation}
	if err := unix.EpollCtl(l.poller.epollFD, unix.EPOLL_CTL_ADD, fd, &event); err != nil {
		return fmt.Errorf("add descriptor %d to epoll: %w", fd, err)
	}
	if missingCount := fd + 1 - len(l.table); missingCount > 0 {
		l.table = append(l.table, make([]registration, missingCount)...)
	}
	l.table[fd] = registration{owner: owner, generation: l.generation}
	return nil
}

// release removes a registered descriptor from the table and closes it.
func (l *Loop) release(fd int) {
	l.table[fd] = registration{}
	closeDescriptor(fd)
}

// workQueue is a double-buffered FIFO: items pushed during a drain wait for the next drain.
type workQueue[T any] struct {
	items, spare []T
}

func (q *workQueue[T]) push(item T)   { q.items = append(q.items, item) }
func (q *workQueue[T]) isEmpty() bool { return len(q.items) == 0 }

// takeAll returns the queued items. They are valid until the next call.
func (q *workQueue[T]) takeAll() []T {
	items := q.items
	q.items, q.spare = q.spare[:0], items
	return items
}

// takePrefix is takeAll for at most maxCount items.
func (q *workQueue[T]) takePrefix(maxCount int) []T {
	items := q.takeAll()
	if len(items) <= maxCount {
		return items
	}
	q.items = append(q.items, items[maxCount:]...)
	clear(items[maxCount:])
	return items[:maxCount]
}

func (q *workQueue[T]) drain(process func(T)) {
	if q.isEmpty() {
		return
	}
	items := q.takeAll()
	for _, item := range items {
		process(item)
	}
	clear(items)
}
