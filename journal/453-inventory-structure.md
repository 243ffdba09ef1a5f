# 453: Versioned rules, and the hexadecimal encoder

## Rules versions

About 40 conditions in the inventory compared a version number, and none said which behavior it guarded.

| Option | Verdict |
| --- | --- |
| A frozen copy of the state machine for each released version | Thousands of lines twice more, for differences of one to five lines each. The copies would still share the tables. |
| An interface with one implementation per version | An indirect call in the hot path, and each rule split over three files. |
| **A named constant for each behavior, whose value is its first version** | Chosen. `rules.go` lists the differences, and a condition is still one comparison. |

## Hexadecimal encoder

The feed's JSON Lines had their own encoder for IDs and user data. For the 64 bytes of a line it took 53 to 74 ns and `hex.AppendEncode` 74 to 91,
in five runs each, where a whole line takes 124 to 225. That is a tenth of a line, so it was removed. A first comparison had shown a factor of 2.5,
on CPUs that were so contended that the same code varied by a factor of 2.
