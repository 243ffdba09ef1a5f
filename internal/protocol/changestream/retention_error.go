package changestream

import "errors"

// ErrNotRetainedByVoters marks the timeout of a subscription whose position every voter, and every other replica that
// can serve, has refused as not retained. An unavailable standby or learner may still have it.
var ErrNotRetainedByVoters = errors.New("no voter retains the offset")
