import dns, { type LookupAddress } from 'node:dns';
import { isIP, type LookupFunction } from 'node:net';
import { getErrorMessage } from './errors.js';

/** How long a connection waits for a new lookup before it uses the previous result. */
const REFRESH_TIMEOUT_MS = 100;

/**
 * Resolves host names independently of the latency of DNS. A lookup outlives the connection attempt that started it,
 * and its result serves later attempts while the name server is slow or fails.
 */
export class Resolver {
  readonly #addresses = new Map<string, LookupAddress[]>();
  readonly #lookups = new Map<string, Promise<LookupAddress[]>>();

  /** The lookup option of a socket with autoSelectFamily, which tries every address. */
  readonly lookUp: LookupFunction = (host, _options, callback) => {
    this.#resolveHost(host).then(
      (addresses) => callback(null, addresses),
      (error: unknown) => callback(new Error(`DNS: ${getErrorMessage(error)}`, { cause: error }), []),
    );
  };

  /** Returns a message that names DNS if host waits for its first result. */
  describePendingLookup(host: string): string | undefined {
    const isPending = isIP(host) === 0 && this.#lookups.has(host) && !this.#addresses.has(host);
    return isPending ? `DNS has not answered the lookup of ${host}` : undefined;
  }

  async #resolveHost(host: string): Promise<LookupAddress[]> {
    const lookup = this.#lookups.get(host) ?? this.#runLookup(host);
    this.#lookups.set(host, lookup);
    const previous = this.#addresses.get(host);
    if (previous === undefined) return lookup;
    const fallback = new Promise<LookupAddress[]>((resolve) =>
      setTimeout(resolve, REFRESH_TIMEOUT_MS, previous).unref(),
    );
    return Promise.race([lookup, fallback]);
  }

  async #runLookup(host: string): Promise<LookupAddress[]> {
    try {
      const addresses = await dns.promises.lookup(host, { all: true });
      this.#addresses.set(host, addresses);
      return addresses;
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === 'ENOTFOUND') this.#addresses.delete(host);
      const previous = this.#addresses.get(host);
      if (previous === undefined) throw error;
      return previous;
    } finally {
      this.#lookups.delete(host);
    }
  }
}
