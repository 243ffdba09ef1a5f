package httpjson

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ComputeGatewayDigest does not depend on the order of gateways, which may differ between nodes.
func ComputeGatewayDigest(gateways []wire.ClientGateway) string {
	var addresses []string
	for _, gateway := range gateways {
		addresses = append(addresses, gateway.Address)
	}
	slices.Sort(addresses)
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, addresses)))
}
