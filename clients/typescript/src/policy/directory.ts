import type { Gateway } from '../frames.js';
import type { Jitter } from './timing.js';

/** Bounds a round: the attempts, each at another gateway, after which the backoff grows. */
export const MAX_ROUND_SIZE = 8;
const MAX_LEARNED_COUNT = 2048;

/** Reasons to avoid a gateway. Each outweighs all lower ones. */
export const PENALTIES = {
  notPreferred: 1,
  unverified: 2,
  sameZone: 4,
  recentFailure: 8,
  connected: 16,
  restoreChecked: 32,
  excluded: 64,
};

/** A configured or a learned gateway. */
export interface GatewayEntry extends Gateway {
  isLearned: boolean;
  /** False for a learned gateway that the cluster no longer lists. */
  isCurrent: boolean;
  /** False for a learned gateway until it has sent a welcome. This host may not reach it. */
  isVerified: boolean;
  /** The directory's additionCount when the gateway last became current. */
  additionNumber: number;
}

/** The configured gateways, followed by those that the cluster has listed. */
export class GatewayDirectory {
  readonly entries: GatewayEntry[];
  hasSeenWelcome = false;
  /** The number of times that a gateway has become current. */
  additionCount: number;
  readonly #maxEntryCount: number;
  #listed: Gateway[] = [];
  /** Whether the dialed address is neither the sender's nor in #listed: a load balancer or NAT is in between. */
  #isProxied = false;

  constructor(
    addresses: readonly string[],
    learnsGateways: boolean,
    readonly jitter: Jitter,
  ) {
    const configured = { zone: '', isLearned: false, isCurrent: true, isVerified: true };
    this.entries = addresses.map((address, additionNumber) => ({ address, additionNumber, ...configured }));
    this.additionCount = addresses.length;
    this.#maxEntryCount = addresses.length + (learnsGateways ? MAX_LEARNED_COUNT : 0);
  }

  /** Whether two connections to one address may reach different gateways. */
  get mayBeBalanced(): boolean {
    return this.#isProxied && this.#listed.length > 1;
  }

  get hasSeveralZones(): boolean {
    return this.#listed.some(({ zone }) => zone !== this.#listed[0]?.zone);
  }

  /** Returns the number of gateways that a dial may reach. A load balancer may select one several times. */
  countChoices(): number {
    const count = this.entries.filter(({ isCurrent }) => isCurrent).length;
    return this.mayBeBalanced ? Math.max(count, MAX_ROUND_SIZE) : count;
  }

  /**
   * Adopts the list that sender has sent through source. Behind a proxy, its addresses may be unreachable or name
   * other hosts. The list omits its sender if that is a learner or leaves.
   */
  learnGateways(listed: Gateway[], source: GatewayEntry, sender?: Gateway): void {
    this.#listed = listed;
    const isDialed = (gateway?: Gateway) => gateway?.address === source.address;
    this.#isProxied = !listed.some(isDialed) && (listed.length === 0 || !isDialed(sender));
    if (this.#isProxied) return;
    const addresses = new Set(listed.map(({ address }) => address));
    for (const entry of this.entries) entry.isCurrent &&= !entry.isLearned || addresses.has(entry.address);
    for (const gateway of listed) {
      const entry = this.entries.find(({ address }) => address === gateway.address);
      if (entry !== undefined) {
        entry.zone = gateway.zone;
        if (!entry.isCurrent) entry.additionNumber = this.additionCount++;
        entry.isCurrent = true;
      } else if (this.entries.length < this.#maxEntryCount) {
        const additionNumber = this.additionCount++;
        this.entries.push({ ...gateway, isLearned: true, isCurrent: true, isVerified: false, additionNumber });
      }
    }
  }

  /** Returns a random one of the current gateways with the lowest penalty, or undefined if all are excluded. */
  drawGateway(getPenalty: (entry: GatewayEntry) => number): GatewayEntry | undefined {
    let selected: GatewayEntry | undefined;
    let lowest = PENALTIES.excluded - 1;
    let tieCount = 0;
    for (const entry of this.entries) {
      const penalty = getPenalty(entry);
      if (!entry.isCurrent || penalty > lowest) continue;
      tieCount = penalty < lowest ? 1 : tieCount + 1;
      lowest = penalty;
      if (this.jitter.drawOneIn(tieCount)) selected = entry;
    }
    return selected;
  }
}
