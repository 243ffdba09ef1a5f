# 080: Tokens for clients, certificates for nodes

## Problem

A client needs a role, must be revocable without a restart, and must never pass for a replica or a gateway. 60,000 of them may reconnect at once, and some are PHP, TypeScript, Prometheus or a browser.

## Options

The options were compared by their properties; none but the chosen one was built.

| Option | For | Against |
| --- | --- | --- |
| Client certificates | One mechanism; adding a client changes no file on the nodes | More public-key operations in every handshake. Every language and the browser must handle a key. Clients and nodes differ only by a field that each listener must remember to check. |
| Tokens signed by the authority | Adding a client changes no file on the nodes | A signature check per hello and per HTTP request. Revocation still needs a file on every node, and forgetting to copy it goes unnoticed. |
| Random tokens, hashes in a file (chosen) | One SHA-256 per check. A bearer token works everywhere. A client has nothing that the peer port accepts. | Adding a client needs a file copy too. |
| Token hashes in the replicated log | No file copy | `status` and `recover` must authenticate exactly when there is no majority, and a standalone gateway holds no state. |

## Details that mattered

- A node's certificate and key share one file. With two files, a reload between the two copies sees a mismatched pair.
- Clients verify the fixed name `node.packlog.internal`, so a new address needs no new certificate.
- `tls.Config.RootCAs` cannot follow a reload. The peer dialer therefore verifies in `VerifyConnection`, which also checks the replica index and the revocations.
- Open connections compare one atomic generation number, and are checked again only when it has changed.
- P-256, not Ed25519: browsers reject Ed25519 certificates.

## What failed

Revoking a replica's certificate first closed only the links that it had dialed. Its peers kept sending it prepares on their own links, until their 2 s silence timeout. `TestRevokedNodeIsCutOff` found it; both directions are now checked.

An empty or truncated registry was valid TOML. `scp` truncates its destination first, so a reload during a copy would have revoked every client, and a revoked client does not retry. Found by reading the runbook, not by a test. The file now states its entry count, and a test reloads every prefix of it.
