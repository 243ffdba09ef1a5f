import { type Address, parseAddress } from './address.js';

const REFRESH_INTERVAL_MS = 2000;

/** The body of GET /v1/gateways. */
export interface GatewayList {
  own_address: string;
  gateways: { address: string }[];
}

/**
 * The configured addresses of an HttpClient, followed by the other gateways that its cluster has listed. A call has time
 * for three silent addresses, and a firewall may hide the learned ones, so a configured one recurs after every two.
 */
export class HttpDirectory {
  addresses: readonly Address[];
  readonly #configured: readonly Address[];
  #digest: string | undefined;
  #refreshTime = -Infinity;

  constructor(configured: readonly Address[]) {
    this.addresses = this.#configured = configured;
  }

  get hasList(): boolean {
    return this.#digest !== undefined;
  }

  /**
   * Takes the digest of the list at source. If that has changed, it reads the list, at most every 2 s. fetchList may add
   * the digest of its response.
   */
  async refreshList(
    source: Address,
    digest: string,
    fetchList: () => Promise<GatewayList & { digest?: string | undefined }>,
  ): Promise<void> {
    if (digest === this.#digest || performance.now() < this.#refreshTime) return;
    this.#refreshTime = performance.now() + REFRESH_INTERVAL_MS;
    try {
      const list = await fetchList();
      const learned = list.gateways
        .filter(({ address }) => !this.#configured.some(({ text }) => text === address))
        .flatMap(({ address }, index) => {
          const configured = this.#configured[(index / 2 - 1) % this.#configured.length];
          return index > 0 && index % 2 === 0 && configured
            ? [configured, parseAddress(address)]
            : [parseAddress(address)];
        });
      // Otherwise a proxy or NAT may hide the listed addresses.
      if (list.own_address === source.text) this.addresses = [...this.#configured, ...learned];
      this.#digest = list.digest ?? digest;
    } catch {
      // The next response with this digest repeats the read.
    }
  }
}
