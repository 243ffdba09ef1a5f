package client

import (
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/reservation"
)

const maxCheckedTargetCount = 1 << 16

// searchTarget is what one event of a search needs to exist.
type searchTarget struct {
	show, section uint32
	class         reservation.Class
}

func getSearchTarget(event *reservation.Event) searchTarget {
	return searchTarget{event.Show, event.Section, event.GetClass()}
}

// checkedTargets has the targets that the results of earlier searches have shown to exist.
type checkedTargets struct {
	mutex   sync.RWMutex
	targets map[searchTarget]bool
}

func (c *checkedTargets) containsAll(events []reservation.Event) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index := range events {
		if !c.targets[getSearchTarget(&events[index])] {
			return false
		}
	}
	return true
}

func provesTarget(result reservation.Result) bool {
	return result.Status.IsSuccess() || slices.Contains(sectionRejections, result.Status)
}

func lacksTarget(result reservation.Result) bool {
	return result.Status == reservation.StatusShowNotFound || result.Status == reservation.StatusSectionNotFound ||
		result.Status == reservation.StatusWrongSectionKind || result.Status == reservation.StatusClassNotFound
}

// recordResults forgets all targets if one has ceased to exist, because a show or a whole history may be gone.
func (c *checkedTargets) recordResults(events []reservation.Event, results []reservation.Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.targets == nil || len(c.targets) >= maxCheckedTargetCount {
		c.targets = map[searchTarget]bool{}
	}
	for index := range results {
		target := getSearchTarget(&events[index])
		if provesTarget(results[index]) {
			c.targets[target] = true
		} else if lacksTarget(results[index]) && c.targets[target] {
			clear(c.targets)
		}
	}
}
