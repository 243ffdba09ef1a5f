# 2072: A checkpoint records which field holds each array

**Problem.** A build that exchanged the IDs of two arrays with the same length and fields read each as the other ([entry 1060](bugs/1060-shifted-array-ids.md)).
The calls of `NewArray` cannot show that. The state machine that they return can.

| Option | Verdict |
| --- | --- |
| A name as an argument of `NewArray` | No existing program compiles. |
| An optional name | The default stays unsafe. |
| The order or the source line of the calls | It refuses harmless edits, and misses an exchange of the two variables. |
| **The path of the field that holds the array, by reflection** | Chosen. It is the name that the programmer has already given. |

The name is part of the layout, which the state hash excludes and version 0.4 reads as JSON, so mixed builds agree. A name that has moved to another ID with a compatible layout is refused.
A name that disappears is a rename. The search follows an interface only to a type that can hold an array or is a state machine, because a logger or a cache may be in use by other goroutines.

Two equal arrays that it cannot reach, as in closures, are refused at the start. That is the only break of existing programs.

**Limits.** A checkpoint of version 0.4 has no names, so the first build after it is not checked. A build that renames both fields and exchanges their IDs equals a plain rename.

**Tests.** `TestArraysOfOneTypeCannotExchangeTheirIDs` and `TestNameArraysFindsTheFieldOfEachArray`.
