# Libraries of the Python and Java clients

**Problem.** One Java process must make 20,000 calls/s, and one Python process 3,000.

**Roofline.** Python has one core, so it may spend 333 µs per call. Java has all cores, and a connection carries one request, so it needs
20,000 × the commit latency threads: 100 at 5 ms.

## Libraries alone

Lookups over TLS against a real cluster, one run each, on 24 cores of a shared machine:

| Library | Concurrency | Calls/s | Client CPU time per call |
| --- | --- | --- | --- |
| **`http.client`** | 16 threads | 4,172 | 306 µs |
| urllib3 2.8 | 16 threads | 2,121 | 660 µs |
| httpx 0.28 | 16 threads | 811 | 1,447 µs |
| **aiohttp 3.14** | 64 tasks | 7,764 | 129 µs |
| httpx 0.28 with asyncio | 64 tasks | 181 | 6,573 µs |
| `HttpURLConnection` | 200 threads | 60,311 | 81 µs |
| **Apache HttpClient 5.2** | 200 threads | 58,306 | 75 µs |
| `java.net.http` | 200 threads | 45,133 | 167 µs |
| OkHttp 3.13 | 200 threads | 39,934 | 183 µs |

httpx would have served both Python clients with one API. Instead they share a generator that does no I/O. msgspec decodes into the typed classes.

`HttpURLConnection` repeats a POST by itself, which would hide an unknown outcome, and both that and its pool are settings of the whole JVM. Of Apache's two layers the
client uses only HttpCore: it must know whether a request was sent, and needs neither redirects nor SLF4J.

## The clients

`BenchmarkCalls` in `test/clients`, three runs of 10 s on the shared machine: Java 20,734 to 31,566 calls/s, asyncio 3,917 to 5,036, and blocking Python 1,346 to 1,912.

Six runs on a virtual machine of 32 cores that ran nothing else, but whose host was busy:

| Wait of the virtual CPUs for the host, per run of 35 s | Java | asyncio | Blocking Python |
| --- | --- | --- | --- |
| 10 s | 65,011 | 4,905 | 1,790 |
| 18 s | 63,132 | 4,508 | 1,587 |
| 40 s | 47,338 | 3,882 | 1,359 |
| 80 s | 36,687 | 3,178 | 1,105 |
| 151 s | 14,461 | 4,167 | 1,798 |
| 169 s | 17,672 | 3,479 | 827 |

Java misses its target in the two runs with the longest wait. Python met it only with asyncio, until the change in the last section.

**A crash.** In 1 of 17 sell-outs a Python process died at its first calls, with a segmentation fault in msgspec 0.20. Eight threads that decode one type for the
first time at once reproduced it in 4 of 15 runs. The package now builds every decoder at its import.

## Threads in Python

The blocking client's own work is 124 to 183 µs per call. The rest is the transfer of the interpreter lock between cores, at each of a call's system calls.
Each variant alone, in three alternating runs of 2 s on the shared machine at a load average near 60:

| Variant, 16 threads | Calls/s | CPU time per call |
| --- | --- | --- |
| As committed | 1,282 to 1,836 | 510 to 793 µs |
| 6 threads | 794 to 1,566 | 477 to 761 µs |
| Headers and body in one write | 1,099 to 2,132 | 440 to 662 µs |
| One system call per ID instead of two | 271 to 1,626 | 611 to 913 µs |
| Both, and no parser of headers (an upper bound) | 1,474 to 3,310 | 333 to 417 µs |
| As committed, confined to one core | 2,119 to 5,354 | 124 to 183 µs |

Only the confinement helps clearly, and a library must not set its process's affinity.

**Profile.** `perf record` of 16 threads: 52% in the interpreter, 34% in the kernel (21 points in switching and waking threads), 6% in libc, 5% in OpenSSL and 2% in msgspec.
There were 6 context switches per call. `strace -c` shows 2 writes, 4 reads, 3 polls and 1 `getrandom` per call. `http.client` writes the headers and the body separately,
and parses a response with the package `email`.

**Kept.** A call is now one write, httptools (llhttp) parses its response, and an ID takes one system call. The feed stays on `http.client`.
`BenchmarkCalls`, alternately, on 24 cores of the shared machine at a load average near 70:

| 16 threads | Calls/s | CPU time per call | p99 |
| --- | --- | --- | --- |
| `http.client` | 1,444; 1,517; 1,336 | 815 to 839 µs | 27 to 32 ms |
| One write and httptools | 3,090; 3,048; 3,429 | 365 to 418 µs | 14 to 16 ms |

That meets the target with little margin, and was not repeated on an idle machine. A response that only the end of its connection delimits now counts as lost; no node sends one.
