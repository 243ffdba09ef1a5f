package datagram

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
)

const (
	keyExportLabel    = "EXPORTER-packlog-datagram-1"
	ticketExportLabel = "EXPORTER-packlog-resumption-1"
	ticketExpandLabel = "packlog resumption 1"

	// The output of the key derivation is the next secret, the key, and the upper half of the connection ID.
	ticketSecretSize   = 32
	ticketKeyOffset    = ticketSecretSize
	ticketIDOffset     = ticketKeyOffset + keySize
	ticketMaterialSize = ticketIDOffset + 4
)

var errTicketRedeemed = errors.New("the resumption ticket has already been redeemed")

// Ticket holds the ID and the key of the connection that succeeds an encrypted one. Both ends derive it, and it is
// never transmitted. So a reconnection needs no TCP connection, key exchange or round trip.
type Ticket struct {
	// PeerAddress is the other end of the TCP connection from whose TLS handshake the ticket descends.
	PeerAddress netip.AddrPort

	connectionID uint64
	key          [keySize]byte
	secret       [ticketSecretSize]byte
	isRedeemed   bool
	// server is set in the tickets of a ClientConn.
	server *serverIdentity
}

// ExportStream derives one end of connection connectionID, and the ticket that succeeds it, from the completed TLS
// handshake with peerAddress. A nil state gives an unencrypted stream and no ticket. It returns ErrUseTCP with
// tls.Config.Renegotiation, which disables the export, and with GODEBUG=fips140=only.
func ExportStream(
	state *tls.ConnectionState, connectionID uint64, peerAddress netip.AddrPort, isClient bool,
) (stream Stream, successor *Ticket, err error) {
	if state == nil {
		return NewStream(connectionID, nil, isClient), nil, nil
	}
	key, keyError := state.ExportKeyingMaterial(keyExportLabel, nil, keySize)
	secret, secretError := state.ExportKeyingMaterial(ticketExportLabel, nil, ticketSecretSize)
	defer clear(secret)
	if err := cmp.Or(keyError, secretError); err != nil {
		return Stream{}, nil, fmt.Errorf("%w: export the datagram key: %w", ErrUseTCP, err)
	}
	return RedeemTicket(&Ticket{
		PeerAddress:  peerAddress,
		connectionID: connectionID,
		key:          [keySize]byte(key),
		secret:       [ticketSecretSize]byte(secret),
	}, isClient)
}

// deriveSuccessor keeps the lower half of the connection ID, by which the server finds the ticket.
func (t *Ticket) deriveSuccessor() (*Ticket, error) {
	material, err := hkdf.Expand(sha512.New, t.secret[:], ticketExpandLabel, ticketMaterialSize)
	if err != nil {
		return nil, err
	}
	defer clear(material)
	upperID := uint64(binary.LittleEndian.Uint32(material[ticketIDOffset:]))
	return &Ticket{
		PeerAddress:  t.PeerAddress,
		connectionID: upperID<<32 | uint64(uint32(t.connectionID)),
		key:          [keySize]byte(material[ticketKeyOffset:]),
		secret:       [ticketSecretSize]byte(material),
		server:       t.server,
	}, nil
}

// AuthenticatePacket reports whether a client has sealed packet with the ticket's key. It does not modify packet.
func (t *Ticket) AuthenticatePacket(packet []byte) bool {
	connectionID, isPacket := ParseConnectionID(packet)
	if t.isRedeemed || !isPacket || connectionID != t.connectionID {
		return false
	}
	aead, err := newCipher(t.key[:])
	if err != nil {
		return false
	}
	serverCodec := codec{connectionID: connectionID, aead: aead}
	_, _, isValid := serverCodec.decodePacket(slices.Clone(packet))
	return isValid
}

// RedeemTicket returns one end of the ticket's connection, and the ticket that succeeds it. It erases ticket,
// because a second stream with its key would repeat nonces.
func RedeemTicket(ticket *Ticket, isClient bool) (stream Stream, successor *Ticket, err error) {
	if ticket.isRedeemed {
		return Stream{}, nil, errTicketRedeemed
	}
	defer func() { *ticket = Ticket{isRedeemed: true} }()
	aead, err := newCipher(ticket.key[:])
	if err != nil {
		return Stream{}, nil, err
	}
	successor, err = ticket.deriveSuccessor()
	return NewStream(ticket.connectionID, aead, isClient), successor, err
}
