package server

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

func TestFirstLoopWithTheUplinkIsNoBusierThanTheOthers(t *testing.T) {
	// uplinkShare is the highest measured share of the uplink in a gateway's CPU time during an on-sale.
	const uplinkShare, maxLoadRatio = 0.07, 1.05
	var loops []*eventloop.Loop
	for range MaxDefaultGatewayLoopCount {
		loops = append(loops, new(eventloop.Loop))
		order, shares := buildAcceptOrder(loops), map[*eventloop.Loop]float64{loops[0]: uplinkShare}
		for _, loop := range order {
			shares[loop] += (1 - uplinkShare) / float64(len(order))
		}
		for index, loop := range loops {
			if ratio := shares[loop] * float64(len(loops)); ratio > maxLoadRatio {
				t.Errorf("loop %d of %d has %.2f times the mean load", index, len(loops), ratio)
			}
		}
	}
}
