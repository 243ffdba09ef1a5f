// Package logclient is the Go client of a packlog cluster, for any application. It submits 128-byte events, returns
// their 32-byte results, and reads the change feed. The cluster's state machine defines the content of all three.
//
// # Submitting events
//
//	config := logclient.Config{Application: "counter", Addresses: []string{"127.0.0.1:7401"}}
//	client, err := logclient.Connect(ctx, config)
//	if err != nil {
//		return err
//	}
//	defer client.Close()
//	results, err := client.Submit(ctx, logclient.Event{1, 2, 3})
//
// A [Client] owns one session and is safe for concurrent use. It keeps up to 64 requests in flight, which the
// cluster applies in submission order. It resends them under their original identity across reconnections, gateway
// failures and view changes, so each is applied at most once. [Client.SubmitAsync] pipelines the requests of one
// goroutine. An encrypted cluster also needs [Config.CredentialFile].
//
// Every error of a request matches exactly one of [ErrNotApplied] and [ErrOutcomeUnknown] with errors.Is. Submitting
// the same events again after an unknown outcome may apply them twice, unless the state machine deduplicates them.
//
// # Reading the change feed
//
//	subscription, err := logclient.Subscribe(ctx, logclient.SubscribeConfig{AdminAddresses: addresses, From: offset})
//	if err != nil {
//		return err
//	}
//	defer subscription.Close()
//	for {
//		batch, err := subscription.Receive(ctx)
//		if err != nil {
//			return err
//		}
//		// Process batch.Changes, and store batch.NextOffset in the same transaction.
//	}
//
// A [Subscription] delivers committed changes in log order, without gaps or duplicates, also across failovers.
package logclient
