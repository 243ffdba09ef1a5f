# 671: A graceful stop cut off accepted HTTP requests

Found by a model-run test of the core. After 1 s, a slow hold and an import lost their connections with no response.

**Cause.** The server waited for only 1 s, because a stream never ends.

**Fix.** While it sheds its other clients, the node waits up to 7 s for requests without a response, and 3 s for each
commit. It then answers the rest with 503 and their outcome.

**Cost.** A stop with such requests takes up to 8 s instead of 1 s.

**Test.** `TestDrainAnswersEveryAcceptedRequest`. In reruns on real processes the hold got 200, and an import of a
million seats 503.
