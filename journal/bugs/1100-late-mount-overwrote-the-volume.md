# A replica overwrote a volume that was mounted after its start

Found by a model-run test of the operator's tools. Replicas started without their volumes. After the mount and a restart
in turn, which `status` advised, two of three intact volumes no longer opened. Also in 2c04144.

Cause: Files were opened by path, and nothing checked that the path still named the locked directory.

Fix: Every access by name checks that first, and the process exits within a second. `status` gives the runbook's order.
A mount in the microseconds between a check and its access can still affect one file.

Test that fails without the fix: `TestReplacedDirectoryStaysUntouched`. Both cases, rerun on real processes, leave the
volumes intact.
