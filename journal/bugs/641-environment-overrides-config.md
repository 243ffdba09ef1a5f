# 641: `PACKLOG_ADDRESSES` overrode `--config`

Found by a model-run test of requests, commands and reads. With the variable naming production, `delete-show --force
--config STAGING` deleted production's show.

**Cause.** The variable was the default of `--addresses`, and with addresses no cluster file was read.

**Fix.** A flag overrides the environment. If the file and the addresses are named alike (two flags, or two variables),
the nodes must have the file's cluster ID. `tail --admin-addresses` checks it too.

**Cost.** None.

**Test.** `TestCommandReachesOnlyTheClusterThatItNames`. In a rerun on two real clusters, only staging's show was
deleted.
