import { randomInt } from 'node:crypto';
import { type Address, parseAddress } from './config.js';

/** Returns a random element, or undefined if there is none. */
export function drawElement<Element>(elements: readonly Element[]): Element | undefined {
  return elements.length === 0 ? undefined : elements[randomInt(elements.length)];
}

/** The configured gateways, and those that the cluster lists. */
export class GatewayDirectory {
  readonly #configured: readonly Address[];
  #learned: Address[] = [];
  /** Only a standby connection tries a learned gateway until it has sent a welcome. */
  readonly #verified = new WeakSet<Address>();

  constructor(configured: readonly Address[]) {
    this.#configured = configured;
  }

  /** Returns all current gateways. */
  listAll(): Address[] {
    return [...this.#configured, ...this.#learned];
  }

  /** Returns the gateways at which a lost connection may be replaced. */
  listReachable(): Address[] {
    return [...this.#configured, ...this.#learned.filter((address) => this.#verified.has(address))];
  }

  /** Whether the configuration lacks address. */
  isLearned(address: Address): boolean {
    return !this.#configured.includes(address);
  }

  /** Records a welcome from address. */
  recordWelcome(address: Address): void {
    this.#verified.add(address);
  }

  /**
   * Adopts the list that source has sent, and returns the new gateways. A list without source is ignored: the client
   * is then behind a load balancer, a proxy or NAT. It throws for an invalid address.
   */
  learnGateways(texts: string[], source: Address): Address[] {
    if (!texts.includes(source.text)) return [];
    const known = new Map(this.listAll().map((address) => [address.text, address]));
    const listed = [...new Set(texts)].map((text) => known.get(text) ?? parseAddress(text));
    this.#learned = listed.filter((address) => this.isLearned(address));
    return listed.filter((address) => !known.has(address.text));
  }
}
