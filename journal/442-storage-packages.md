# 442: Which parts of storage are packages

The plan was four packages. The references between the files of `internal/storage`, listed with `go/types`, decided.

| Part | Unexported names that it shares with the rest | Result |
| --- | --- | --- |
| File systems | Four small helpers, and the descriptor for AIO | Package `vfs` |
| Archive | The archiver holds the log's mutex and reads its segments, and retention reads the archiver's state | Stays |
| Log | The archiver, the envelope, the mirrored file, and the scan with which `Open` and `Verify` decide on damage | Stays |
| Checkpoints | The envelope, the mirrored file, the sequential writer and the write buffers | Stays |

Dividing the last three would export those formats and locks. The crash, corruption and write-fault tests also change
the log, the checkpoints and the metadata together and read the offsets of all three.

The two file system wrappers of the write-fault tests are one. `localcluster`'s faulty disk stays apart from
`vfs.MemoryFileSystem`, because its undo log must outlive a killed process.
