package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// The names of the credentials that a local cluster with TLS has besides "admin".
const (
	limitedCredential = "limited" // Its clients exceed its rate.
	scopedCredential  = "scoped"  // It may not refund.
)

// startRestrictedClients adds the credentials whose requests are refused, and starts their clients.
func (f *injector) startRestrictedClients() {
	f.startCredentialClients(limitedCredential, "--max-rate", "100")
	if !f.load.isEventLog {
		f.startCredentialClients(scopedCredential, "--operations", "hold,confirm,release",
			"--shows", fmt.Sprint(f.load.getVenueShow()))
	}
}

func (f *injector) startCredentialClients(name string, flags ...string) {
	f.runCommand(f.binaryPath, append([]string{"credentials", "add", name, "--reservations", "any",
		"--channel", "0", "--config", f.getPath("cluster.toml")},
		flags...)...)
	var credential endpoints
	f.setError(credential.loadCredential(f.getPath("credentials/clients/" + name + ".credential")))
	f.waitUntilHealthy()
	if f.err != nil {
		return
	}
	w, config := f.load, f.load.getClientConfig()
	config.CredentialFile = credential.credentialFile
	if !w.isEventLog {
		f.restrictedNames = append(f.restrictedNames, name)
		w.startVenueClients(config, name, credential.token)
		return
	}
	events := w.newGenerator()
	w.startWriter(writer{config, w.newClientIndex(), venueRequestRate, events, func() *request {
		return &request{Events: events.drawRequest(true), Credential: name}
	}})
}

// prepareForPause makes the restricted clients send only requests that change nothing in a paused sale, since a request
// whose marker is rejected has no position in the feed. It returns once their earlier requests have ended.
func (f *injector) prepareForPause() {
	start := f.load.getTime()
	f.load.isPausePending.Store(true)
	for _, name := range f.restrictedNames {
		for _, isHTTP := range []bool{false, true} {
			f.setError(waitUntil(f.ctx, "a client of "+name+" is served", func() (isServed bool) {
				f.load.updateRecord(func(history *record) {
					isServed = slices.ContainsFunc(history.Requests, func(sent *request) bool {
						return sent.MayMeetPause && sent.Credential == name && sent.Start > start &&
							sent.Outcome == outcomeAcknowledged && (sent.Client == httpClientIndex) == isHTTP
					})
				})
				return isServed
			}))
		}
	}
}

// finishPause returns once the venue's sale is open again.
func (f *injector) finishPause() {
	start := f.load.getTime()
	f.setError(waitUntil(f.ctx, "the venue's sale is open", func() (isOpen bool) {
		f.load.updateRecord(func(history *record) {
			isOpen = slices.ContainsFunc(history.Requests, func(sent *request) bool {
				return sent.IsInVenue && sent.mayOpenSale() && sent.Start > start && sent.Outcome == outcomeAcknowledged
			})
		})
		return isOpen || len(f.restrictedNames) == 0
	}))
	f.load.isPausePending.Store(false)
}

// verifyPausedRequests checks each request whose marker has met a paused sale, and returns those. An earlier
// attempt of one may have applied in a replaced history.
func (c *checker) verifyPausedRequests(branches []branch) (isPaused map[*request]bool) {
	isPaused = map[*request]bool{}
	for _, sent := range c.Requests {
		if !sent.MayMeetPause || len(sent.Results) == 0 || sent.Results[0].Status != reservation.StatusSalePaused {
			continue
		}
		isPaused[sent] = true
		_, isExecuted := branches[c.findBranchIndex(sent.History)].timestamps[sent]
		isAfterFork := slices.ContainsFunc(c.Forks, func(ended fork) bool {
			return !ended.IsLossless && sent.End >= ended.Start && sent.History != ended.Replaced
		})
		for index, result := range sent.Results {
			isExecuted = isExecuted || sent.Events[index].Operation.IsHold() && result.Status.IsSuccess()
		}
		if isExecuted || !isAfterFork {
			c.addViolation(checkSalePause, "%v has the results %+v, with isExecuted=%t and isAfterFork=%t", sent,
				sent.Results, isExecuted, isAfterFork)
		}
	}
	return isPaused
}

// verifyChangeNames requires each change to name its sender and its class. An expiry and a snapshot name the creator
// of the reservation, which the target of a transfer inherits.
func (c *checker) verifyChangeNames() {
	for _, executed := range c.executions {
		for _, change := range executed.changes {
			c.compareNames(change, cmp.Or(executed.Credential, c.DefaultCredential))
		}
	}
	// A hold can have created its reservation only if that had no seats.
	creators, seatCounts := map[reservation.ID][]string{}, map[reservation.ID]int{}
	snapshots := map[int][]snapshot{}
	for _, taken := range c.Snapshots {
		if compareOffsets(taken.Next, c.FeedEnd) <= 0 {
			changeCount := c.findFeedIndex(taken.Next)
			snapshots[changeCount] = append(snapshots[changeCount], taken)
		}
	}
	for index, change := range c.Feed {
		id, targetID := change.Event.ReservationID, change.Event.TargetReservationID
		switch {
		case change.Event.Section == markerSection:
		case change.State == reservation.SeatExpired:
			c.compareNames(change, creators[id]...)
			seatCounts[id]--
		case change.State == reservation.SeatFree:
			seatCounts[id]--
		case change.Event.Operation == reservation.OperationTransfer:
			creators[targetID] = slices.Clone(creators[id])
			seatCounts[id]--
			seatCounts[targetID]++
		case change.Event.Operation.IsHold():
			if seatCounts[id] == 0 {
				creators[id] = append(creators[id], change.Credential)
			}
			seatCounts[id]++
		}
		for _, taken := range snapshots[index+1] {
			for _, seat := range taken.Seats {
				c.compareNames(seat, creators[seat.Event.ReservationID]...)
			}
		}
	}
}

// isBeforeUpgrade reports whether a node of the previous release, which names no credential, may have served change.
func (c *checker) isBeforeUpgrade(change client.Change) bool {
	return c.UpgradeTime > 0 && change.Timestamp < c.StartTime.Add(c.UpgradeTime+clockTolerance).UnixNano()
}

func (c *checker) compareNames(change client.Change, credentials ...string) {
	var allocation, level string
	if change.Event.Section >= firstVenueSection {
		allocation, level = "public", getPriceLevel(change.Event.Section, change.Event.Seat).String()
	} else if change.Event.Section == markerSection {
		allocation = "public"
	}
	if c.isBeforeUpgrade(change) {
		credentials = append(slices.Clone(credentials), "")
	}
	hasClass := change.Allocation == allocation && change.PriceLevel == level
	if !hasClass || !slices.Contains(credentials, change.Credential) {
		c.addViolation(checkFeedNames, "the change at %s names %q, %q and %q, expected one of %q, %q and %q",
			change.Offset, change.Credential, change.Allocation, change.PriceLevel, credentials, allocation, level)
	}
}
