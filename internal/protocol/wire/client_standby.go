package wire

// ClientStandbyProtocol is the ALPN name by which a client that has service marks a further connection. The gateway
// never selects it, but lets the handshakes of other clients go first.
const ClientStandbyProtocol = "packlog-standby"
