// Package worker runs a load generator process under the direction of a coordinator.
package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/platform/heap"
	"github.com/palomar-seats/packlog/internal/platform/resourceusage"
	"github.com/palomar-seats/packlog/tools/bench/consumer"
	"github.com/palomar-seats/packlog/tools/bench/control"
	"github.com/palomar-seats/packlog/tools/bench/generator"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// reservedDescriptorCount is the part of the descriptor limit that clients do not use.
	reservedDescriptorCount = 400
	// maxQueuedChunksPerThread bounds the history that waits for a slow coordinator, to about 200 MB
	// per thread. Beyond it the generator blocks, which shows as scheduling lag.
	maxQueuedChunksPerThread = 1024
	// SilenceTimeout is how long either side waits for the next ping or pong.
	SilenceTimeout = time.Minute
	// The intervals between pings. Each ping of a remote worker costs the coordinator a packet.
	localPingInterval  = 250 * time.Millisecond
	remotePingInterval = 2 * time.Second
	dialRetryInterval  = 500 * time.Millisecond
	// garbageCollectionPercent makes a collection during the load rare. Only reconnections allocate.
	garbageCollectionPercent = 400
	// heapBytesPerClient covers the holds, requests and send buffers that a client gathers, also in a backlog.
	heapBytesPerClient = 8 << 10
	// heapBytesPerRequest replaces it for deeply pipelined clients.
	heapBytesPerRequest, heapBytesPerOrder = 1 << 10, 96
	// heapBytesPerCall covers a call with a timeout, which waits with its events.
	heapBytesPerCall = 512
	// setupBytesPerClient covers its connections and the garbage of their handshakes.
	setupBytesPerClient = 24 << 10
)

// Options configures a worker.
type Options struct {
	// ThreadCount is the number of event loops.
	ThreadCount int
	// CredentialPath is the client credential file, or empty for a cluster without TLS.
	CredentialPath string
	// ClusterPath, if set, is the file of the cluster to whose replicas the worker sends packs.
	ClusterPath string
	// SecretPath is the file with the secret of a remote coordinator. RunRemote requires it with CredentialPath.
	SecretPath string
	// CPUProfilePath, if set, receives a CPU profile of the load.
	CPUProfilePath string
	// IsLocal means that the coordinator runs on the same machine.
	IsLocal bool
	// CPUs, if not empty, confines a worker that StartChild launches. Its loops are pinned to them.
	CPUs []int
}

// GetMaxClientCount returns the number of clients that one worker process can hold.
func GetMaxClientCount() (int, error) {
	limit, err := eventloop.GetDescriptorLimit()
	return max(limit-reservedDescriptorCount, limit/2), err
}

// RunRemote dials the coordinator at address until it answers or dialTimeout has passed, and serves it.
func RunRemote(ctx context.Context, address string, dialTimeout time.Duration, options Options) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("coordinator address %q: expected host:port", address)
	}
	tlsConfig, err := control.LoadTLSConfig(options.SecretPath, options.CredentialPath != "")
	if err != nil {
		return err
	}
	dialer := net.Dialer{Deadline: time.Now().Add(dialTimeout)}
	for {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			return authenticateAndRun(ctx, conn, tlsConfig, options)
		}
		if time.Until(dialer.Deadline) < dialRetryInterval {
			return fmt.Errorf("no coordinator answered within %v: %w", dialTimeout, err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(dialRetryInterval):
		}
	}
}

// authenticateAndRun calls Run, after a TLS handshake unless tlsConfig is nil.
func authenticateAndRun(ctx context.Context, conn net.Conn, tlsConfig *tls.Config, options Options) error {
	if tlsConfig == nil {
		return Run(ctx, conn, options)
	}
	handshakeContext, cancel := context.WithTimeout(ctx, SilenceTimeout)
	defer cancel()
	tlsConn := tls.Client(conn, tlsConfig)
	if err := tlsConn.HandshakeContext(handshakeContext); err != nil {
		_ = conn.Close()
		return fmt.Errorf("the coordinator did not prove that it has the same --worker-secret: %w", err)
	}
	return Run(ctx, tlsConn, options)
}

type worker struct {
	options    Options
	credential *credentials.Client
	conn       *control.Conn
	commands   chan control.Message
	// outbox keeps Done behind the chunks that precede it.
	outbox chan outgoingMessage

	// load is nil before the assignment and in a consumer.
	load atomic.Pointer[generator.Generator]
	// ballast is never written. It keeps the expected growth of a small heap from starting a collection.
	ballast []byte
	// isFinished is set once the last chunks are in the outbox.
	isFinished atomic.Bool

	clockMutex sync.Mutex
	estimator  clockEstimator
}

type outgoingMessage struct {
	control.Message
	release func()
}

// errFinished ends the worker's goroutines after a complete run.
var errFinished = errors.New("finished")

// Run serves the coordinator at the other end of conn until the run ends, and closes conn.
func Run(ctx context.Context, conn net.Conn, options Options) error {
	w := &worker{options: options, conn: control.NewConn(conn), commands: make(chan control.Message, 1)}
	defer w.conn.Close()
	stopClosing := context.AfterFunc(ctx, w.conn.Close)
	defer stopClosing()
	if err := w.register(); err != nil {
		return errors.Join(err, ctx.Err())
	}
	w.outbox = make(chan outgoingMessage, maxQueuedChunksPerThread*options.ThreadCount)
	group, groupContext := errgroup.WithContext(ctx)
	context.AfterFunc(groupContext, w.conn.Close)
	group.Go(func() error { return w.receiveMessages(groupContext) })
	group.Go(func() error { return w.sendMessages(groupContext) })
	group.Go(func() error { return w.sendPings(groupContext) })
	group.Go(func() error {
		err := w.executeCommands(groupContext)
		if err != nil && groupContext.Err() == nil {
			_ = w.conn.Send(control.Message{Error: err.Error()}) // The error is also returned.
		}
		return err
	})
	if err := group.Wait(); !errors.Is(err, errFinished) {
		return errors.Join(ctx.Err(), err)
	}
	return nil
}

// register introduces the worker and estimates the clock offset.
func (w *worker) register() (err error) {
	if w.options.ThreadCount < 1 || w.options.ThreadCount > control.MaxThreadCount {
		return fmt.Errorf("thread count is %d, expected 1 to %d", w.options.ThreadCount, control.MaxThreadCount)
	}
	if w.options.CredentialPath != "" {
		if w.credential, err = credentials.LoadClient(w.options.CredentialPath); err != nil {
			return err
		}
	}
	maxClientCount, err := GetMaxClientCount()
	if err != nil {
		return err
	}
	if !w.options.IsLocal {
		w.estimator.maxDrift = maxRemoteDrift
	}
	hello := control.Hello{Version: control.Version, ThreadCount: w.options.ThreadCount, MaxClientCount: maxClientCount}
	if err := w.conn.Send(control.Message{Hello: &hello}); err != nil {
		return fmt.Errorf("coordinator: %w", err)
	}
	for range initialPingCount {
		if err := w.conn.Send(control.Message{Ping: new(eventloop.ReadClock())}); err != nil {
			return fmt.Errorf("coordinator: %w", err)
		}
		for pongCount := w.estimator.pongCount; w.estimator.pongCount == pongCount; {
			if err := w.receiveMessage(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *worker) receiveMessage() error {
	w.conn.SetReceiveTimeout(SilenceTimeout)
	message, err := w.conn.Receive(nil)
	if err != nil {
		return fmt.Errorf("coordinator: %w", err)
	}
	if message.Pong != nil {
		w.clockMutex.Lock()
		defer w.clockMutex.Unlock()
		w.estimator.addPong(*message.Pong, eventloop.ReadClock())
		return nil
	}
	select {
	case w.commands <- message:
		return nil
	default:
		return errors.New("the coordinator sent a command before the previous one was done")
	}
}

// receiveMessages returns errFinished when the coordinator closes the connection after Finish.
func (w *worker) receiveMessages(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := w.receiveMessage(); err != nil {
			return w.explainDisconnection(err)
		}
	}
	return nil
}

// explainDisconnection returns errFinished if the run is complete, and err otherwise.
func (w *worker) explainDisconnection(err error) error {
	if w.isFinished.Load() {
		return errFinished
	}
	return err
}

func (w *worker) sendMessages(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case message := <-w.outbox:
			if message.Chunk != nil {
				message.Chunk.ClockError = w.getClockError()
			}
			if err := w.conn.Send(message.Message); err != nil {
				return w.explainDisconnection(fmt.Errorf("coordinator: %w", err))
			}
			if message.release != nil {
				message.release()
			}
		}
	}
}

// getClockError returns a bound on the error of every time that was read so far.
func (w *worker) getClockError() time.Duration {
	w.clockMutex.Lock()
	defer w.clockMutex.Unlock()
	return w.estimator.extendErrorBound(eventloop.ReadClock())
}

func (w *worker) sendPings(ctx context.Context) error {
	var sampler resourceusage.Sampler
	ticker := time.NewTicker(remotePingInterval)
	defer ticker.Stop()
	if w.options.IsLocal {
		ticker.Reset(localPingInterval)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			message := control.Message{Usage: w.sampleUsage()}
			if !w.options.IsLocal {
				message.Resources = &measure.ResourceSample{Time: message.Usage.Time,
					Counters: sampler.TakeSample(os.Getpid())}
			}
			message.Ping = new(eventloop.ReadClock())
			if err := w.conn.Send(message); err != nil {
				return w.explainDisconnection(fmt.Errorf("coordinator: %w", err))
			}
		}
	}
}

func (w *worker) sampleUsage() *measure.UsageSample {
	usage := measure.SampleOwnUsage()
	usage.Time = eventloop.ReadClock() + w.estimator.offset
	if load := w.load.Load(); load != nil {
		usage.SentPacketCount = load.CountSentPackets()
	}
	return &usage
}

func (w *worker) enqueueMessage(ctx context.Context, message outgoingMessage) {
	select {
	case w.outbox <- message:
	case <-ctx.Done():
	}
}

func (w *worker) executeCommands(ctx context.Context) error {
	var load *generator.Generator
	stopProfile := func() error { return nil }
	for isFirstSchedule := true; ; {
		var command control.Message
		select {
		case <-ctx.Done():
			return nil
		case command = <-w.commands:
		}
		var err error
		done := control.Message{Done: true}
		switch {
		case command.Assignment != nil && load == nil:
			if load, err = w.startGenerator(ctx, command.Assignment); load != nil {
				defer load.Close() //nolint:gocritic // The loop gets here once.
			}
			if err == nil {
				done.MissingStandbyCount = load.CountMissingStandbys()
			}
		case command.Consumer != nil && load == nil:
			return w.runConsumer(ctx, command.Consumer)
		case command.Schedule != nil && load != nil:
			if isFirstSchedule && w.options.CPUProfilePath != "" {
				stopProfile, err = measure.StartCPUProfile(w.options.CPUProfilePath)
			}
			isFirstSchedule = false
			if err == nil {
				err = load.Run(*command.Schedule)
			}
		case command.Finish && load != nil:
			err = errors.Join(stopProfile(), load.Finish())
			w.isFinished.Store(err == nil)
		default:
			err = errors.New("the coordinator sent an unexpected command")
		}
		if err != nil {
			return err
		}
		done.Usage = w.sampleUsage()
		w.enqueueMessage(ctx, outgoingMessage{Message: done})
	}
}

func (w *worker) startGenerator(ctx context.Context, assignment *generator.Assignment) (*generator.Generator, error) {
	debug.SetGCPercent(garbageCollectionPercent)
	runtime.GOMAXPROCS(w.options.ThreadCount) // Starting the loops adds the spare processors.
	maxConnectionCount, err := GetMaxClientCount()
	if err != nil {
		return nil, err
	}
	groupTokens, err := loadGroupTokens(w.options.CredentialPath, assignment.Clients.GetCredentialNames())
	if err != nil {
		return nil, err
	}
	cluster, nodeCredentials, err := loadCluster(w.options.ClusterPath)
	if err != nil {
		return nil, err
	}
	clientCount, inFlightCount := assignment.CountClients()
	loadBytes := max(heapBytesPerClient*clientCount, heapBytesPerRequest*inFlightCount) +
		(heapBytesPerOrder*assignment.OrderCount+heapBytesPerCall*assignment.CallCount)*
			assignment.StreamCount/assignment.TotalStreamCount
	w.ballast = make([]byte, loadBytes/2)
	heap.AdviseHugePages(setupBytesPerClient*clientCount + loadBytes)
	load, err := generator.New(assignment, generator.Environment{
		Cluster: cluster, NodeCredentials: nodeCredentials,
		TLS: w.credential.NewTLSConfig(), Token: w.credential.GetToken(), ClockOffset: w.estimator.offset,
		MaxConnectionCount: maxConnectionCount, PinsLoops: len(w.options.CPUs) > 0, GroupTokens: groupTokens,
		Emit: func(chunk *history.Chunk, release func()) {
			w.enqueueMessage(ctx, outgoingMessage{control.Message{Chunk: chunk}, release})
		},
	})
	if err != nil {
		return nil, err
	}
	w.load.Store(load)
	context.AfterFunc(ctx, load.Close)
	err = load.Connect()
	runtime.GC() // The garbage of the handshakes would otherwise start a collection during the load.
	heap.Prefault(loadBytes)
	return load, err
}

func (w *worker) runConsumer(ctx context.Context, assignment *consumer.Assignment) error {
	c := consumer.Consumer{
		Assignment: assignment, CredentialPath: w.options.CredentialPath, ClockOffset: w.estimator.offset,
		OnSubscribed: func() {
			w.enqueueMessage(ctx, outgoingMessage{Message: control.Message{Usage: w.sampleUsage(), Done: true}})
		},
		Emit: func(chunk *history.Chunk) {
			w.enqueueMessage(ctx, outgoingMessage{Message: control.Message{Chunk: chunk}})
		},
	}
	return c.RecordChanges(ctx)
}
