# 611: The first event of a request exceeded the work limit

A model-run test of the ticket rules found it. The request was a chain of searches in 40 new sections.

**Cause.** `prepareChain` charged the scans of all linked events before the first one ran.

**Fix.** The last prepared event is charged once it has run, and a chain that exceeds the budget earlier is rejected at that
event. Deferring every event's work would double the bound of a request.

**Cost.** It needs rules version 3.

**Evidence.** `TestScansOfLaterLinkedEventsRejectNoEarlierEvent` failed before. On three replicas the first event now gets
`linked_event_failed`.
