# 10100: One rule for `already_applied`, and a call that decides a payment

## Problem

Go and TypeScript returned `already_applied` as an error that matches *not applied* ([7411](bugs/7411-already-applied-in-go.md)). The obvious webhook, "void the payment if the confirmation
is not applied", therefore voided a paid order at its redelivery. And the shortest confirmation of each binary client had no operation ID, so the README's checkout had none.

## Options

| Option | Programs of 0.6 | Result |
| --- | --- | --- |
| Return a success from `Apply` | Compile, and pay a refund out twice | Rejected in 7411 |
| Rename and remove | None compiles, although one without operation IDs never sees the status. This repository alone has about 90 calls in Go, and TypeScript would rename 12 methods. | Rejected |
| New names, and deprecate the old ones | Run unchanged; linters and editors flag them | Chosen |

The new names are `ApplyEvent` and `ApplyChain`. TypeScript's methods for single operations return seats, which `already_applied` lacks, so their argument `operationId` is deprecated too.

The silent change is real. A trial that moved the CLI from `ApplyAll` to `ApplyChain` compiled, and broke two branches that inspected the error.

## `ConfirmPayment`

It requires the payment's ID, and never draws or derives one: a drawn ID makes a redelivery look like a second payment, and a derived one makes a second payment look like a redelivery.

My first version was `ApplyEvent` with a required argument. But then "not applied" still describes one attempt: after a 429 or `state_full`, another delivery of the same payment may have sold, or may sell later.
So the call reports the outcome of the *payment*. Only the seven rejections that the cluster records under the ID are *not applied*; all else is *unknown*, including a status that only a newer cluster defines.
A handler that voids on either `RejectionError` or its base class is then right.

Returning "capture" or "void" as a value was the alternative. A caller that ignores a returned value would capture a rejected payment, whereas an ignored exception captures nothing.

A rejection is recorded for an hour, and providers redeliver for days. The handler in the guide therefore skips a payment that is already settled.

## Checks

`TestConformance` runs two payments of one order, a voided payment's redelivery and an undecided payment through five drivers. With the rules of 0.6, each driver got `repeated` for the second payment.
