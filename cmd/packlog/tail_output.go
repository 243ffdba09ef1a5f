package main

import (
	"cmp"
	"context"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/logclient"
)

// pipeSize is the largest that Linux allows by default. At peak load the lines amount to 500 MB/s,
// and a pipe of 64 KiB would make the writer and the reader take turns.
const pipeSize = 1 << 20

// writeChanges writes a subscription to output as JSON Lines, and returns the error that ends it.
// Without a ConsumerName it formats one batch while it writes the previous one.
func writeChanges[C any](
	ctx context.Context, subscribe func(context.Context, logclient.SubscribeConfig) (*logclient.Subscription[C], error),
	config logclient.SubscribeConfig, output io.Writer, appendBatch func([]byte, logclient.ChangeBatch[C]) []byte,
) error {
	subscription, err := subscribe(ctx, config)
	if err != nil {
		return err
	}
	defer subscription.Close()
	if file, isFile := output.(*os.File); isFile {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, pipeSize) // It fails if file is not a pipe.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	formatted := make(chan []byte)
	var receiveErr, writeErr error
	go func() {
		defer close(formatted)
		// The channel is unbuffered, so the writer has finished with the spare buffer.
		for lines, spare := []byte(nil), []byte(nil); ; lines, spare = spare, lines {
			var batch logclient.ChangeBatch[C]
			batch, receiveErr = subscription.Receive(ctx)
			if receiveErr != nil {
				return
			}
			lines = appendBatch(lines[:0], batch)
			subscription.Release(batch)
			formatted <- lines
			if config.ConsumerName != "" {
				// The next Receive reports the batch as processed, so this send waits for the end of its write.
				formatted <- nil
				if receiveErr = ctx.Err(); receiveErr != nil {
					return
				}
			}
		}
	}()
	for lines := range formatted {
		if writeErr == nil && len(lines) > 0 {
			_, writeErr = output.Write(lines)
			if writeErr != nil {
				cancel()
			}
		}
	}
	return cmp.Or(writeErr, receiveErr)
}
