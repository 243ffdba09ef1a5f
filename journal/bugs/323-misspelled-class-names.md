# 323: A misspelled name in a search

A search over price levels is one event per choice. A misspelled name rejected only its own event, so the customer got the next level.

| Option | Fault |
| --- | --- |
| The state machine ends the search | The events of a request would depend on each other (journal 320). |
| Report the error afterwards, and release the seats | A crash leaves the hold, and the release could free that of an earlier attempt. |
| An availability lookup per name | It scans the section. |
| **Read the show's names first** | Chosen. A name stays until its show is deleted, so the check cannot become outdated. |

It costs one round trip per 16 price levels of the show, and only for a search with several price levels or allocations. The tests of HTTP
and the CLI got `ok` before the change. A missing section ID is still skipped, as in release 2924e55.
