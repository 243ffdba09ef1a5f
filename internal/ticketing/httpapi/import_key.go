package httpapi

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// completionKeySuffix derives the key of an import's end from that of its start. No header contains a zero byte.
const completionKeySuffix = "\x00imported"

// importKey is the Idempotency-Key of an import. An import is many requests, so its start and its end are recorded
// as keyed requests of one event that has no effect.
type importKey struct {
	options   *Options
	principal credentials.Principal
	key       string            // Empty if the request has none.
	digest    [sha256.Size]byte // Of the path, the parameters and the body.
}

// recordStart reports whether an import with the key is complete. It fails with packlog.ErrKeyConflict if another
// request has used the key.
func (k *importKey) recordStart(ctx context.Context) (isComplete bool, err error) {
	if k.key == "" {
		return false, nil
	}
	precedingResults, err := importSubmitter{k.options}.Submit(ctx, reservation.NewLookupShow(0))
	if err != nil {
		return false, err
	}
	startResults, err := k.submitMarker(ctx, k.key, false)
	if err != nil {
		return false, err
	}
	_, err = k.submitMarker(ctx, k.key+completionKeySuffix, true)
	isRetry := int32(startResults[0].Sequence-precedingResults[0].Sequence) < 0
	switch lacksLookup := errors.Is(err, gateway.ErrNoKeyLookup); {
	case lacksLookup && isRetry:
		return false, markOutcomeUnknown(httpjson.NewError(http.StatusServiceUnavailable, "unavailable",
			"an import with this key may have succeeded: finish the upgrade, or use a new key to run it again"))
	case lacksLookup || errors.Is(err, httpserver.ErrKeyNotFound):
		return false, nil
	}
	return err == nil, err
}

func (k *importKey) recordCompletion(ctx context.Context) error {
	if k.key == "" {
		return nil
	}
	_, err := k.submitMarker(ctx, k.key+completionKeySuffix, false)
	return err
}

func (k *importKey) submitMarker(ctx context.Context, key string, isLookup bool) ([]reservation.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, k.options.RequestTimeout)
	defer cancel()
	events := []reservation.Event{{Operation: reservation.OperationLookupShow, UserData: k.digest}}
	batch := multibatch.NewKeyedBatch(k.principal.Name, key, eventview.ViewEventBytes(events))
	batch.IsKeyLookup = isLookup
	setSender(&batch, k.principal)
	return submitBatch(ctx, k.options.Backend, batch)
}
