import { randomInt } from 'node:crypto';
import type { Address } from './config.js';
import type { GatewayDirectory } from './directory.js';

const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;
const OUTAGE_THRESHOLD_MS = 1500;
const MAX_OUTAGE_WAIT_MS = 12_000;

/** Chooses the gateway of each connection, and when to change it. */
export class FailoverPolicy {
  readonly #directory: GatewayDirectory;
  /** The addresses that this round has not tried. A round tries each address once, in random order. */
  #untried: Address[];
  #failureCount = 0;
  #outageWaitMs = 0;
  /** The address of the current or next connection. */
  address: Address;

  constructor(directory: GatewayDirectory) {
    this.#directory = directory;
    this.#untried = directory.listReachable();
    this.address = this.#takeAddress(undefined);
  }

  get #addresses(): Address[] {
    return this.#directory.listReachable();
  }

  /** Whether an outage has lasted beyond more than one timeout. */
  get hasRepeatedOutage(): boolean {
    return this.#outageWaitMs > OUTAGE_THRESHOLD_MS;
  }

  /** Whether every address has failed twice since the last welcome. */
  get isExhausted(): boolean {
    return this.#failureCount >= 2 * this.#addresses.length;
  }

  /** Records a welcome, which proves that the gateway and the cluster work. */
  recordWelcome(): void {
    this.#failureCount = 0;
    this.#outageWaitMs = 0;
    this.#untried = this.#addresses.filter((address) => address !== this.address);
  }

  /** Selects another address. Returns the delay before connecting to it, in ms. */
  recordFailure(): number {
    this.address = this.#takeAddress(this.address);
    return Math.random() * Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** this.#failureCount++);
  }

  /** Records that the gateway has had no primary for outageMs. Returns whether to leave it. */
  recordOutage(outageMs: number, connectionAgeMs: number): boolean {
    if (this.#addresses.length === 1 || outageMs <= OUTAGE_THRESHOLD_MS) return false;
    if (connectionAgeMs < this.#outageWaitMs) return false;
    this.#outageWaitMs = Math.min(MAX_OUTAGE_WAIT_MS, Math.max(OUTAGE_THRESHOLD_MS, 2 * this.#outageWaitMs));
    return true;
  }

  #takeAddress(previous: Address | undefined): Address {
    if (this.#untried.length === 0) this.#untried = this.#addresses;
    let index = randomInt(this.#untried.length);
    if (this.#untried[index] === previous) index = (index + 1) % this.#untried.length;
    return this.#untried.splice(index, 1)[0] as Address;
  }
}
