package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/eventlog/eventjson"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/logclient"
)

// printChanges prints the feed in the format of config.Application. It returns io.EOF at the end of a subscription
// that stops there.
func (f *tailFlags) printChanges(ctx context.Context, config logclient.SubscribeConfig, output io.Writer) error {
	switch {
	case f.show != nil && config.Application != wire.DefaultApplication:
		return fmt.Errorf("--show needs the ticketing application, but the cluster runs %q", config.Application)
	case config.Application == eventlog.ApplicationName:
		return writeChanges(ctx, eventlog.Subscribe, config, output, selectEventFormat(f.encoding))
	case f.encoding != "":
		return fmt.Errorf("--encoding needs an event log, but the cluster runs %q", config.Application)
	case config.Application == wire.DefaultApplication:
		return writeChanges(ctx, client.Subscribe, config, output, selectTicketFormat(f.show))
	}
	return writeChanges(ctx, logclient.Subscribe, config, output, appendHexChanges)
}

// selectTicketFormat returns the format for the changes of show, or of all shows if show is nil.
func selectTicketFormat(show *uint32) func([]byte, client.ChangeBatch) []byte {
	var encoder jsonapi.ChangeEncoder
	if show == nil {
		return encoder.AppendBatch
	}
	isOtherShow := func(change client.Change) bool { return change.Event.Show != *show }
	return func(output []byte, batch client.ChangeBatch) []byte {
		batch.Changes = slices.DeleteFunc(batch.Changes, isOtherShow)
		return encoder.AppendBatch(output, batch)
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
