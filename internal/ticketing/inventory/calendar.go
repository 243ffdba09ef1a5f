package inventory

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
)

// ConvertResultTimes converts the expiry times in the results of Execute from logged time to calendar time.
func (*Machine) ConvertResultTimes(resultBytes []byte, offset wire.CalendarOffset) {
	results := eventview.ViewResults(resultBytes)
	for index := range results {
		results[index].ExpiresAt = offset.ConvertExpiry(results[index].ExpiresAt)
	}
}
