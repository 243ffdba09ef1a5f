package config

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Duration is a time.Duration written as a string such as "250ms".
type Duration time.Duration

// String formats the duration as time.Duration does.
func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a duration such as \"250ms\"", text)
	}
	*d = Duration(parsed)
	return nil
}

// ByteSize is a byte count written as an integer or a string such as "4GiB".
type ByteSize int64

var byteUnits = []struct {
	suffix string
	size   ByteSize
}{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}}

// String uses the largest unit that divides the size.
func (s ByteSize) String() string {
	for _, unit := range byteUnits {
		if s != 0 && s%unit.size == 0 {
			return strconv.FormatInt(int64(s/unit.size), 10) + unit.suffix
		}
	}
	return strconv.FormatInt(int64(s), 10)
}

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	digits, multiplier := string(text), ByteSize(1)
	for _, unit := range byteUnits {
		if prefix, hasSuffix := strings.CutSuffix(digits, unit.suffix); hasSuffix {
			digits, multiplier = strings.TrimSpace(prefix), unit.size
			break
		}
	}
	count, err := strconv.ParseInt(strings.ReplaceAll(digits, "_", ""), 10, 64)
	if err != nil || count < 0 || ByteSize(count) > math.MaxInt64/multiplier {
		return fmt.Errorf("%q is not a byte size such as 1048576 or \"4GiB\"", text)
	}
	*s = ByteSize(count) * multiplier
	return nil
}

// checkRange returns an error that names key unless minimum <= value <= maximum.
func checkRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
	}
	return nil
}
