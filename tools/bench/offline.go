package bench

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// HistoryVerdict is the result of CheckHistoryFile.
type HistoryVerdict struct {
	// Checks holds checks 1 to 4, as in the run that recorded the history.
	Checks          *checker.Result
	Linearizability checker.LinearizabilityResult
}

// CheckHistoryFile verifies a recorded history, which it loads into memory, with both checkers.
func CheckHistoryFile(ctx context.Context, path string, seatTimeout time.Duration) (HistoryVerdict, error) {
	file, err := os.Open(path)
	if err != nil {
		return HistoryVerdict{}, fmt.Errorf("open the history: %w", err)
	}
	defer file.Close()
	shape, chunks, err := history.Read(file)
	if err != nil {
		return HistoryVerdict{}, fmt.Errorf("%s: %w", path, err)
	}
	streamingChecker := checker.New(shape)
	for _, chunk := range chunks {
		streamingChecker.AddChunk(chunk)
	}
	if shape.IsEventLog { // It has no seats to search.
		return HistoryVerdict{Checks: streamingChecker.GetResult()}, nil
	}
	linearizability, err := checker.CheckLinearizability(ctx, shape, chunks, seatTimeout)
	return HistoryVerdict{streamingChecker.GetResult(), linearizability}, err
}
