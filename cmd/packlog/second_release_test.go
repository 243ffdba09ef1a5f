package main

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestSecondReleaseBesideASaleAdvisesToNameTheSeats(t *testing.T) {
	const seatFlags = " ORDER --show 1 --section Stalls --row A --seat "
	s := newUserShell(t, fakecluster.GatewayOptions{})
	for _, commandLine := range []string{
		"hold" + seatFlags + "1", "confirm ORDER", "hold" + seatFlags + "2", "release ORDER", "hold" + seatFlags + "3",
	} {
		s.expect(0, commandLine)
	}
	s.expect(exitCodeRejected, "release ORDER", "with --operation-id; to keep the order open", "name the seats")
	s.expect(0, "release"+seatFlags+"3 --operation-id GIFT", "A-3 free")
	s.expect(0, "hold"+seatFlags+"4")
	s.expect(0, "release ORDER --attempt 1", "A-4 free")
	s.expect(0, "hold"+seatFlags+"5")
}
