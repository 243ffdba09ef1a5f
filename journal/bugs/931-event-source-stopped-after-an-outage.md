# 931: An `EventSource` stopped after an outage of the majority

Found by a model-run test of the reader fixes. After two replicas were down for 8 s, it delivered 2 of 7 changes; with 2c04144 all 7.
The fix of entry 769 ended the stream and answered the reconnection with 503, which closes an `EventSource` permanently.

A cut-off node now answers a request for server-sent events with 200, a progress event and a `failure` event.

`TestEventStreamOfACutOffNodeEndsWithAFailureEvent` failed before the fix. The original case delivers 7 of 7.
