# 3082: Forged resets, revoked keys and early scans

## A reset needed no key

| Option | Verdict |
| --- | --- |
| A stateless reset token | It changes the grant and the tickets. An observer can still forge the ICMP error that a killed gateway causes. |
| Ignore both | A client of a killed gateway would wait for its silence timeout. |
| Probe first, as in RFC 5961 | Chosen. It changes only the client, so it works with gateways of 0.4. |

The failover from a killed gateway takes three probes longer: 33 ms with a round trip of 1 ms. A forger still wins if the gateway is silent for that long.
A connection without an authentic packet ends at once, so a refused ticket costs no time.

## A revoked node key posed as a server to HTTP callers

| Option | Verdict |
| --- | --- |
| A standard revocation list | No existing authority has the key usage for it. A revocation also covers certificates whose serial numbers nobody has kept. |
| A list of the valid certificates as the trust anchors | Chosen: `servers.crt` |

Its price is a copy to each caller before each renewal. A caller that keeps trusting the authority cannot be protected, because it hears only from the holder of the key.

## Scans behind the creation of their section

The gateway that admits a creation now predicts its bit of the weight hint. Other gateways still learn it when the creation executes, which stays a known issue.

| Option for them | Verdict |
| --- | --- |
| The hint includes sections that a scan did not find | Any sales credential could set all 64 bits. |
| The first scan of each section is expensive | It would throttle each opening. |
| The gateway announces the bit through the primary, and holds the creation until its status has it | It would work, with a new link frame and a new reason to pause. Not built. |
