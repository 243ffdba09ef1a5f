package client_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const vectorsPath = "../testdata/protocol-vectors.json"

var shouldRewriteVectors = flag.Bool("rewrite", false, "rewrite "+vectorsPath)

type object = map[string]any

// TestProtocolVectors fails when the bytes on the wire change. Clients in other languages test
// against the same file, so rewrite it only together with docs/reference/protocol.md.
func TestProtocolVectors(t *testing.T) {
	expected, err := json.MarshalIndent(object{
		"format_version": wire.ClientFormatVersion,
		"xxh3":           newHashVectors(),
		"frames":         append(newFrameVectors(), newOverloadFrameVectors()...),
		"exchanges":      newExchangeVectors(t),
		"operations":     listNames[reservation.Operation](reservation.Operation.IsValid),
		"event_statuses": listNames[reservation.Status](func(status reservation.Status) bool {
			return status.GetDescription() != ""
		}),
		"tables":         listNames[reservation.Table](reservation.Table.IsValid),
		"reply_statuses": listNames[multibatch.Status](multibatch.Status.IsSentToClients),
	}, "", "  ")
	expected = append(expected, '\n')
	if err == nil && *shouldRewriteVectors {
		err = os.WriteFile(vectorsPath, expected, 0o644)
	}
	committed, readError := os.ReadFile(vectorsPath)
	if err != nil || readError != nil || !bytes.Equal(committed, expected) {
		t.Fatalf("%s is out of date (errors: %v, %v); run 'go test ./client -run Vectors -rewrite'", vectorsPath, err,
			readError)
	}
}

func listNames[T interface {
	~uint8
	fmt.Stringer
}](isDefined func(T) bool) map[string]int {
	names := map[string]int{}
	for value := range 256 {
		if isDefined(T(value)) {
			names[T(value).String()] = value
		}
	}
	return names
}

func newHashVectors() (vectors []object) {
	for _, size := range []int{0, 32, 64, 96, 128, 160, 224, 256, 1024, 1152, 2048, 8192} {
		input := make([]byte, size)
		for index := range input {
			input[index] = byte(index % 251)
		}
		vectors = append(vectors, object{"size": size, "hash": fmt.Sprint(xxh3.Hash(input))})
	}
	return vectors
}

// describeFields prints bytes in hexadecimal and uint64 values as decimal strings, which JSON
// parsers do not round.
func describeFields(value any) object {
	fields := object{}
	for field, content := range reflect.ValueOf(value).Fields() {
		switch {
		case content.IsZero():
		case content.Kind() == reflect.Array, content.Kind() == reflect.Slice:
			data := make([]byte, content.Len())
			for index := range data {
				data[index] = byte(content.Index(index).Uint())
			}
			fields[field.Name] = hex.EncodeToString(data)
		case content.Type() == reflect.TypeFor[time.Duration]():
			fields[field.Name+"Microseconds"] = time.Duration(content.Int()).Microseconds()
		case content.Kind() == reflect.Uint64:
			fields[field.Name] = fmt.Sprint(content.Uint())
		case content.CanUint():
			fields[field.Name] = content.Uint()
		default:
			fields[field.Name] = content.Interface()
		}
	}
	return fields
}

func describeFrame[T any](value T, appendFrame func([]byte, T) []byte) object {
	frame := wire.ClientFrame(appendFrame(nil, value))
	return object{"type": frame.GetType().String(), "fields": describeFields(value), "bytes": hex.EncodeToString(frame)}
}

func newPatternID(first byte) (id reservation.ID) {
	for index := range id {
		id[index] = first + byte(index)
	}
	return id
}

// gatewayList has the addresses of a gateways frame, separated by spaces.
type gatewayList struct{ Addresses string }

// topologyFields has each gateway as address/zone, or as its address if it has no zone.
type topologyFields struct {
	ConnectionCount  uint32
	Sender, Gateways string
}

type historyFields struct {
	ID               [16]byte
	Root, ForkNumber uint32
}

func parseGatewayList(text string) (gateways []wire.ClientGateway) {
	for field := range strings.FieldsSeq(text) {
		address, zone, _ := strings.Cut(field, "/")
		gateways = append(gateways, wire.ClientGateway{Address: address, Zone: zone})
	}
	return gateways
}

func appendTopology(buffer []byte, fields topologyFields) []byte {
	return wire.AppendClientTopology(buffer, wire.ClientTopology{
		ConnectionCount: fields.ConnectionCount,
		Sender:          parseGatewayList(fields.Sender)[0],
		Gateways:        parseGatewayList(fields.Gateways),
	})
}

func newFrameVectors() []object {
	const session = 0xfedcba9876543210
	clusterID, secret := newPatternID(0xc0), newPatternID(0x50)
	return []object{
		describeFrame(wire.ClientHello{Secret: secret}, wire.AppendClientHello),
		describeFrame(wire.ClientHello{ClusterID: clusterID, Session: session, Secret: secret,
			Token: []byte("example-token")}, wire.AppendClientHello),
		describeFrame(wire.ClientWelcome{ClusterID: clusterID, Session: session, KeepAliveInterval: 15 * time.Minute},
			wire.AppendClientWelcome),
		describeFrame(wire.ClientRequest{Sequence: 70, LowestUnanswered: 7,
			Events: eventview.ViewEventBytes([]reservation.Event{lookupEvent})}, wire.AppendClientRequest),
		describeFrame(wire.ClientReply{Sequence: 70, Status: uint8(multibatch.StatusGap), Checksum: 1 << 63},
			wire.AppendClientReply),
		describeFrame(wire.ClientError{Code: wire.ClientErrorShuttingDown, Text: "the gateway is shutting down"},
			wire.AppendClientError),
		describeFrame(wire.ClientPing{}, wire.AppendClientPing),
		describeFrame(wire.ClientPing{RefreshSession: true}, wire.AppendClientPing),
		describeFrame(wire.ClientPong{PrimaryOutage: 1500 * time.Millisecond}, wire.AppendClientPong),
		describeFrame(wire.ClientHello{
			ClusterID: clusterID, Session: session, Secret: secret, AcceptsGateways: true, IsStandby: true,
		}, wire.AppendClientHello),
		describeFrame(wire.ClientPing{IsStandby: true}, wire.AppendClientPing),
		describeFrame(wire.ClientPong{RecentLatency: 2500 * time.Microsecond, HasLatency: true}, wire.AppendClientPong),
		describeFrame(gatewayList{"gateway-0:7401 [::1]:7411"}, func(buffer []byte, list gatewayList) []byte {
			return wire.AppendClientGateways(buffer, parseGatewayList(list.Addresses))
		}),
		describeFrame(wire.ClientHello{Secret: secret, AcceptsGateways: true, AcceptsTopology: true},
			wire.AppendClientHello),
		describeFrame(topologyFields{4000, "gateway-0:7401/west", "gateway-0:7401/west [::1]:7411"}, appendTopology),
		describeFrame(wire.ClientHello{Secret: secret, AcceptsHistory: true}, wire.AppendClientHello),
		describeFrame(historyFields{newPatternID(0x10), 0x13121110, 0},
			func(buffer []byte, fields historyFields) []byte { return wire.AppendClientHistory(buffer, fields.ID) }),
		describeFrame(struct{}{}, func(buffer []byte, _ struct{}) []byte { return wire.AppendClientClose(buffer) }),
	}
}

type refusalFields struct {
	Sequence     uint64
	Text         string
	IsOverloaded bool
	RetryAfter   time.Duration
}

func newOverloadFrameVectors() []object {
	return []object{
		describeFrame(wire.ClientRequest{Sequence: 70, LowestUnanswered: 7, Timeout: 750 * time.Millisecond,
			Priority: wire.PriorityLow, Events: eventview.ViewEventBytes([]reservation.Event{lookupEvent})},
			wire.AppendClientRequest),
		describeFrame(wire.ClientReply{Sequence: 70, Status: uint8(multibatch.StatusGap), Checksum: 1 << 63,
			QueueDelay: 300 * time.Millisecond}, wire.AppendClientReply),
		describeFrame(refusalFields{70, wire.ErrOverloaded.Error(), true, wire.MaxOverloadRetryAfter},
			func(buffer []byte, fields refusalFields) []byte {
				return wire.AppendClientRefusal(buffer, fields.Sequence,
					&wire.Refusal{Text: fields.Text, IsOverloaded: fields.IsOverloaded, RetryAfter: fields.RetryAfter})
			}),
	}
}

// newExampleRequests returns requests that use every operation against the fake cluster's venue.
func newExampleRequests() [][]reservation.Event {
	const show, stalls = fakecluster.Show, fakecluster.Stalls
	order, customer, gift := newPatternID(0x10), newPatternID(0x20), newPatternID(0x30)
	hold := reservation.NewHold(getSeats(21, 3), order, customer, 600)
	copy(hold.UserData[:], "opaque data of exactly 32 bytes.")
	sectionLabel, _ := reservation.NewSectionLabel("Balcony")
	seatLabel, _ := reservation.NewSeatLabel("AA", "101")
	class := reservation.Class{
		Allocation: reservation.ClassName{'f', 'a', 'n'}, PriceLevel: reservation.ClassName{'A'}, IsAccessible: true,
	}
	sectionParts, seatParts := reservation.NewLookupSectionLabel(2, 5), reservation.NewLookupSeatLabel(2, 5, 9)
	return [][]reservation.Event{
		{hold},
		{hold, reservation.NewHold(getSeats(22, 1), gift, gift, 0), reservation.NewExtend(getSeats(21, 3), order, 900)},
		reservation.LinkEvents([]reservation.Event{reservation.NewConfirm(getSeats(21, 2), order),
			reservation.NewRelease(getSeats(23, 1), order)}),
		{
			reservation.NewTransfer(getSeats(21, 1), order, gift, gift),
			reservation.NewRefund(getSeats(21, 1), gift).WithOperationID(order),
			reservation.NewHoldBestAvailable(show, stalls, 2, order, customer, 60),
		},
		{
			reservation.NewLookup(show, stalls, 22),
			reservation.NewLookupField(show, stalls, 22, reservation.SeatFieldUserDataHigh),
			reservation.NewLookupReservation(order, 1), reservation.NewLookupAvailability(show, stalls),
			reservation.NewLookupShow(show), reservation.NewScanSeats(getSeats(0, 64)),
		},
		{
			reservation.NewCreateShow(2, 6), reservation.NewCreateSection(2, 5, 100),
			reservation.NewCreatePool(2, 6, 500),
			reservation.NewSetCapacity(2, 6, 600), reservation.NewSetSaleState(2, reservation.SalePaused),
			reservation.NewSetCustomerLimit(2, 8), reservation.NewSetHoldLimit(2, 1800),
			reservation.NewBlock(getSeats(50, 2)), reservation.NewUnblock(getSeats(50, 1)),
			reservation.NewSetSectionLabel(2, 5, sectionLabel), reservation.NewSetSeatLabel(2, 5, 9, seatLabel, true),
		},
		append(append(sectionParts[:], seatParts[:]...), reservation.NewResolveSectionLabel(2, sectionLabel),
			reservation.NewResolveSeatLabel(2, 5, seatLabel)),
		{
			reservation.NewListShows(0, 1), reservation.NewListSections(2, 0, 1), reservation.NewDeleteShow(2, true),
			reservation.NewSetSaleState(2, reservation.SaleClosed), reservation.NewDeleteShow(2, true),
			reservation.NewCreateShow(2, 0), reservation.NewCreateShow(3, 0), reservation.NewLookupShow(3),
			reservation.NewCreateSection(3, 0, reservation.MaxSectionCapacity),
			reservation.NewRaiseLimit(reservation.TableSeats, 1<<20),
		},
		{
			reservation.NewSetSeatClass(getSeats(100, 4), class, true),
			reservation.NewSetAllocationState(show, class.Allocation, reservation.SaleOpen),
			reservation.NewSetAllocationCapacity(show, fakecluster.Lawn, class.Allocation, 10),
			reservation.NewHoldBestAvailable(show, stalls, 2, customer, customer, 60).WithClass(class),
			reservation.NewMoveAllocation(show, stalls, class.Allocation, reservation.PublicAllocation),
			reservation.NewSetLimitScope(3, reservation.LimitScope{Group: 7, CountsTransfers: true}),
			reservation.NewLookupSaleSettings(3), reservation.NewLookupAllocation(show, 1),
			reservation.NewLookupPriceLevel(show, 1), reservation.NewScanClasses(getSeats(99, 8)),
			reservation.NewLookupAvailability(show, stalls).WithClass(class),
		},
		{
			reservation.NewExtendReservation(customer, 900), reservation.NewConfirmReservation(customer),
			reservation.NewReleaseReservation(customer), reservation.NewRefundReservation(customer).WithShow(show),
		},
	}
}

func newExchangeVectors(t *testing.T) (exchanges []object) {
	cluster := fakecluster.New(t)
	session, err := multibatch.ParseOpenSessionResult(cluster.Execute(multibatch.NewOpenSessionBatch(0,
		newPatternID(0x50))).Results)
	if err != nil {
		t.Fatal(err)
	}
	for index, events := range newExampleRequests() {
		sequence, eventBytes := uint64(index+1), eventview.ViewEventBytes(events)
		reply := cluster.Execute(multibatch.Batch{
			Kind: multibatch.KindRequest, Session: session, Sequence: sequence, LowestUnanswered: sequence,
			Privileged: true, Events: eventBytes,
		})
		var eventFields, resultFields []object
		for position, result := range eventview.ViewResults(reply.Results) {
			eventFields, resultFields = append(eventFields, describeFields(events[position])),
				append(resultFields, describeFields(result))
		}
		exchanges = append(exchanges, object{
			"session": fmt.Sprint(session), "sequence": fmt.Sprint(sequence), "checksum": fmt.Sprint(reply.Checksum),
			"events": eventFields, "results": resultFields,
			"request_frame": hex.EncodeToString(wire.AppendClientRequest(nil,
				wire.ClientRequest{Sequence: sequence, LowestUnanswered: sequence, Events: eventBytes})),
			"reply_frame": hex.EncodeToString(wire.AppendClientReply(nil, wire.ClientReply{
				Sequence: sequence, Status: uint8(reply.Status), Checksum: reply.Checksum, Results: reply.Results,
			})),
		})
	}
	return exchanges
}
