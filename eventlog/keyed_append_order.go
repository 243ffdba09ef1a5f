package eventlog

import (
	"context"
	"fmt"
	"time"
)

// An abandoned attempt may wait in a frozen node, and apply after a later call. It can do so only while its key is
// unused, so the later call first repeats it.

const (
	// maxAttemptAge exceeds the time for which a node can delay a write.
	maxAttemptAge = 2 * time.Minute
	// maxRepetitionAge keeps each repetition within the shortest window of the key, so that it duplicates nothing.
	maxRepetitionAge = maxKeyedAppendDuration + maxAttemptAge
)

// completeAbandonedAppends returns once no earlier call with the same addresses and token, and another key, can append
// any more.
func (a *keyedAppend) completeAbandonedAppends(ctx context.Context) error {
	for key, lastAttemptTime := range a.abandonedAppends.Range {
		abandoned := key.(*keyedAppend)
		if time.Since(lastAttemptTime.(time.Time)) < maxAttemptAge {
			if abandoned.config.Token != a.config.Token || abandoned.key == a.key {
				continue
			}
			if err := a.repeatAppend(ctx, abandoned); err != nil {
				return fmt.Errorf("the earlier append with key %q may still apply: %w", abandoned.key, err)
			}
		}
		a.abandonedAppends.Delete(abandoned)
	}
	return nil
}

func (a *keyedAppend) repeatAppend(ctx context.Context, abandoned *keyedAppend) error {
	ctx, cancel := context.WithDeadline(ctx, abandoned.startTime.Add(maxRepetitionAge))
	defer cancel()
	repetition := keyedAppend{addressSet: a.addressSet, config: a.config, key: abandoned.key, body: abandoned.body}
	_, isDecided, err := repetition.sendAttempts(ctx)
	if isDecided {
		return nil
	}
	if repetition.mayBeApplied {
		a.abandonedAppends.Store(abandoned, time.Now())
	}
	return err
}
