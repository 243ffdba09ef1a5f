package checker

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/reservation"
)

// A cached read, which is a seat map or a show's counts, must equal the model at one position that includes every
// write that was acknowledged more than maxCachedAge before the request. The checker replays past the read, and then
// undoes the show's changes one by one until it finds that position.

const (
	// maxCachedAge is the bound of docs/reference/seat-maps.md.
	maxCachedAge = time.Second
	// maxReadDuration is the longest duration of a read that is certain to be checked.
	maxReadDuration = 5 * time.Second
)

// seatVersion is a seat's state and its entry of expiryModel.expiries.
type seatVersion struct {
	seatIndex, expiry uint32
	state             reservation.SeatState
}

// seatChange ended the version previous, and was acknowledged by latestCompletion.
type seatChange struct {
	latestCompletion time.Duration
	previous         seatVersion
}

// comparison compares a cached read with one version of each seat of its show.
type comparison interface {
	// addVersion adds a version if seatCount is 1, and removes it if seatCount is -1.
	addVersion(version seatVersion, mayHaveExpired bool, seatCount int32)
	isEqual() bool
	describeDifference() string
}

type cachedRead struct {
	comparison
	sent, completed time.Duration
	firstSeat       uint32
	// checkedCount is a field of the Result.
	checkedCount *int
	// lastPosition, once hasPosition is set, bounds those of the acknowledged requests that the read may reflect.
	lastPosition uint64
	hasPosition  bool
}

// ExpectCachedReads permits AddSeatMap and AddShowCounts. It precedes the first chunk, and needs Shape.SeatsPerShow.
func (checker *Checker) ExpectCachedReads() {
	checker.seats.changes = make([]fifo.Queue[seatChange], checker.shape.SeatCount/int(checker.shape.SeatsPerShow))
}

func (model *seatModel) getVersion(seatIndex uint32) seatVersion {
	version := seatVersion{seatIndex: seatIndex, state: model.values[seatIndex].getState()}
	if model.expiries != nil {
		version.expiry = model.expiries[seatIndex]
	}
	return version
}

func (checker *Checker) addCachedRead(read *cachedRead) {
	if read.sent >= checker.earliestReadTime {
		checker.cachedReads = append(checker.cachedReads, read)
	}
}

// checkDueReads follows replayBefore(watermark).
func (checker *Checker) checkDueReads(watermark time.Duration) {
	checker.earliestReadTime = max(watermark, 0) - maxReadDuration
	checker.cachedReads = slices.DeleteFunc(checker.cachedReads, func(read *cachedRead) bool {
		if !read.hasPosition && read.completed < watermark {
			read.lastPosition, read.hasPosition = checker.highestPosition, true
		}
		if !read.hasPosition || len(checker.pending) > 0 && checker.nextPosition <= read.lastPosition {
			checker.earliestReadTime = min(checker.earliestReadTime, read.sent)
			return false
		}
		*read.checkedCount++
		checker.seats.checkCachedRead(read)
		return true
	})
	for index := range checker.seats.changes {
		changes := &checker.seats.changes[index]
		for changes.GetLength() > 0 && changes.GetItems()[0].latestCompletion < checker.earliestReadTime-maxCachedAge {
			changes.Pop()
		}
	}
}

func (model *seatModel) checkCachedRead(read *cachedRead) {
	// The model learns of an expiry only from a later result.
	latestSecond := model.getLatestSecond(read.completed)
	addVersion := func(version seatVersion, seatCount int32) {
		mayHaveExpired := version.expiry == unknownExpiry || version.expiry != 0 && version.expiry <= latestSecond
		read.addVersion(version, mayHaveExpired, seatCount)
	}
	model.versions = model.versions[:0]
	for offset := range model.seatsPerShow {
		model.versions = append(model.versions, model.getVersion(read.firstSeat+offset))
		addVersion(model.versions[offset], 1)
	}
	for _, change := range slices.Backward(model.changes[read.firstSeat/model.seatsPerShow].GetItems()) {
		if read.isEqual() || change.latestCompletion < read.sent-maxCachedAge {
			break
		}
		version := &model.versions[change.previous.seatIndex-read.firstSeat]
		addVersion(*version, -1)
		*version = change.previous
		addVersion(*version, 1)
	}
	if !read.isEqual() {
		model.result.AddViolation(CheckRealTime,
			"a cached read (sent at %v, completed at %v) equals no state since %v before it; in the oldest, %s",
			read.sent, read.completed, maxCachedAge, read.describeDifference())
	}
}
