import { checkServerIdentity, type ConnectionOptions } from 'node:tls';
import type { Settings } from './config.js';

const SERVER_NAME = 'node.packlog.internal';

/** Returns the options that accept only a node of the cluster whose certificate is not revoked. */
export function createTlsOptions({ secureContext, revocations }: Settings): ConnectionOptions {
  return {
    secureContext,
    servername: SERVER_NAME,
    rejectUnauthorized: true,
    checkServerIdentity: (_name, certificate) =>
      revocations?.isRevoked(certificate)
        ? new Error(`the certificate of ${String(certificate.subject.CN)} is revoked`)
        : checkServerIdentity(SERVER_NAME, certificate),
  };
}
