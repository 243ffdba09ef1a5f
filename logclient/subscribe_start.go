package logclient

import "fmt"

var namedStarts = map[string]Start{
	"first": StartFirst, "oldest": StartOldest, "latest": StartLatest, "snapshot": StartSnapshot,
}

func (s Start) isAtBeginning() bool { return s == StartFirst || s == StartOldest }

// SetStart sets From or Start from a user's text. The subscription starts after the offset after, unless that is
// empty, and otherwise at from: an offset, "first", "oldest", "latest" or "snapshot". An error starts with the name of
// the invalid parameter.
func (c *SubscribeConfig) SetStart(from, after string) error {
	start, isNamed := namedStarts[from]
	switch {
	case after != "":
		offset, err := ParseOffset(after)
		if err != nil {
			return fmt.Errorf("after: %w", err)
		}
		c.From = offset.GetNext()
	case isNamed:
		c.Start = start
	default:
		offset, err := ParseOffset(from)
		if err != nil {
			return fmt.Errorf("from is not first, oldest, latest or snapshot: %w", err)
		}
		c.From = offset
	}
	return nil
}
