# 961: `spooled_catch_up` raced its flood against the repair

Under a slow flood the backup closed its gap before its receive buffer was full, and so never spooled ([490](checks/490-promise-check.md)).

The proxies now drop the peer frames on the repair links to that backup until it has spooled 100 prepares. The flood, the
delay and the limits are unchanged. With the flood throttled to about 3 MiB/s the old scenario timed out, and the new one passed 3 of
3 runs. Unthrottled it passed 6 of 6.

The buffer must still fill within 90 s, which by those runs takes about 1 MiB/s. With `-tls` the proxies cannot read the frames.
