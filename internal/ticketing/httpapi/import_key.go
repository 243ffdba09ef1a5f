package httpapi

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// completionKeySuffix derives the key of an import's end from that of its start. No header contains a zero byte.
const completionKeySuffix = "\x00imported"

// importKey is the Idempotency-Key of an import. An import is many requests, so its start and its end are recorded
// as keyed lookups. The results of the second are its report.
type importKey struct {
	options   *Options
	principal credentials.Principal
	show      uint32
	key       string            // Empty if the request has none.
	digest    [sha256.Size]byte // Of the path, the parameters and the body.
}

// recordStart returns the results of submitCompletion if an import with the key is complete. It fails with
// packlog.ErrKeyConflict if another request has used the key.
func (k *importKey) recordStart(ctx context.Context) ([]reservation.Result, error) {
	if k.key == "" {
		return nil, nil
	}
	start := reservation.Event{Operation: reservation.OperationLookupShow, UserData: k.digest}
	if _, err := k.submitMarker(ctx, k.key, false, start); err != nil {
		return nil, err
	}
	completion, err := k.submitCompletion(ctx, nil)
	if errors.Is(err, httpserver.ErrKeyNotFound) {
		return nil, nil
	}
	return completion, err
}

func (k *importKey) recordCompletion(ctx context.Context, report *reservation.ImportReport) error {
	if k.key == "" {
		return nil
	}
	_, err := k.submitCompletion(ctx, report)
	return err
}

// submitCompletion records report, or looks the record up if report is nil. If another import of the show has replaced
// the stored report before its keyed lookup, the next derived key is used.
func (k *importKey) submitCompletion(
	ctx context.Context, report *reservation.ImportReport,
) ([]reservation.Result, error) {
	for key := k.key + completionKeySuffix; ; key += completionKeySuffix {
		if report != nil {
			write := reservation.NewSetSectionLabel(k.show, eventview.ImportReportSection, k.encodeReport(report))
			eventview.SetImportGeneration(&write, eventview.FirstImportGeneration)
			if _, err := (importSubmitter{k.options}).Submit(ctx, write); err != nil {
				return nil, err
			}
		}
		results, err := k.submitMarker(ctx, key, report == nil, k.buildReportLookups()...)
		if err != nil || !results[0].Status.IsSuccess() || k.decodeReport(results) != nil {
			return results, err
		}
	}
}

func (k *importKey) buildReportLookups() []reservation.Event {
	lookups := reservation.NewLookupSectionLabel(k.show, eventview.ImportReportSection)
	for index := range lookups {
		eventview.SetImportGeneration(&lookups[index], eventview.FirstImportGeneration)
	}
	return lookups[:]
}

func (k *importKey) submitMarker(
	ctx context.Context, key string, isLookup bool, events ...reservation.Event,
) ([]reservation.Result, error) {
	batch := multibatch.NewKeyedBatch(k.principal.Name, key, eventview.ViewEventBytes(events))
	batch.IsKeyLookup = isLookup
	setSender(&batch, k.principal)
	return importSubmitter{k.options}.submitBatch(ctx, batch)
}
