package inventory

import (
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
)

// GetCalendarOffset returns the calendar offset of a prepare in seconds.
func GetCalendarOffset(prepare packlog.PrepareInfo) wire.CalendarOffset {
	return wire.CalendarOffset(prepare.CalendarOffset / time.Second)
}

// convertResultTimes converts the expiry times in the results of Execute from logged time to calendar time.
func (m *Machine) convertResultTimes(resultBytes []byte) {
	results := eventview.ViewResults(resultBytes)
	for index := range results {
		results[index].ExpiresAt = m.calendarOffset.ConvertExpiry(results[index].ExpiresAt)
	}
}
