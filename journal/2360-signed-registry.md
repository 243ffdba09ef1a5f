# A signed registry that nodes pass on

## Problem

A revocation took effect on a node only once somebody had copied `registry.toml` there, and copying an older file undid it. The
file had no limits or scopes. A change has to work without a majority, from several operators, and for 100,000 credentials.

## Options

| Option | Verdict |
| --- | --- |
| The registry in the replicated log | It needs a majority, and a restore or a forced quorum would undo revocations. |
| One signed file; the highest revision wins | The second of two operators undoes the first one's revocation. Each change moves the whole file, which takes 0.3 s to parse at 100,000 credentials. |
| A node signs what an admin token asks for | A stolen gateway key could then issue admin credentials that outlast its revocation. |
| **A grow-only set of changes that the authority signs** | The union of any two copies is valid, a revocation is an entry that nothing removes, and a change costs its own size. |

The price is that `add` and `revoke` now need `authority.key`. The set is never compacted: a change of one credential takes a few
hundred bytes.

## Decisions

- **The ID** is the first 32 bits of the token's hash. So credentials of 0.4 have one, and operators share no counter. Among 100,000
  random IDs two collide with a probability of 69%, so `add` draws the token again.
- **Nodes dial only replicas,** and an exchange goes both ways. So no list of gateways is needed, and a change that reached only a
  gateway spreads too. A digest in the gateway's link would save the polling, but that link exists only in a working cluster.
- **`registry.toml` keeps the format of 0.4,** which refuses unknown keys. It omits credentials with a scope, so an old node refuses
  them instead of ignoring the scope. A first design signed the old file's content as one change. That revived credentials which 0.4
  had revoked, if the operator's copy was older than the nodes'. Now old entries stay unsigned until `set` names one, and
  `set` first asks the nodes whether they accept it.
- **Scopes are checked at the gateway, from the events alone.** Replicas' registries may differ for a moment, so execution cannot read
  them. Adding the permitted show to an event would change its identity and its reply's checksum, so an event that could reach any
  show is refused.
- **Streams and consumer names** got a reserve for credentials that have few. Shares that shrink as a table fills would have lowered
  what existing consumers may open.

## Figures

Three replicas with their own directories, on a loaded machine:

| Step | Time |
| --- | --- |
| `revoke` among 4 credentials, the whole command | 0.03 s |
| `add` of 100,000 | 9.8 s with one `syncfs`. With two `fsync` calls per file it took 152 s. |
| `revoke` among 100,000, until all nodes refuse the token (3 runs) | 0.60 to 0.70 s, most of it the command's parsing |
| From the start of a replica that lacks all 100,000 until it accepts one | 1.4 s |

## Not fixed

[Entry 3082](3082-resets-revoked-keys-and-early-scans.md) has later answers to both.

- **A reset needs no key.** QUIC's stateless reset token would work after a restart. But a gateway also resets a live connection whose
  client has a new IP address, so an observer could fetch the token from its own address. Binding the token to the address makes
  every such client wait for a timeout instead. An observer can reset TCP too.
- **A revoked node key poses as a server to HTTP callers.** Their TLS libraries check no revocation list by default, and the holder
  of the key would not send one. Only certificates that last hours would help, and those need the authority's key online.
