# 1382: Tests without root or a kernel facility were skipped in CI

A model-run audit found that only a missing program or commit failed a test if `CI` was set. That now also holds for root, mount
namespaces, overlays, seccomp, AIO, direct I/O, ext4 or XFS, tmpfs, IPv6 and port 53. No assertion changed.

Two tests still skip, because the product adapts to a kernel without their subject: `TCP_RTO_MIN_US` and transparent huge pages.
