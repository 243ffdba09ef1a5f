# 2400: S3 stores

**Problem.** An archive or a backup could only be on a mounted file system.

**Decisions.**

- A store is `s3://BUCKET/PREFIX?endpoint=URL&region=NAME`. The catalog records the normalized URL, so the parser refuses user
  information and other parameters, and its errors never quote the URL. It is a package without the SDK, because clients read the cluster file.
- Credentials come only from the environment. The SDK's `config` module, which adds profiles and instance roles, could not be
  downloaded. Without it no request goes to a metadata address, but a temporary key is not refreshed.
- Creation is a HEAD and a conditional PUT, in parts of 16 MiB. The retry of a PUT whose response was lost gets 412, so each object
  has a nonce by which its creator recognizes it. `Content-MD5` replaces the read-back, which would double the traffic.
- Only `NoSuchKey` and an empty listing make a reader see an absence. A missing bucket or a proxy's 404 is a failure, so `restore` does not skip that store.

**Start time.** The binary grew from 38.9 to 47.6 MB. On a loaded machine the median CPU time of `packlog --help` went from 19.1 to 20.8 ms,
and to 16.9 ms once the seat importer compiled its patterns lazily (100 alternating runs).

**Tests.** SeaweedFS 4.18 runs behind a proxy that injects faults. It delays its first conditional PUT by about 15 s, so the fixture waits for one.
No other server, and no TLS endpoint, was tested.
