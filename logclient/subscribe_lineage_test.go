package logclient

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestEarlierOffsetWaitsUntilAReplacedReplicaHasItsLineage(t *testing.T) {
	empty := changestream.Status{Application: "eventlog", IsRecovering: true}
	loaded := changestream.Status{Application: "eventlog", Op: feedOpCount,
		Lineage: changestream.Lineage{{ID: wire.HistoryID{0xE1}, LastOp: feedOpCount}}}
	for prefix, expectedErr := range map[byte]error{0xE1: nil, 0xE2: ErrOffsetNotRetained} {
		subscription, err := Subscribe(t.Context(), SubscribeConfig{
			AdminAddresses: []string{startScriptedReplica(t, 0, empty, empty, loaded)},
			From:           Offset{Cluster: [4]byte{prefix}, Op: 1},
		})
		if err == nil {
			subscription.Close()
		}
		if !errors.Is(err, expectedErr) {
			t.Errorf("the error for history prefix %x is %v, expected %v", prefix, err, expectedErr)
		}
	}
}
