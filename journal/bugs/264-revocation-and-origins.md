# 264: Revocation by time, public suffixes and cross-origin writes

## Revocation

`renew --revoke-old` listed one serial number, so a certificate that an earlier `renew` had replaced stayed valid.

| Option | Verdict |
| --- | --- |
| Record every issued serial number | It misses the certificates that earlier releases have replaced. |
| A new key in `registry.toml` | A 2924e55 node refuses the whole file, and would not restart. |
| **An entry `NODE before TIME` in the existing list** | Chosen. Earlier nodes ignore it and still get the last serial number. |

`NotBefore` has whole seconds, so each certificate of a node starts at least a second after the previous one. Client credentials
have the entries in `revoked_ranges`, because the released TypeScript client accepts only hexadecimal digits in the other list.

## Name constraints

A permitted domain includes its subdomains, so the host `tickets` permitted a top-level domain. Omitting such hosts would break
`https://db1`. The authority now also excludes `.tickets`, which Go and OpenSSL apply to subdomains only; browsers were not
tested. An exclusion overrides a permission, so a suffix with another host below it is omitted instead.

## Cross-origin writes

A `text/plain` POST needs no preflight. Requiring `application/json` would break `curl -d`, so the HTTP API uses
`http.CrossOriginProtection`. The admin listener already requires a custom header.

Before the changes, `TestRevocationCoversEveryEarlierCertificateOfTheNode` completed a handshake with the first certificate,
`TestAuthorityIsNotValidBelowAPublicSuffix` verified seven foreign names, and `TestCrossOriginWriteIsRefused` got 200.
