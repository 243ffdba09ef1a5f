package logging

import (
	"context"
	"fmt"
	"log/slog"
)

// recordOverheadBytes estimates the memory of a queued record without its text.
const recordOverheadBytes = 400

// queuedHandler calls Handler on the goroutine of queue.
type queuedHandler struct {
	slog.Handler
	queue *Queue
}

// WrapLogger returns a rate-limited logger that passes its records to logger through q, which needs no output.
func (q *Queue) WrapLogger(logger *slog.Logger) *slog.Logger {
	return slog.New(newRateLimitedHandler(queuedHandler{logger.Handler(), q}))
}

// Handle formats each value of slog.KindAny at once, because its owner may modify it later.
func (h queuedHandler) Handle(ctx context.Context, record slog.Record) error {
	queued := slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
	size := recordOverheadBytes + len(record.Message)
	for attribute := range record.Attrs {
		if attribute.Value = attribute.Value.Resolve(); attribute.Value.Kind() == slog.KindAny {
			attribute.Value = slog.StringValue(fmt.Sprintf("%+v", attribute.Value.Any()))
		}
		queued.AddAttrs(attribute)
		size += len(attribute.String())
	}
	h.queue.addLine(queuedLine{size, func() error { return h.Handler.Handle(ctx, queued) }})
	return nil
}

func (h queuedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return queuedHandler{h.Handler.WithAttrs(attributes), h.queue}
}

func (h queuedHandler) WithGroup(name string) slog.Handler {
	return queuedHandler{h.Handler.WithGroup(name), h.queue}
}
