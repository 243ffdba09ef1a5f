# 6512: A consumer called `AnswerQuery` directly (N-clients-6)

**Found by** a model-run test of the library. `GET /v1/state` gave a consumer what the application's route reserves for admins.

**Cause.** Nodes have the role `consumer`, and the route checked only the role.

**Fix.** It admits only certificates and admins. No client of the project calls it.

**Test.** `TestConsumerCannotQueryTheStateDirectly`. **Cost.** None.
