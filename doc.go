// Package packlog defines what an application gives to a replicated, ordered, durable log: a [StateMachine] and
// the [Application] that describes it.
package packlog
