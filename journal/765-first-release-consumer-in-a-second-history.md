# 765: A consumer of 2d8a5a7 resumes in a second history (open)

Found by a model-run check (entry 191). After a second bootstrap under one cluster ID, that client skips the changes
before the op of its old offset. `TestKnownBugConsumerOfTheFirstReleaseResumesInASecondHistory` sends its request.

## Why it stays open

That client builds its offsets from the cluster ID and an op, and sends only the op. In one run it read the first history up
to op 100. In the other it read the second up to op 100, and resumes there. The second history gets the same request in both,
and must refuse one and serve the other. Refusing every stream without `history_id` would break the valid consumer and the
documented protocol, in which the parameter is optional.

This holds while every history begins at op 1. One fix is left, and was not tried: a bootstrap could derive its first op from
the wall clock, so that histories share no op. It would change the offsets of every new cluster, and depend on that clock.
