import type { LookupAddress } from 'node:dns';
import { connect, isIP, type Socket } from 'node:net';
import type { Address } from './address.js';
import type { Resolver } from './resolver.js';

/** The time after which the next address of a host is tried too. */
const ATTEMPT_DELAY_MS = 250;

/** The second result is of the other address family, if addresses has both. */
function orderHosts(addresses: LookupAddress[]): string[] {
  const otherFamily = addresses.filter(({ family }) => family !== addresses[0]?.family);
  const ordered = [...addresses.slice(0, 1), ...otherFamily.slice(0, 1), ...addresses];
  return [...new Set(ordered.map(({ address }) => address))];
}

/**
 * Connects to whichever address of a host answers first. Node's autoSelectFamily instead aborts each attempt when it
 * starts the next one, and so never connects over a long round trip.
 */
export class Dial {
  readonly #attempts = new Set<Socket>();
  #untriedHosts: string[] = [];
  #timer: NodeJS.Timeout | undefined;
  #isCancelled = false;

  constructor(
    private readonly address: Address,
    resolver: Resolver,
    private readonly onConnect: (socket: Socket) => void,
    private readonly onFailure: (error: Error) => void,
  ) {
    if (isIP(address.host) !== 0) {
      this.#startAttempts([address.host]);
      return;
    }
    resolver.lookUp(address.host, { all: true }, (error, addresses) => {
      if (error === null) this.#startAttempts(orderHosts(addresses as LookupAddress[]));
      else onFailure(error);
    });
  }

  /** Ends the attempts that have not connected. */
  cancelAttempts(): void {
    this.#isCancelled = true;
    clearTimeout(this.#timer);
    for (const socket of this.#attempts) socket.destroy();
  }

  #startAttempts([host, ...untriedHosts]: string[]): void {
    if (host === undefined || this.#isCancelled) return;
    this.#untriedHosts = untriedHosts;
    clearTimeout(this.#timer);
    if (untriedHosts.length > 0) this.#timer = setTimeout(() => this.#startAttempts(untriedHosts), ATTEMPT_DELAY_MS);
    const socket = connect({ host, port: this.address.port });
    this.#attempts.add(socket);
    socket.on('error', (error) => {
      this.#attempts.delete(socket);
      this.#startAttempts(this.#untriedHosts);
      if (this.#attempts.size === 0 && !this.#isCancelled) this.onFailure(error);
    });
    socket.once('connect', () => {
      this.#attempts.delete(socket);
      this.cancelAttempts();
      this.onConnect(socket);
    });
  }
}
