package datagram

import (
	"crypto/tls"
	"errors"
	"slices"
	"time"
)

// maxHandshakeAge bounds how long the keys of one TLS handshake open new connections (RFC 8446, section 4.6.1).
const maxHandshakeAge = 7 * 24 * time.Hour

var errHandshakeExpired = errors.New("the TLS handshake of the resumption ticket, or its certificate, has expired")

// serverIdentity is what a client has verified in the handshake from which its tickets descend.
type serverIdentity struct {
	config *tls.Config
	// state has no exporter secret, from which the keys of earlier connections could be derived.
	state      tls.ConnectionState
	expiryTime time.Time
}

func newServerIdentity(config *tls.Config, state *tls.ConnectionState) *serverIdentity {
	if config == nil {
		config = new(tls.Config)
	}
	identity := &serverIdentity{config: config, state: tls.ConnectionState{
		Version: state.Version, CipherSuite: state.CipherSuite, CurveID: state.CurveID, DidResume: true,
		NegotiatedProtocol: state.NegotiatedProtocol, ServerName: state.ServerName,
		PeerCertificates: state.PeerCertificates, VerifiedChains: state.VerifiedChains,
		SignedCertificateTimestamps: state.SignedCertificateTimestamps, OCSPResponse: state.OCSPResponse,
	}}
	identity.expiryTime = identity.getTime().Add(maxHandshakeAge)
	for _, certificate := range append(slices.Concat(state.VerifiedChains...), state.PeerCertificates...) {
		if certificate.NotAfter.Before(identity.expiryTime) {
			identity.expiryTime = certificate.NotAfter
		}
	}
	return identity
}

func (i *serverIdentity) getTime() time.Time {
	if i.config.Time != nil {
		return i.config.Time()
	}
	return time.Now()
}

// verifyResumption checks the expiry and calls tls.Config.VerifyConnection, as crypto/tls does for a resumed session.
func (i *serverIdentity) verifyResumption() error {
	if i.getTime().After(i.expiryTime) {
		return errHandshakeExpired
	}
	if i.config.VerifyConnection == nil {
		return nil
	}
	return i.config.VerifyConnection(i.state)
}
