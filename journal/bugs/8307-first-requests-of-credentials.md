# 8307: The first request of each credential scanned all earlier ones (CN10)

Found by a model-run test of the clients.

**Effect.** The first requests of 100,000 credentials took 33.6 s, against 7.0 s with 0.5, and delayed all other callers.

**Cause.** To share the count of held seats, an actor that got its name searched all earlier actors for that name. The search also missed an actor with a higher index, so
a credential whose first ID was named late had two counts.

**Fix.** A map that is derived from the state has the highest actor index of each name. The script of the find then took 5.2 s for the first requests of 60,000
credentials, and 4.6 s for their second ones.

**Tests.** `TestNamingAnActorReadsNoOtherActorsName` and `TestActorThatIsNamedLateSharesTheCountOfALaterOne`.

**Cost.** A map entry of 68 bytes per name.
