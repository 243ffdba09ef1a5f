# 807: `Node.Submit` failed in a route that had run for 10 s

**Found.** A model-run test of the clients and interfaces.

**Cause.** The check of a request's wait in the socket included the time in the handler.

**Fix.** `Node.Submit` excludes that time. The pause detector still covers a pause during the handler.

**Test.** `TestRouteSubmitsAfterTheRequestTimeout`. The rerun passes.
