# Check of the import fixes

A model-run test of entries 720 to 739 found the bugs of entries 741 to 747.

120 random manifests were imported by the commands of 2c04144 and of this build, and over HTTP with a key, at each step
of a rolling upgrade: only 2c04144, a new gateway, a new backup, a new primary, all new, and after a kill of all nodes.
Each was also repeated, and extended from a prefix, by the other build. A fold of the change feed gave equal shows,
except for 3 manifests whose prefix had implied an aisle. This build keeps that aisle, as documented.

One section of 1,048,576 seats, 20,000 small sections and 31 large ones used the same number of seat slots in both
builds.

Still refused, with a message, although 2c04144 accepted them: titles that are valid records (`Capacity,1500`), and
without `--literal-labels` sections such as `L1-101` and `2027-07-01`. Not tried: delayed writes across the change of
rules, and the TypeScript client.

Those entries changed no existing test. Entry 741 changes two inputs of a test of entry 726.
