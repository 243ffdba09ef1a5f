# 1383: Verdicts on changed tests that had none

A model that had written none of these edits read every test file that lost lines from 2c04144 to 6897c472. The others have verdicts in
earlier entries, or changed only a signature.

| Changed test | Verdict |
| --- | --- |
| `TestBindMountOfAnEmptyMountPointIsNotTheArchiveVolume` ([1271](../bugs/1271-unknown-mount-root.md)) | Stricter. Its body moved unchanged into a function, and it has three more cases. It fails if an unknown root is compared like a known one. |
| `TestListRepeatsAfterATransferBetweenTwoPages` | As strict: the same scans, transfers, operation IDs and expected seats. It fails if `joinPages` ignores `TransferVersion`. Commit a4a43bc2 later deleted it with that field. |
| `TestDivergedReplicaHaltsAtARestartOfAllReplicas` | As strict. Its cases are unchanged, and another test uses the new parameter. |
| `TestPeerMessageKeepsEveryField`, `TestOpenAPIDocumentMatchesTheCode` | Stricter: one more field, and one more header. |
| The former tests of known bugs in `state_comparison_test.go`, `view_starts_test.go`, `first_whole_order_test.go` and `drain_keep_alive_test.go` | As strict or stricter. Each requires the behavior whose absence it had shown. |
| `TestKnownBugClockFaultShortensTimeouts` | Accepted. Its two jumps of 900 ms moved to an ordinary test, and the new case shows what remains. |
| `TestResumedPrimaryDoesNotRollBack` | As strict. It still forbids a rollback after a pause of 1 s, which now truncates nothing. A new pause of 90 ms keeps the truncation. |
| The fencing model's empty disks | As strict. Without `trustsEmptyDisks` each changed condition has its earlier value. |
| The two tests of a pending trust | Accepted. They require the documented exit code 3 instead of 0, and the same texts. |
| `TestFlushDoesNotWaitForTheBackgroundWriter` | It has the check that `TestOnlyLargeWritesLeaveTheLoop` had lost. With a wait in `Flush`, only it fails. |
