package formats_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// vectorsName holds the frames between nodes, and a change feed block, in hexadecimal. The client
// protocol has its own vectors in /testdata.
const vectorsName = "wire-vectors.json"

// linkVectorsPath holds the frames between nodes that have changed since the fixture's release.
const linkVectorsPath = "testdata/link-vectors.json"

var updatesLinkVectors = flag.Bool("update-link-vectors", false,
	"rewrite "+linkVectorsPath+" after a change of the link format")

// vector is a value, its encoding by this version, and the parser that must recover the value.
type vector struct {
	value   any
	encoded []byte
	parse   func([]byte) (any, error)
}

// newFrameVector describes a whole link frame whose payload parse decodes.
func newFrameVector[T any](value T, frame []byte, frameType wire.LinkFrameType, parse func([]byte) (T, error)) vector {
	return vector{value, frame, func(data []byte) (any, error) {
		parsed, size, err := wire.ParseLinkFrame(data)
		if err != nil || size != len(data) || parsed.Type != frameType {
			return parsed, err
		}
		return parse(parsed.Payload)
	}}
}

func newVectors() map[string]vector {
	hello := wire.LinkHello{ClusterID: wire.ClusterID{1, 15: 2}, ConfigurationHash: 3, Sender: 4,
		Kind: wire.LinkGateway, Target: 5}
	hello.Versions, hello.Incarnation = wire.LinkVersionRange{Min: 2, Max: 6}, 7
	acceptance := wire.LinkAcceptance{Version: 2, Incarnation: 3}
	status := wire.GatewayStatus{View: 1, ReceivedPackCount: 3, WindowBytes: 2, IsPrimary: true, CanForward: true}
	status.HistoryID = wire.HistoryID{4}
	vectors := map[string]vector{
		"hello": newFrameVector(hello, wire.AppendLinkHello(nil, hello), wire.LinkFrameHello,
			wire.ParseLinkHello),
		"gateway_status": newFrameVector(status, wire.AppendGatewayStatus(nil, status), wire.LinkFrameStatus,
			wire.ParseGatewayStatus),
		"change_block": newChangeBlockVector(),
	}
	vectors["acceptance"] = newFrameVector(acceptance, wire.AppendLinkAcceptance(nil, acceptance),
		wire.LinkFrameAcceptance,
		func(payload []byte) (wire.LinkAcceptance, error) {
			return wire.ParseLinkAcceptance(payload, hello.Versions)
		})
	var packs [][]byte
	for index, name := range []string{"raw", "compressed"} {
		id := multibatch.PackID{Gateway: 6, Sequence: uint64(7 + index)}
		packs = append(packs, addPackVectors(vectors, name, id, index == 1))
	}
	prepare := wire.NewPrepare(wire.PrepareHeader{
		Parent: wire.Checksum{1}, View: 2, Op: 4, Commit: 3, Timestamp: 5, Offset: 6, Flags: wire.PrepareCheckpoint,
		RulesVersion: 1, PrepareClock: wire.PrepareClock{CalendarOffset: -7, WallClockLead: 8, BootID: 9,
			Monotonic: 10},
	}, packs)
	bodies := map[wire.PeerMessageType][]byte{
		wire.PeerRequestChunks:  wire.AppendIndex(wire.AppendIndex(nil, 1), 258),
		wire.PeerRequestPacks:   wire.AppendIndex(nil, 1),
		wire.PeerCompactPrepare: wire.EncodeCompactPrepare(prepare, func(packIndex int) bool { return packIndex == 0 }),
		wire.PeerPacks:          packs[1],
		wire.PeerChunks:         wire.AppendChunk(nil, []byte("chunk")),
	}
	for messageType := wire.PeerHeartbeat; messageType <= wire.PeerForwardedResult; messageType++ {
		message := &wire.PeerMessage{Type: messageType, Sender: 5, Nonce: 1, First: 2, Last: 3,
			ReplicaState: wire.ReplicaState{
				Status: wire.StatusNormal, Flags: wire.StateViewDurable | 1<<3, LivePeerMask: 4,
				Incarnation: 6,
				Sequence:    7, View: 8,
				Commit: 9, OldestOp: 10, ExecutedOffset: 11, Clock: -12, TimeEstimate: 31, Head: newPosition(13),
				Durable: newPosition(16), Lost: newPosition(19),
				Checkpoint:      wire.CheckpointSummary{Op: 22, Offset: 23, StateHash: wire.Checksum{24}},
				Generations:     wire.RecoveryGenerations{25, 26, 27, 28, 29, 30},
				SealWitnessMask: 32, HistoryID: wire.HistoryID{33}, CommitView: 34, CommitChecksum: wire.Checksum{35},
				HeadRulesVersion: 36, MaxRulesVersion: 37, TimeView: 38, Monotonic: 39, PrimaryPathLength: 40,
				Echoes: [wire.MaxMemberCount]wire.Echo{1: {SendTime: 41, HoldTime: 42}}, LatencyEstimate: 43,
			}}
		if messageType == wire.PeerPrepare || messageType == wire.PeerRepairResponse {
			message.Prepares = []*wire.Prepare{prepare}
		} else {
			message.Body = append([]byte{}, bodies[messageType]...)
		}
		frame := slices.Concat(wire.AppendPeerMessageHeader(nil, message),
			slices.Concat(slices.Collect(message.GetPayloads)...))
		vectors["peer_"+messageType.String()] = newFrameVector(message, frame, wire.LinkFramePeer,
			wire.ParsePeerMessage)
	}
	return vectors
}

func newPosition(view uint64) wire.Position {
	return wire.Position{View: view, Op: view + 1, Checksum: wire.Checksum{byte(view + 2)}}
}

// addPackVectors adds a pack with every kind of batch and a result pack with every status, and returns the pack.
func addPackVectors(vectors map[string]vector, name string, id multibatch.PackID, compress bool) []byte {
	batches := []multibatch.Batch{
		newSaleBatch(9), multibatch.NewOpenSessionBatch(9, sessionSecret), newKeyedHoldBatch(),
		newQueryBatch(reservation.NewLookupShow(saleShow)),
		{Kind: multibatch.KindCloseSession, Session: 9, Events: []byte{}},
	}
	batches[0].Sequence = 3
	builder := multibatch.NewPackBuilder(wire.MaxPackSize)
	for index := range batches {
		builder.TryAdd(batches[index])
		if index > 0 {
			batches[index].LowestUnanswered = batches[index].Sequence
		}
	}
	message := wire.PackMessage{IsFanOut: compress, FanOutMask: 6, Pack: builder.Finish(id, compress)}
	frame := append(wire.AppendPackMessageHeader(nil, message), message.Pack...)
	vectors["pack_"+name] = newFrameVector([]any{message.IsFanOut, message.FanOutMask, id, batches}, frame,
		wire.LinkFramePack, func(payload []byte) ([]any, error) {
			parsed, err := wire.ParsePackMessage(payload)
			if err != nil {
				return nil, err
			}
			header, batches, err := new(multibatch.PackDecoder).Decode(parsed.Pack)
			return []any{parsed.IsFanOut, parsed.FanOutMask, header.ID, batches}, err
		})

	var resultBuilder multibatch.ResultBuilder
	var replies []multibatch.Reply
	for status := multibatch.StatusApplied; status <= multibatch.StatusMalformed; status++ {
		reply := multibatch.Reply{Status: status, Checksum: uint64(status) << 32, Results: []byte{}}
		if status.HasResults() {
			reply.Results = append(make([]byte, 2*multibatch.ResultSize-1), 1)
		}
		resultBuilder.Add(reply)
		replies = append(replies, reply)
	}
	resultPack := resultBuilder.Finish(id, compress)
	frame = append(wire.AppendLinkFrameHeader(nil, wire.LinkFrameResult, len(resultPack)), resultPack...)
	vectors["result_"+name] = newFrameVector([]any{id, replies}, frame, wire.LinkFrameResult,
		func(payload []byte) ([]any, error) {
			header, replies, err := new(multibatch.ResultDecoder).Decode(payload)
			return []any{header.ID, replies}, err
		})
	return message.Pack
}

func newChangeBlockVector() vector {
	header := changestream.Header{ClusterID: wire.ClusterID{1}, Op: 2, Timestamp: 3}
	event := reservation.NewHold(reservation.Seats{Show: 4, Section: 5, Seat: 6, Quantity: 1}, heldID, soldID, 0)
	var encoder changestream.Encoder
	encoder.Begin(header)
	block, record := encoder.AppendRecord(nil)
	eventview.EncodeChange(record, &event, reservation.SeatHeld, 7)
	block = encoder.Finish(block)
	header.IsLast, header.ChangeCount, header.Size = true, 1, len(block)
	return vector{[]any{header, event, reservation.SeatHeld, uint32(7)}, block, func(data []byte) (any, error) {
		var decoder changestream.Decoder
		header, err := decoder.Decode(data)
		if err != nil {
			return nil, err
		}
		var event reservation.Event
		state, expiresAt := eventview.DecodeChange(&decoder.GetRecords()[0], &event)
		return []any{header, event, state, expiresAt}, nil
	}}
}

func encodeVectors() map[string]string {
	texts := map[string]string{}
	for name, v := range newVectors() {
		texts[name] = hex.EncodeToString(v.encoded)
	}
	return texts
}

// Nodes of two releases exchange these frames during a rolling upgrade, so both directions must hold.
func TestWireVectors(t *testing.T) {
	data, err := os.ReadFile(filepath.Join(fixtureDirectory, vectorsName))
	require.NoError(t, err)
	var committed map[string]string
	require.NoError(t, json.Unmarshal(data, &committed))
	vectors, encoded := newVectors(), encodeVectors()
	if *updatesLinkVectors {
		changed := maps.Clone(encoded)
		maps.DeleteFunc(changed, func(name, text string) bool { return committed[name] == text })
		writeJSON(t, linkVectorsPath, changed)
	}
	data, err = os.ReadFile(linkVectorsPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &committed))
	actual, expected := slices.Sorted(maps.Keys(vectors)), slices.Sorted(maps.Keys(committed))
	if !slices.Equal(actual, expected) {
		t.Fatalf("vectors are %v, expected %v", actual, expected)
	}
	for name, text := range committed {
		frame, err := hex.DecodeString(text)
		require.NoError(t, err)
		if parsed, err := vectors[name].parse(frame); err != nil || !reflect.DeepEqual(parsed, vectors[name].value) {
			t.Errorf("%s is parsed as %+v with error %v, expected %+v", name, parsed, err, vectors[name].value)
		}
		if encoded[name] != text {
			t.Errorf("%s is encoded as %s, expected %s", name, encoded[name], text)
		}
	}
}

func TestLinkVersion1IsRefused(t *testing.T) {
	data, err := os.ReadFile(filepath.Join(fixtureDirectory, vectorsName))
	require.NoError(t, err)
	var released map[string]string
	require.NoError(t, json.Unmarshal(data, &released))
	delete(released, "change_block")
	for name, text := range released {
		data, err := hex.DecodeString(text)
		require.NoError(t, err)
		if _, _, err := wire.ParseLinkFrame(data); err == nil {
			t.Errorf("%s of link version 1 is accepted, expected an error", name)
		}
	}
}
