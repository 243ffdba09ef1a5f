package jsonapi

import "github.com/palomar-seats/packlog/client"

var namedStarts = map[string]client.Start{
	"oldest": client.StartOldest, "latest": client.StartLatest, "snapshot": client.StartSnapshot,
}

// SetStart makes a subscription start after the offset after, unless that is empty, and otherwise at from. Its
// error starts with the name of the invalid parameter.
func SetStart(config *client.SubscribeConfig, from, after string) (err error) {
	start, isNamed := namedStarts[from]
	switch {
	case after != "":
		if config.From, err = client.ParseOffset(after); err != nil {
			return NewInputError("after: %v", err)
		}
		config.From = config.From.GetNext()
	case isNamed:
		config.Start = start
	default:
		if config.From, err = client.ParseOffset(from); err != nil {
			return NewInputError("from is not oldest, latest or snapshot: %v", err)
		}
	}
	return nil
}
