package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/eventlog/eventjson"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/logclient"
)

// printChanges prints the feed in the format of config.Application. It returns io.EOF at the end of a subscription
// that stops there.
func (f *tailFlags) printChanges(ctx context.Context, config logclient.SubscribeConfig, output io.Writer) error {
	if err := f.checkFormatFlags(config.Application); err != nil {
		return err
	}
	switch config.Application {
	case eventlog.ApplicationName:
		return writeChanges(ctx, eventlog.Subscribe, config, output, trackOffset(f, selectEventFormat(f.encoding)))
	case wire.DefaultApplication:
		return writeChanges(ctx, client.Subscribe, config, output,
			trackOffset(f, new(jsonapi.ChangeEncoder).AppendBatch))
	}
	return writeChanges(ctx, logclient.Subscribe, config, output, trackOffset(f, appendHexChanges))
}

// trackOffset returns a format that sets f.nextOffset.
func trackOffset[C any](f *tailFlags, appendBatch batchFormat[C]) batchFormat[C] {
	return func(output []byte, batch logclient.ChangeBatch[C]) []byte {
		f.nextOffset = batch.NextOffset
		return appendBatch(output, batch)
	}
}

func (f *tailFlags) checkFormatFlags(application string) error {
	switch {
	case f.filter != nil && application != wire.DefaultApplication:
		return fmt.Errorf("--partition, --operation or --show needs the ticketing application, but the cluster runs %q",
			application)
	case f.encoding != "" && application != eventlog.ApplicationName:
		return fmt.Errorf("--encoding needs an event log, but the cluster runs %q", application)
	}
	return nil
}

// opFormat appends the changes of one op from offset on.
type opFormat func(output []byte, offset logclient.Offset, timestamp int64, changes executor.Changes) []byte

// selectOpFormat returns the format of printChanges for a replayed op of ticketing or of an event log. getState
// returns the state after that op.
func (f *tailFlags) selectOpFormat(application string, getState func() *replay.State) opFormat {
	findNames := func(keys []uint64) ([]string, error) {
		return getState().Machine.(server.NameFinder).FindNames(0, keys), nil
	}
	if application == eventlog.ApplicationName {
		return newOpFormat(f.filter, addNames(selectEventFormat(f.encoding), eventlog.NewNameResolver(), findNames),
			eventlog.DecodeEntry)
	}
	return newOpFormat(f.filter, addNames(new(jsonapi.ChangeEncoder).AppendBatch, client.NewNameResolver(), findNames),
		client.DecodeChange)
}

type batchFormat[C any] = func([]byte, logclient.ChangeBatch[C]) []byte

// addNames returns a format that resolves the names of each batch before appendBatch. findNames must not fail.
func addNames[C any](
	appendBatch batchFormat[C], resolveNames logclient.NameResolver[C], findNames func([]uint64) ([]string, error),
) batchFormat[C] {
	return func(output []byte, batch logclient.ChangeBatch[C]) []byte {
		_ = resolveNames(batch.Changes, findNames) // It returns only the errors of findNames.
		return appendBatch(output, batch)
	}
}

func newOpFormat[C any](
	filter logclient.ChangeFilter, appendBatch batchFormat[C], decode func(*logclient.Change) C,
) opFormat {
	var batch logclient.ChangeBatch[C]
	return func(output []byte, offset logclient.Offset, timestamp int64, changes executor.Changes) []byte {
		records := sliceview.Convert[logclient.Record](changes.Records)
		results := sliceview.Convert[logclient.Result](changes.Results)
		raw := logclient.Change{Offset: offset, Timestamp: timestamp}
		for batch.Changes = batch.Changes[:0]; int(raw.Offset.Index) < len(records); raw.Offset.Index++ {
			if raw.Record = records[raw.Offset.Index]; len(results) > 0 {
				raw.Result = results[raw.Offset.Index]
			}
			if filter == nil || filter.SelectsRecord(&raw.Record) {
				batch.Changes = append(batch.Changes, decode(&raw))
			}
		}
		return appendBatch(output, batch)
	}
}

func selectEventFormat(encoding eventjson.Encoding) func([]byte, logclient.ChangeBatch[eventlog.Entry]) []byte {
	if encoding == encodingRaw {
		return appendRawEvents
	}
	return (&eventjson.Encoder{Encoding: encoding}).AppendBatch
}

func appendRawEvents(output []byte, batch logclient.ChangeBatch[eventlog.Entry]) []byte {
	for index := range batch.Changes {
		output = append(output, batch.Changes[index].Event[:]...)
	}
	return output
}

// appendHexChanges is the format of an application that this program does not include.
func appendHexChanges(output []byte, batch logclient.ChangeBatch[logclient.Change]) []byte {
	for _, change := range batch.Changes {
		if batch.IsSnapshot {
			output = append(output, `{"snapshot":true`...)
		} else {
			output = append(output, `{"offset":"`+change.Offset.String()+`"`...)
		}
		output = time.Unix(0, change.Timestamp).UTC().AppendFormat(append(output, `,"time":"`...), time.RFC3339Nano)
		output = hex.AppendEncode(append(output, `","record":"`...), change.Record[:])
		output = hex.AppendEncode(append(output, `","result":"`...), change.Result[:])
		output = append(output, "\"}\n"...)
	}
	if batch.IsSnapshot && !batch.NextOffset.IsInSnapshot() {
		output = append(output, `{"snapshot":true,"next_offset":"`+batch.NextOffset.String()+"\"}\n"...)
	}
	return output
}
