// Package logging keeps a node independent of the reader of its log: a bounded queue decouples the
// writes, and a rate limit bounds the records that a remote caller can cause.
package logging

import (
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueueBytes bounds the lines that wait for the output.
	maxQueueBytes = 1 << 20
	// closeTimeout bounds the wait of Close for a blocked output.
	closeTimeout = time.Second
)

// Queue is an io.Writer that never blocks and never fails. Each Write is one line, which a goroutine
// passes to the output. A line is dropped and counted if the queue is full or the output fails.
type Queue struct {
	output           io.Writer
	droppedLineCount atomic.Uint64
	done             chan struct{}

	mutex      sync.Mutex
	hasWork    sync.Cond
	lines      []string
	queueBytes int
	isClosed   bool
}

// NewQueue starts a queue, which the caller must Close. A process whose output is standard error must
// also ignore SIGPIPE.
func NewQueue(output io.Writer) *Queue {
	q := &Queue{output: output, done: make(chan struct{})}
	q.hasWork.L = &q.mutex
	go q.writeLines()
	return q
}

// NewLogger returns a rate-limited logger that writes to q. format is "text" or "json".
func (q *Queue) NewLogger(format string, level slog.Level) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(newRateLimitedHandler(slog.NewTextHandler(q, options))), nil
	case "json":
		return slog.New(newRateLimitedHandler(slog.NewJSONHandler(q, options))), nil
	default:
		return nil, fmt.Errorf("the log format is %q, expected text or json", format)
	}
}

// Write implements io.Writer.
func (q *Queue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || q.queueBytes+len(line) > maxQueueBytes {
		q.droppedLineCount.Add(1)
		return len(line), nil
	}
	q.lines = append(q.lines, string(line))
	q.queueBytes += len(line)
	q.hasWork.Signal()
	return len(line), nil
}

// GetDroppedLineCount returns the number of lines that did not reach the output. It is 0 if q is nil.
func (q *Queue) GetDroppedLineCount() uint64 {
	if q == nil {
		return 0
	}
	return q.droppedLineCount.Load()
}

// Close waits until the queued lines are written, for at most closeTimeout.
func (q *Queue) Close() {
	q.mutex.Lock()
	q.isClosed = true
	q.hasWork.Signal()
	q.mutex.Unlock()
	select {
	case <-q.done:
	case <-time.After(closeTimeout):
	}
}

func (q *Queue) writeLines() {
	defer close(q.done)
	for {
		line, exists := q.takeLine()
		if !exists {
			return
		}
		if _, err := io.WriteString(q.output, line); err != nil {
			q.droppedLineCount.Add(1)
		}
	}
}

// takeLine waits for the oldest line. exists is false once the queue is closed and empty.
func (q *Queue) takeLine() (line string, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) == 0 {
		if q.isClosed {
			return "", false
		}
		q.hasWork.Wait()
	}
	line, q.lines = q.lines[0], q.lines[1:]
	q.queueBytes -= len(line)
	return line, true
}
