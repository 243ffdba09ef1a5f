package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/tools/bench/control"
	"github.com/palomar-seats/packlog/tools/bench/generator"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/worker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// helloTimeout bounds how long a connection that is not a worker occupies the coordinator.
const helloTimeout = 10 * time.Second

// workerPool is the coordinator's end of the control connections. The failure of any worker ends
// the run, because its missing history would make the checks meaningless.
type workerPool struct {
	role          measure.Role
	expectedCount int
	samples       *measure.Samples
	abortRun      context.CancelCauseFunc
	// sink is set before any worker gets its assignment.
	sink                atomic.Pointer[chunkSink]
	missingStandbyCount atomic.Int64
	// completions receives one value for each registration and each Done.
	completions chan struct{}
	goroutines  sync.WaitGroup
	children    []*worker.Child
	listener    net.Listener

	mutex    sync.Mutex
	workers  []*workerHandle
	conns    map[*control.Conn]struct{}
	isClosed bool
}

// chunkSink receives the chunks of a pool, which must fit shape.
type chunkSink struct {
	shape    history.Shape
	addChunk func(*history.Chunk)
}

type workerHandle struct {
	index int
	name  string
	conn  *control.Conn
	hello control.Hello
}

func newWorkerPool(
	role measure.Role, expectedCount int, samples *measure.Samples, abortRun context.CancelCauseFunc,
) *workerPool {
	return &workerPool{
		role: role, expectedCount: expectedCount, samples: samples, abortRun: abortRun,
		completions: make(chan struct{}, expectedCount), conns: map[*control.Conn]struct{}{},
	}
}

func (pool *workerPool) startLocalWorker(options worker.Options) error {
	child, err := worker.StartChild(options)
	if err != nil {
		return err
	}
	pool.children = append(pool.children, child)
	pool.goroutines.Go(func() { pool.serveConnection(child.Conn, true) })
	return nil
}

func (pool *workerPool) acceptRemoteWorkers(listener net.Listener) {
	pool.listener = listener
	pool.goroutines.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				pool.abortUnlessClosed(fmt.Errorf("accept a worker: %w", err))
				return
			}
			pool.goroutines.Go(func() { pool.serveConnection(conn, false) })
		}
	})
}

func (pool *workerPool) abortUnlessClosed(err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if !pool.isClosed {
		pool.abortRun(err)
	}
}

// trackConnection reports false if the pool is closed.
func (pool *workerPool) trackConnection(conn *control.Conn, isOpen bool) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if isOpen {
		pool.conns[conn] = struct{}{}
	} else {
		delete(pool.conns, conn)
	}
	return !pool.isClosed
}

func (pool *workerPool) serveConnection(netConn net.Conn, isLocal bool) {
	conn := control.NewConn(netConn)
	defer conn.Close()
	defer pool.trackConnection(conn, false)
	if !pool.trackConnection(conn, true) {
		return
	}
	handle, err := pool.registerWorker(conn)
	if plaintext, isRecordError := errors.AsType[tls.RecordHeaderError](err); isRecordError && plaintext.Conn != nil {
		_ = control.NewConn(plaintext.Conn).Send(control.Message{Error: "this run requires --worker-secret"})
		return
	}
	if err != nil {
		// A stray connection to the listener is told why it is refused and does not affect the run.
		_ = conn.Send(control.Message{Error: err.Error()})
		if isLocal {
			pool.abortUnlessClosed(fmt.Errorf("start a worker: %w", err))
		}
		return
	}
	if !isLocal {
		handle.name += " at " + netConn.RemoteAddr().String()
	}
	pool.completions <- struct{}{}
	for err == nil {
		err = pool.handleMessage(handle)
	}
	pool.abortUnlessClosed(fmt.Errorf("%s failed: %w", handle.name, err))
}

func (pool *workerPool) registerWorker(conn *control.Conn) (*workerHandle, error) {
	conn.SetReceiveTimeout(helloTimeout)
	message, err := conn.Receive(nil)
	if err != nil {
		return nil, err
	}
	hello := message.Hello
	if hello == nil || hello.Version != control.Version || hello.ThreadCount < 1 ||
		hello.ThreadCount > control.MaxThreadCount {
		return nil, fmt.Errorf("expected a hello of control version %d with 1 to %d threads, got %+v", control.Version,
			control.MaxThreadCount, hello)
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.workers) == pool.expectedCount {
		return nil, fmt.Errorf("the run already has its %d workers", pool.expectedCount)
	}
	name := "worker "
	if pool.role == measure.RoleConsumer {
		name = "consumer "
	}
	handle := &workerHandle{index: len(pool.workers), name: fmt.Sprint(name, len(pool.workers)), conn: conn,
		hello: *hello}
	pool.workers = append(pool.workers, handle)
	return handle, nil
}

func (pool *workerPool) getShape() history.Shape {
	if sink := pool.sink.Load(); sink != nil {
		return sink.shape
	}
	return history.Shape{} // No chunk is valid before the assignment.
}

func (pool *workerPool) handleMessage(handle *workerHandle) error {
	handle.conn.SetReceiveTimeout(worker.SilenceTimeout)
	message, err := handle.conn.Receive(pool.getShape)
	if err != nil {
		return err
	}
	if message.Usage != nil {
		pool.samples.AddUsage(pool.role, handle.index, *message.Usage)
	}
	if message.Resources != nil {
		pool.samples.AddResources(pool.role, handle.index, *message.Resources)
	}
	switch {
	case message.Chunk != nil:
		pool.sink.Load().addChunk(message.Chunk)
	case message.Ping != nil:
		// A worker that has closed its connection may have sent the reason first. The next Receive reports either.
		_ = handle.conn.Send(control.Message{Pong: &control.Pong{WorkerTime: *message.Ping,
			CoordinatorTime: eventloop.ReadClock()}})
	case message.Done:
		pool.missingStandbyCount.Add(int64(message.MissingStandbyCount))
		select {
		case pool.completions <- struct{}{}:
		default:
			return errors.New("it completed a command that it was not given")
		}
	}
	return nil
}

// waitForWorkers waits for one completion per worker. It fails if none arrives within timeout.
func (pool *workerPool) waitForWorkers(ctx context.Context, timeout time.Duration) error {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for completedCount := range pool.expectedCount {
		select {
		case <-pool.completions:
			timer.Reset(timeout)
		case <-timer.C:
			return fmt.Errorf("%d of %d workers are ready, and no other followed within %v", completedCount,
				pool.expectedCount, timeout)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// getThreadCount, like the methods below, may be called once every worker has registered.
func (pool *workerPool) getThreadCount() int {
	threadCount := 0
	for _, handle := range pool.workers {
		threadCount += handle.hello.ThreadCount
	}
	return threadCount
}

// divideAssignment gives each worker its streams, in addition to the fields of assignment.
func (pool *workerPool) divideAssignment(assignment generator.Assignment) (shares []generator.Assignment, err error) {
	assignment.TotalStreamCount = pool.getThreadCount()
	for _, handle := range pool.workers {
		assignment.StreamCount = handle.hello.ThreadCount
		if clientCount, _ := assignment.CountClients(); clientCount > handle.hello.MaxClientCount {
			return nil, fmt.Errorf("%s would have %d clients, but its descriptor limit allows %d; use more workers",
				handle.name, clientCount, handle.hello.MaxClientCount)
		}
		shares = append(shares, assignment)
		assignment.FirstStream += assignment.StreamCount
	}
	return shares, nil
}

// sendAssignments separates a flood only if the descriptor limits allow that.
func (pool *workerPool) sendAssignments(assignment generator.Assignment) error {
	shares, err := pool.divideAssignment(assignment)
	if err != nil {
		assignment.FloodGroupMask, assignment.FloodStreamCount = 0, 0
		if shares, err = pool.divideAssignment(assignment); err != nil {
			return err
		}
	}
	for index, handle := range pool.workers {
		if err := handle.conn.Send(control.Message{Assignment: &shares[index]}); err != nil {
			return fmt.Errorf("%s: %w", handle.name, err)
		}
	}
	return nil
}

func (pool *workerPool) broadcastMessage(message control.Message) error {
	for _, handle := range pool.workers {
		if err := handle.conn.Send(message); err != nil {
			return fmt.Errorf("%s: %w", handle.name, err)
		}
	}
	return nil
}

// close disconnects the workers and kills the local ones. It may be called more than once.
func (pool *workerPool) close() {
	pool.mutex.Lock()
	pool.isClosed = true
	for conn := range pool.conns {
		conn.Close()
	}
	pool.mutex.Unlock()
	if pool.listener != nil {
		_ = pool.listener.Close()
	}
	for _, child := range pool.children {
		child.Kill()
	}
	pool.children = nil
	pool.goroutines.Wait()
}
