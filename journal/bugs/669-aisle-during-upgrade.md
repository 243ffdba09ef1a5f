# 669: A `quantity` crossed an aisle during an upgrade

Found by a model-run test of the operator's tools. Beside a replica of 2924e55, a hold of two seats took seats 3 and 21.

**Cause.** Under rules version 1 the lookup of a label reports no gap, which counted as adjacency.

**Fix.** Under those rules the node reads the gap from a replica's state. If it cannot, as in a command, it refuses the
range.

**Cost.** One more lookup for a range whose seat numbers are not consecutive.

**Test.** `TestQuantityCrossesNoAisleUnderRulesVersion1`. A rerun on real processes got 404.
