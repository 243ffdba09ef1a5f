package checker

import "github.com/palomar-seats/packlog/tools/checker/history"

// replayAppend follows the checks of the request's first position. The change feed then shows whether the log has
// each event's content at the offset and the sequence of its result.
func (checker *Checker) replayAppend(acknowledged *acknowledgedRequest) {
	for index, event := range acknowledged.events {
		if event.Flags&history.EventWrongPosition != 0 {
			checker.result.AddViolation(CheckResults, "the position of event %d of %s does not follow that of event 0",
				index, describeRequest(acknowledged.request))
		}
	}
	checker.feed.addAppliedWrite(acknowledged.request, acknowledged.events)
}

func (feed *feedChecker) addUnknownAppend(events []history.Event) {
	for _, consumer := range feed.consumers {
		for _, event := range events {
			consumer.unknownAppendCounts[event.Owner]++
		}
	}
}

func (consumer *consumerState) takeUnknownAppend(contentHash uint32) (exists bool) {
	if consumer.unknownAppendCounts[contentHash] == 0 {
		return false
	}
	consumer.unknownAppendCounts[contentHash]--
	return true
}

// GetEventLogDescription is GetDescription for an event log. It is empty for a check that does not apply.
func (check Check) GetEventLogDescription() string {
	return [...]string{
		CheckResults:    "a request's events have consecutive offsets",
		CheckAtMostOnce: "positions are unique, dense, in session order",
		CheckRealTime:   "positions agree with real time",
		CheckReplicas:   CheckReplicas.GetDescription(),
		CheckFeed:       "consumers read each event at its offset",
		CheckRestore:    CheckRestore.GetDescription(),
	}[check]
}
