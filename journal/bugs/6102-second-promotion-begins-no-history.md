# M2 and K9: `--promote-region` misjudged what is a repetition

**Found by** a model-run test of members and regions (M2); journal 4150 (K9).

**Symptom.** M2: west was promoted and failed, and east returned with the replaced history. `--promote-region east` exited with 0 without a
fork or a pause. West's return then fenced east, and 10 of 10 later sales were lost. K9: a repetition during the first election was refused.

**Cause.** "The region has a primary with these voters" was taken for a repetition, and was sampled once, before a wait for any primary.

**Fix.** A history whose voters are the region is accepted only if it is a promotion that the roles in the cluster file record, or if every
replica reports it. Otherwise the command forks, and only a successor counts as success. It writes the roles as soon as a majority of the
region has synced the fork, so a run that ends with 3 is recognized too. `--trust-disk` no longer exits with 0 for a history that a running
replica or the cluster file shows to be replaced.

To fork a working majority, `PrepareFork` suspends the voting of its replicas for 5 s. Two designs were dropped. A fork by the serving
primary races with the view change that its own silence starts. A history ID in the cluster file would make 0.5 refuse that file, and the
promotions of 0.5 have not recorded one.

**Remains.** With a cluster file from before the other region's promotion, without the record of journal 6108, and with no running node that
has seen that promotion, an *earlier promotion* of the same region still looks like the latest. Nothing that the command can reach says otherwise.

**Tests.** `TestPromotionOfARegionThatMissedAPromotionReplacesIt`, `TestSuspendedMajorityForksOrResumes`,
`TestPromotionCanBeRepeatedDuringItsElection`.

**Cost.** Promoting the region of the voters while another replica is down now forks and pauses the sales. If the command dies between
suspension and fork, the replicas recover as after a reboot.
