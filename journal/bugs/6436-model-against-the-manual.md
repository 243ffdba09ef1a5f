# Four differences between the reference model and the manual

**Found by** a model-run test of the fixes of ticketing and HTTP.

| Function | Resolution |
| --- | --- |
| `listLevelHolds` | The model and the machine were wrong ([6434](6434-price-levels-after-avoidance.md)). |
| `isTakenForEarlierSearch` | The model accepted either answer for ever. It now does so only for holds from before the upgrade, and for sold seats during 7 days and an hour, which the manual now states. |
| `describeAttempt` | The manual now says that a plain line belongs to its section. With one attempt per line of a show, the retry of an order in two sections with the default line would get `reservation_ended` for the second. |
| `isKnownToBeNew` | The manual now states the exemption. A chain whose refund applies is no redelivery, and the manual already asked an exchange for an ID only on its first refund. |

Following the earlier wording in the last two would reject calls that 0.5 accepts, and stop no further redelivery.
