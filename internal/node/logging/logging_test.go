package logging

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestBlockedOutputDropsOnlyTheLinesBeyondTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, excessLineCount = 1024, 7
		reader, writer := io.Pipe()
		queue := NewQueue(writer)
		line := bytes.Repeat([]byte{'x'}, lineSize)
		_, _ = queue.Write(line)
		synctest.Wait() // The first line has left the queue and blocks in the pipe.
		for range maxQueueBytes/lineSize + excessLineCount {
			_, _ = queue.Write(line)
		}
		queue.Close()
		if count := queue.GetDroppedLineCount(); count != excessLineCount {
			t.Errorf("%d lines were dropped, expected %d", count, excessLineCount)
		}
		_, err := io.CopyN(io.Discard, reader, maxQueueBytes+lineSize)
		require.NoError(t, err)
	})
}

func TestFailedWritesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		require.NoError(t, reader.Close())
		queue := NewQueue(writer)
		_, err := queue.Write([]byte("line\n"))
		require.NoError(t, err)
		queue.Close()
		if count := queue.GetDroppedLineCount(); count != 1 {
			t.Errorf("%d lines were dropped, expected 1", count)
		}
	})
}

func TestRateLimitAppliesToEachCallSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		queue := NewQueue(&output)
		logger, err := queue.NewLogger("text", slog.LevelInfo)
		require.NoError(t, err)
		for index := range 101 {
			if index == 100 {
				time.Sleep(recordInterval)
			}
			logger.With("index", index).Warn("invalid frame")
			logger.Info("operator call")
		}
		logger.Warn("other site")
		queue.Close()
		for text, expectedCount := range map[string]int{
			"invalid frame": burstRecordCount + 1, "suppressed_count=90": 1, "operator call": 101, "other site": 1,
		} {
			if count := strings.Count(output.String(), text); count != expectedCount {
				t.Errorf("%q occurs %d times, expected %d", text, count, expectedCount)
			}
		}
	})
}
