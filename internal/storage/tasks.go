package storage

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// readWorkerCount is the number of concurrent reads that saturates an NVMe disk
// with large requests.
const readWorkerCount = 6

// runTasks runs the tasks 0 to taskCount-1 until one fails. newWorker is called
// once per goroutine, so that each can own buffers.
func runTasks(taskCount int, useGoroutines bool, newWorker func() func(taskIndex int) error) error {
	var nextIndex atomic.Int64
	runWorker := func() error {
		runTask := newWorker()
		for {
			index := int(nextIndex.Add(1)) - 1
			if index >= taskCount {
				return nil
			}
			if err := runTask(index); err != nil {
				nextIndex.Store(int64(taskCount))
				return err
			}
		}
	}
	if !useGoroutines {
		return runWorker()
	}
	var group errgroup.Group
	for range min(taskCount, readWorkerCount) {
		group.Go(runWorker)
	}
	return group.Wait()
}

// Pacer limits the byte rate of background writes. The zero value never sleeps
// and never reads the clock.
type Pacer struct {
	BytesPerSecond int64
	nextTime       time.Time
}

// WaitForTurn sleeps until byteCount more bytes fit the rate.
func (p *Pacer) WaitForTurn(byteCount int) {
	if p.BytesPerSecond <= 0 {
		return
	}
	// A sleep overshoots by about 1 ms. Later sleeps are shortened by up to maxCredit.
	const maxCredit = 2 * time.Millisecond
	now := time.Now()
	if earliest := now.Add(-maxCredit); p.nextTime.Before(earliest) {
		p.nextTime = earliest
	}
	time.Sleep(p.nextTime.Sub(now))
	p.nextTime = p.nextTime.Add(time.Duration(int64(byteCount) * int64(time.Second) / p.BytesPerSecond))
}
