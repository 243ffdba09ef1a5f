# 1122: `list` and `tail` answered from another cluster than `PACKLOG_ADDRESSES`

Found by a model-run test of the clients and the commands. `hold` used the variable's cluster, while `list reservations` and `tail`
read the cluster in `./packlog-data`, and exited with 0 without the hold.

**Cause.** Commands that need HTTP or admin addresses ignored the variable. That includes `seat-map`, `status`, `backup` and the
other commands that call admin addresses. `--http-addresses` with `--config` compared no cluster ID.

**Fix.** `LoadAccess` refuses the default file if it lacks an address of the variable. A file that is named by flag or variable is
used, and commands that work on local files are unchanged. The Go HTTP client sends `Packlog-Cluster`, which the ticketing API
now checks too.

**Cost.** A user who spells the default cluster's addresses differently must name its file.

**Tests.** `TestAddressVariableExcludesTheDefaultFileOfAnotherCluster` and `TestHTTPCommandRefusesAnotherCluster` failed before the
fix. In the original case both commands now exit with 1.
