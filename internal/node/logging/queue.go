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
	lines      []queuedLine
	queueBytes int
	isClosed   bool
}

type queuedLine struct {
	size  int
	write func() error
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
	text := string(line)
	q.addLine(queuedLine{len(text), func() error {
		_, err := io.WriteString(q.output, text)
		return err
	}})
	return len(line), nil
}

func (q *Queue) addLine(line queuedLine) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || q.queueBytes+line.size > maxQueueBytes {
		q.droppedLineCount.Add(1)
		return
	}
	q.lines = append(q.lines, line)
	q.queueBytes += line.size
	q.hasWork.Signal()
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
		if err := line.write(); err != nil {
			q.droppedLineCount.Add(1)
		}
	}
}

// takeLine waits for the oldest line. exists is false once the queue is closed and empty.
func (q *Queue) takeLine() (line queuedLine, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) == 0 {
		if q.isClosed {
			return line, false
		}
		q.hasWork.Wait()
	}
	line, q.lines = q.lines[0], q.lines[1:]
	q.queueBytes -= line.size
	return line, true
}
