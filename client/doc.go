// Package client is the Go client of a ticketing cluster. It adds types and operations to package logclient, which
// documents the fields of [Config] and [SubscribeConfig].
//
// A [Client] owns one session, and is safe for concurrent use. It keeps up to 64
// requests in flight, applies them in submission order, and resends them under their original
// identity across reconnections, gateway failures and view changes, so each is applied at most once.
//
// [Client.Submit] and [Client.SubmitAsync] send any events of package reservation. The methods of
// [Operations], such as HoldInShow and ConfirmPayment, send one operation and turn a rejection
// into an error.
//
// Every error of a request matches exactly one of [ErrNotApplied] and [ErrOutcomeUnknown] with
// errors.Is. After an unknown outcome, repeat the operation with the same reservation ID: it never
// takes inventory twice.
package client
