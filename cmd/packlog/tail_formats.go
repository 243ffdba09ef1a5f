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
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/logclient"
)

// printChanges prints the feed in the format of config.Application. encoding is empty without its flag. It returns
// io.EOF at the end of a subscription that stops there.
func printChanges(
	ctx context.Context, config logclient.SubscribeConfig, encoding eventjson.Encoding, output io.Writer,
) error {
	switch {
	case config.Application == eventlog.ApplicationName:
		return writeChanges(ctx, eventlog.Subscribe, config, output, selectEventFormat(encoding))
	case encoding != "":
		return fmt.Errorf("--encoding needs an event log, but the cluster runs %q", config.Application)
	case config.Application == wire.DefaultApplication:
		return writeChanges(ctx, client.Subscribe, config, output, new(jsonapi.ChangeEncoder).AppendBatch)
	}
	return writeChanges(ctx, logclient.Subscribe, config, output, appendHexChanges)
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
