package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// NewClientListenerTLSConfig returns the configuration of the client and HTTP
// listeners, which ask for no certificate. Like the other configurations
// of a Node, it follows Reload, and it is nil if n is nil.
func (n *Node) NewClientListenerTLSConfig() *tls.Config {
	if n == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &n.state.Load().certificate, nil
		},
		DynamicRecordSizingDisabled: true,
	}
}

// NewAdminListenerTLSConfig also asks for the optional certificate that AuthenticateNode checks. It asks
// only callers that name ServerName, because a browser would prompt its user.
func (n *Node) NewAdminListenerTLSConfig() *tls.Config {
	if n == nil {
		return nil
	}
	tlsConfig, nodeConfig := n.NewClientListenerTLSConfig(), n.NewClientListenerTLSConfig()
	nodeConfig.ClientAuth = tls.RequestClientCert
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == ServerName {
			return nodeConfig, nil
		}
		return nil, nil
	}
	return tlsConfig
}

// NewPeerListenerTLSConfig returns the configuration of a replica's peer
// listener, which accepts only nodes of this cluster. A revoked replica completes the handshake too, so that it can
// learn of a fork before it is refused. So the owner must call VerifyPeer before it accepts any input but the hello.
func (n *Node) NewPeerListenerTLSConfig() *tls.Config {
	if n == nil {
		return nil
	}
	tlsConfig := n.NewClientListenerTLSConfig()
	tlsConfig.SessionTicketsDisabled = true
	tlsConfig.ClientAuth = tls.RequireAnyClientCert
	tlsConfig.VerifyConnection = func(connection tls.ConnectionState) error {
		_, err := n.verifyConnection(connection)
		if err != nil && len(connection.PeerCertificates) > 0 && n.hasIssuedToReplica(connection.PeerCertificates[0]) {
			return nil
		}
		return err
	}
	return tlsConfig
}

// NewPeerDialerTLSConfig returns the configuration for dialing the peer
// listener of one replica. The handshake fails if any other node answers.
func (n *Node) NewPeerDialerTLSConfig(replicaIndex int) *tls.Config {
	if n == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: ServerName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &n.state.Load().certificate, nil
		},
		// RootCAs cannot follow Reload, so VerifyConnection replaces the built-in
		// verification with the same check against the current authority.
		InsecureSkipVerify: true,
		VerifyConnection: func(connection tls.ConnectionState) error {
			id, err := n.verifyConnection(connection)
			if expectedID := config.NewReplicaID(replicaIndex); err == nil && id != expectedID {
				return fmt.Errorf("the peer's certificate names %s, expected %s", id, expectedID)
			}
			return err
		},
		DynamicRecordSizingDisabled: true,
	}
}

func (n *Node) verifyConnection(connection tls.ConnectionState) (config.NodeID, error) {
	if len(connection.PeerCertificates) == 0 {
		return config.NodeID{}, errors.New("the peer presented no certificate")
	}
	return n.VerifyPeer(connection.PeerCertificates[0])
}

// hasIssuedToReplica reports whether certificate is a replica's and valid, apart from a revocation.
func (n *Node) hasIssuedToReplica(certificate *x509.Certificate) bool {
	id, err := config.ParseNodeID(certificate.Subject.CommonName)
	return err == nil && id.Kind == config.KindReplica && n.state.Load().verifyAuthority(certificate) == nil
}
