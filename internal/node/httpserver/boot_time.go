package httpserver

import (
	"time"

	"github.com/palomar-seats/packlog/internal/platform/bootclock"
)

// getBootTime reads a clock that includes suspensions of the machine.
func getBootTime() time.Duration { return bootclock.GetTime() }
