package datagram

import (
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The expected value is HMAC-SHA-512 of the label and the byte 1, from Python's hmac module.
func TestTicketDerivationMatchesTheSpecification(t *testing.T) {
	const expected = "f45bf4965d4fba475ae546e796ecf8ac67004f1d5d05b6c97c415f47b5ad578c " +
		"281ce1012841f7a0c639521d5342e01f 9890570700000502"
	_, successor, err := RedeemTicket(&Ticket{connectionID: 0x1111_1111_0000_0502, secret: [32]byte{1, 2, 3}}, true)
	require.NoError(t, err)
	actual := fmt.Sprintf("%x %x %016x", successor.secret, successor.key, successor.connectionID)
	if actual != expected {
		t.Fatalf("secret, key and connection ID are %s, expected %s", actual, expected)
	}
}

func TestRedeemedTicketIsErased(t *testing.T) {
	ticket := &Ticket{connectionID: 1, key: [16]byte{1}, secret: [32]byte{2}}
	_, _, err := RedeemTicket(ticket, true)
	require.NoError(t, err)
	_, _, err = RedeemTicket(ticket, true)
	if !errors.Is(err, errTicketRedeemed) || *ticket != (Ticket{isRedeemed: true}) {
		t.Fatalf("a second redemption returned %v and left %+v, expected errTicketRedeemed and no key", err, *ticket)
	}
}

func TestTicketAuthenticatesOnlyPacketsOfTheClient(t *testing.T) {
	ticket := Ticket{connectionID: 1, key: [16]byte{1}}
	for _, isClient := range []bool{false, true} {
		stream, _, err := RedeemTicket(new(ticket), isClient)
		require.NoError(t, err)
		stream.Write(0, []byte{7})
		if actual := ticket.AuthenticatePacket(stream.BuildPacket(make([]byte, MaxPacketSize))); actual != isClient {
			t.Errorf("isClient is %v, but AuthenticatePacket returned %v", isClient, actual)
		}
	}
}
