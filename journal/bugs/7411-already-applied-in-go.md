# 7411: Go and TypeScript report `already_applied` as a rejection (K54, open)

Found by a model-run comparison of the clients ([3152](../3152-conformance-suite.md)). `TestKnownBugAlreadyAppliedIsAnErrorInGo` shows it.

## Why no fix exists

An [independent check](../checks/7017-check-of-the-arguments.md) has refuted some or all of this, so a fix remains to try.

The manual of 0.5 says of `Apply` that "a rejection is an error", whose status `GetRejectionStatus` returns, and TypeScript's that "a later call throws already_applied". This program follows it:

```go
result, err := c.Apply(ctx, refund.WithOperationID(creditNoteID))
if err == nil {
	payOut(result.Quantity)
} else if client.GetRejectionStatus(err) != reservation.StatusAlreadyApplied {
	return err
}
```

If the redelivery returns no error, it calls `payOut` a second time, with a result that has no seats, and it still compiles. The test requires exactly that nil error for the same call, so no
implementation satisfies both. The error cannot stop matching `ErrNotApplied` either: 0.5 promises exactly one of the two outcomes, and a caller repeats the other for ever. The present answer is true, since
this delivery has no effect and its status says why. An option or a second method would change no default.
