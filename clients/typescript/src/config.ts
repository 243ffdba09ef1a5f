import { readFile } from 'node:fs/promises';
import { X509Certificate } from 'node:crypto';
import { createSecureContext, type SecureContext } from 'node:tls';
import { type Address, parseAddress } from './address.js';
import { getErrorMessage, PacklogError } from './errors.js';
import { MAX_TOKEN_SIZE } from './frames.js';
import { warnOfHistoryChange } from './history.js';
import { Resolver } from './resolver.js';
import { Revocations } from './revocations.js';
import type { ClientConfig, Credential } from './types.js';
import { checkInteger, createValueError, MAX_TIMEOUT_MS, parseId } from './values.js';

const DEFAULT_REQUEST_TIMEOUT_MS = 30_000;
const DEFAULT_MAX_PENDING_COUNT = 16_384;

/** A validated ClientConfig with its defaults. */
export interface Settings {
  addresses: Address[];
  secureContext: SecureContext | undefined;
  revocations: Revocations | undefined;
  resolver: Resolver;
  token: string;
  clusterId: string | undefined;
  requestTimeoutMs: number;
  maxPendingCount: number;
  disableStandby: boolean;
  disableDiscovery: boolean;
  onHistoryChange: (previousId: string, currentId: string) => void;
}

interface CheckedCredential extends Pick<Credential, 'authority' | 'token'> {
  revocations: Revocations;
}

/** Validates config and reads its credential. It throws a PacklogError with the code invalid_config. */
export async function loadSettings(config: ClientConfig): Promise<Settings> {
  try {
    const { addresses, requestTimeoutMs, maxPendingCount, onHistoryChange = warnOfHistoryChange } = config;
    if (typeof onHistoryChange !== 'function') throw createValueError('onHistoryChange', onHistoryChange, 'a function');
    if (!(addresses instanceof Array) || addresses.length === 0) {
      throw createValueError('addresses', addresses, 'an array with at least one host:port');
    }
    const credential = await loadCredential(config);
    return {
      addresses: addresses.map(parseAddress),
      secureContext: credential && createSecureContext({ ca: credential.authority, minVersion: 'TLSv1.3' }),
      revocations: credential?.revocations,
      resolver: new Resolver(),
      token: credential?.token ?? '',
      clusterId: config.clusterId === undefined ? undefined : parseId('clusterId', config.clusterId),
      requestTimeoutMs: checkInteger(
        'requestTimeoutMs',
        requestTimeoutMs ?? DEFAULT_REQUEST_TIMEOUT_MS,
        1,
        MAX_TIMEOUT_MS,
      ),
      maxPendingCount: checkInteger('maxPendingCount', maxPendingCount ?? DEFAULT_MAX_PENDING_COUNT, 1, 2 ** 20),
      disableStandby: config.disableStandby === true,
      disableDiscovery: config.disableDiscovery === true,
      onHistoryChange,
    };
  } catch (error) {
    throw new PacklogError('invalid_config', getErrorMessage(error), { cause: error });
  }
}

async function loadCredential({ credential, credentialFile }: ClientConfig): Promise<CheckedCredential | undefined> {
  if (credentialFile === undefined)
    return credential === undefined ? undefined : checkCredential('credential', credential);
  if (credential !== undefined) throw new Error('credential and credentialFile are both set; expected at most one');
  const text = await readFile(credentialFile, 'utf8');
  let content: unknown;
  try {
    content = JSON.parse(text);
  } catch {
    // The parser's message quotes the text, which may contain the token.
    throw new Error(`credentialFile ${credentialFile} is not JSON`);
  }
  return checkCredential(`credentialFile ${credentialFile}`, content);
}

function checkCredential(name: string, content: unknown): CheckedCredential {
  const { authority, token, revoked_certificates, revoked_ranges } = (content ?? {}) as Record<string, unknown>;
  if (typeof authority !== 'string' || typeof token !== 'string') {
    throw new Error(`${name} lacks the string authority or token`);
  }
  checkInteger(`the token size of ${name}`, Buffer.byteLength(token), 1, MAX_TOKEN_SIZE);
  try {
    new X509Certificate(authority);
  } catch (error) {
    throw new Error(`the authority of ${name} is not a PEM certificate`, { cause: error });
  }
  return { authority, token, revocations: new Revocations(name, revoked_certificates, revoked_ranges) };
}
