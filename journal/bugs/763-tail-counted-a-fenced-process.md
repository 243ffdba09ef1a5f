# 763: `tail` counted a fenced process

Found by a model-run test of recovery. A lagging replica and the old process of a moved one made a majority, so `tail`
omitted 5 sales and exited with 0. The end ignored generations.

The status now has them, and the end counts no process of which another answer knows a later generation, as in the
replica protocol. A replica of 2c04144 reports none.

`TestFencedProcessConfirmsNoEnd` failed before the fix. In the original case `tail` exits with 1.
