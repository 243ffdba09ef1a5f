package gateway

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func (p *packPacer) observeLinkTimes(count int, linkTime time.Duration) {
	for range count {
		p.observeRoundTrip(linkTime, wire.PackTiming{})
	}
}

func TestPackRateOfManyGatewaysSettlesAtTheNetworkCapacity(t *testing.T) {
	const gatewayCount, packServiceTime, idleLinkTime = 160, 100 * time.Microsecond, time.Millisecond
	type transmission struct {
		gatewayIndex         int
		sendTime, answerTime time.Duration
	}
	var (
		pacers        [gatewayCount]packPacer
		lastSendTimes [gatewayCount]time.Duration
		queue         []transmission
		busyUntil     time.Duration
	)
	for index := range pacers {
		pacers[index].observeLinkTimes(100, idleLinkTime)
	}
	for now := time.Duration(0); now < 5*time.Second; now += packServiceTime {
		for ; len(queue) > 0 && queue[0].answerTime <= now; queue = queue[1:] {
			pacers[queue[0].gatewayIndex].observeLinkTimes(1, now-queue[0].sendTime)
		}
		for index := range pacers {
			if now >= lastSendTimes[index]+pacers[index].getLinkInterval() {
				lastSendTimes[index], busyUntil = now, max(busyUntil, now)+packServiceTime
				queue = append(queue, transmission{index, now, busyUntil + idleLinkTime})
			}
		}
		if now > 3*time.Second && len(queue) > 2*gatewayCount {
			t.Fatalf("%d packs are in the network at %s, expected at most two per gateway", len(queue), now)
		}
	}
}

func TestDistanceAndPastStallsDoNotLengthenThePackInterval(t *testing.T) {
	var distant packPacer
	distant.observeLinkTimes(200, 80*time.Millisecond)
	if interval := distant.getLinkInterval(); interval > maxPackInterval {
		t.Errorf("the interval on an idle link of 80 ms is %s, expected at most %s", interval, maxPackInterval)
	}

	const linkTime = 100 * time.Microsecond
	var near packPacer
	near.observeLinkTimes(100, linkTime)
	near.observeLinkTimes(20, time.Second)
	near.observeLinkTimes(1, linkTime)
	if interval := near.getLinkInterval(); interval > 2*linkTime {
		t.Errorf("the interval after a stall is %s, expected at most %s", interval, 2*linkTime)
	}
}

func TestUplinkSpacesItsPacksByTheLinkTimeWithFanOut(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openSession("")
	h.setStatus(0, wire.GatewayStatus{IsPrimary: true, FanOut: true, WindowBytes: 1 << 20})
	h.gateway.uplink.pacer.observeLinkTimes(100, 25*time.Millisecond)
	for _, expectedCount := range []int{1, 1, 2} {
		client.sendRequests(1, 1)
		h.poll()
		h.advance(10 * time.Millisecond)
		requireEqual(t, "pack count", len(h.replicas[0].messages), expectedCount)
	}
}

func TestOnlyAShortLinkCarriesSeveralPacks(t *testing.T) {
	for linkTime, expected := range map[time.Duration]time.Duration{
		400 * time.Microsecond: 400 * time.Microsecond, 2400 * time.Microsecond: time.Millisecond,
		3 * time.Millisecond: 2 * time.Millisecond, 6 * time.Millisecond: 6 * time.Millisecond,
	} {
		var pacer packPacer
		pacer.observeLinkTimes(1, 100*time.Microsecond)
		pacer.observeLinkTimes(200, linkTime)
		if interval := pacer.getLinkInterval().Round(time.Microsecond); interval != expected {
			t.Errorf("the interval on a link of %s is %s, expected %s", linkTime, interval, expected)
		}
	}
}
