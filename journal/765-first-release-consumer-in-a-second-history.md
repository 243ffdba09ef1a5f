# 765: A consumer of 2d8a5a7 resumes in a second history (open)

Found by a model-run check (entry 191). After a second bootstrap under one cluster ID, that client skips the changes
before the op of its old offset.

Its request has only an op, so it equals that of a valid consumer of the second history. The only fix on a replica is to
refuse every stream without `history_id`. That would break those valid consumers and the documented protocol, in which
the parameter is optional, so it was not made. Upgrade the client, or use a new cluster ID.

`TestKnownBugConsumerOfTheFirstReleaseResumesInASecondHistory` sends that request.
