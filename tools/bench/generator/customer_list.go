package generator

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// A list is compared by a hash that does not depend on the order of its reservations, tickets and fields: that of an
// object is the mixed sum of the hashes of its fields and of the objects in it.

// The depths of the objects of a list.
const listDepth, reservationDepth, ticketDepth = 1, 2, 3

func hashField(name string, value []byte) uint64 {
	return venue.MixBits(xxh3.HashString(name) ^ xxh3.Hash(value))
}

func hashNumber(name, prefix string, number uint32) uint64 {
	var buffer [16]byte
	return hashField(name, strconv.AppendUint(append(buffer[:0], prefix...), uint64(number), 10))
}

func hashExpectedList(catalog *venue.Catalog, customerIndex uint32) (listSum uint64) {
	for order := range catalog.IterateOrders(customerIndex) {
		var buffer [32]byte
		sum := hashField("reservation_id", hex.AppendEncode(buffer[:0], order.ReservationID[:]))
		sum += hashField("customer_id", hex.AppendEncode(buffer[:0], order.CustomerID[:]))
		for seat := order.Seat; seat < order.Seat+uint32(order.Quantity); seat++ {
			sum += venue.MixBits(hashNumber("show", "", order.Show) + hashField("state", []byte("sold")) +
				hashNumber("section_id", "", order.Section) + hashNumber("section", "S", order.Section+1) +
				hashNumber("seat_index", "", seat) + hashNumber("row", "", seat/catalog.SeatsPerRow+1) +
				hashNumber("seat", "", seat%catalog.SeatsPerRow+1))
		}
		listSum += venue.MixBits(sum)
	}
	return listSum
}

var listFields = [...]string{
	"reservation_id", "customer_id", "show", "state", "section_id", "section", "seat_index", "row", "seat",
}

func hashList(body []byte) uint64 {
	var sums [ticketDepth + 1]uint64
	for scanner := (jsonScanner{input: body}); len(scanner.input) > 0; {
		name, value := scanner.readMember(ticketDepth)
		switch depth := scanner.depth; {
		case depth < listDepth || depth > ticketDepth:
		case name != nil:
			for _, field := range listFields {
				if field == string(name) {
					sums[depth] += hashField(field, value)
				}
			}
		case depth <= reservationDepth: // An object has ended.
			sums[depth] += venue.MixBits(sums[depth+1])
			sums[depth+1] = 0
		}
	}
	return sums[listDepth]
}

// checkCustomerList records whether the response has exactly the customer's tickets. It reports false if the response
// is no whole list.
func (r *reader) checkCustomerList(response httpResponse) bool {
	if response.statusCode != http.StatusOK || bytes.Contains(response.body, []byte(`"next_cursor"`)) {
		return false
	}
	incident := history.Incident{Time: r.scheduled, Kind: history.IncidentCorrectList}
	if hashList(response.body) != hashExpectedList(&r.stream.assignment.Catalog, r.customerIndex) {
		incident.Kind = history.IncidentWrongList
	}
	r.stream.addIncident(incident)
	return true
}
