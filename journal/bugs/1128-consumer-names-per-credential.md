# 1128: One credential could use up the consumer names

A model-run review found it. After 64 names of one credential, the replicas tracked no consumer of another, so its lag raised no alert.

**Cause.** The table had one limit for all credentials.

**Fix.** The old limit applies to each credential, so no cluster loses names, and the total is 256. A record stores the credential
of its first report. Four credentials together can still take all.

**Tests.** `TestOneCredentialLeavesConsumerNamesToAnother`, on real processes, failed before the fix.
`TestConsumerLimitsOfCredentialsSurviveARestart` checks both limits.
