package gatewaylist

import (
	"strings"
	"testing"
)

func TestConfiguredAddressRecursAmongTheLearnedOnes(t *testing.T) {
	var gateways []Gateway
	for _, address := range strings.Fields("1 a 2 3 4 5 6 7") {
		gateways = append(gateways, Gateway{Address: address})
	}
	var directory Directory
	directory.learned.Store(&gateways)
	const expected = "a b 1 2 a 3 4 b 5 6 a 7"
	if actual := strings.Join(directory.ListAddresses([]string{"a", "b"}), " "); actual != expected {
		t.Errorf("the addresses are %q, expected %q", actual, expected)
	}
}
