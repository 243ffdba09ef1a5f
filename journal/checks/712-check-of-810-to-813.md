# 712: A check of entries 810 to 813

A model-run check, independent of those fixes, read them and found no bug. Their four original cases pass on real processes, and
their tests passed five times with the race detector. It tried no new inputs.
