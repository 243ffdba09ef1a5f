import { loadSettings } from './config.js';
import { HttpTransport } from './http-transport.js';
import { encodeImportQuery, type ImportParameters, type ImportResult, postManifest } from './manifest-import.js';
import { decodeSeatMap, type Layout, type SeatMap, type SeatMapBody, type ShowAvailability } from './seat-map.js';
import { type ChangeBatch, readChanges, type SubscribeOptions } from './subscription.js';
import type { ClientConfig, Id, RequestOptions, SeatState } from './types.js';

export type { ImportParameters, ImportResult };

const PAGE_SIZE = 1000;
const MAX_LIST_ATTEMPT_COUNT = 3;

interface PageBody {
  reservations: ListedReservation[];
  next_cursor?: string;
}

/** A held or sold seat of a listed reservation. */
export interface ListedTicket {
  show: number;
  section_id: number;
  seat_index: number;
  section?: string;
  row?: string;
  seat?: string;
  state: SeatState;
  expires_at?: string;
  user_data?: string;
}

/** A reservation with the tickets that a list selects, oldest first. */
export interface ListedReservation {
  reservation_id: Id;
  customer_id?: Id;
  tickets: ListedTicket[];
}

/** Calls the HTTP API for seat maps, lists of reservations, the change feed and imports. It needs no session. */
export class HttpClient {
  readonly #transport: HttpTransport;

  private constructor(transport: HttpTransport) {
    this.#transport = transport;
  }

  /** Returns a client for the nodes whose http_address values are config.addresses. */
  static async create(
    config: Pick<
      ClientConfig,
      | 'addresses'
      | 'clusterId'
      | 'credential'
      | 'credentialFile'
      | 'requestTimeoutMs'
      | 'onHistoryChange'
      | 'disableDiscovery'
    >,
  ): Promise<HttpClient> {
    return new HttpClient(new HttpTransport(await loadSettings(config)));
  }

  /** Reads the state of every seat of a show. It may lack the writes of the last max_staleness_ms. */
  async getSeatMap(show: number, options?: RequestOptions): Promise<SeatMap> {
    return decodeSeatMap((await this.#transport.fetchJson(getShowPath(show, 'seat-map'), options)) as SeatMapBody);
  }

  /** Is getSeatMap, but transfers only the changes since previous if the node still has that map. */
  async refreshSeatMap(previous: SeatMap, options?: RequestOptions): Promise<SeatMap> {
    const path = getShowPath(previous.show, `seat-map?since=${encodeURIComponent(previous.offset)}`);
    return decodeSeatMap((await this.#transport.fetchJson(path, options)) as SeatMapBody, previous);
  }

  /** Reads the counts of a show by section and class. They may be as old as a seat map. */
  async getShowAvailability(show: number, options?: RequestOptions): Promise<ShowAvailability> {
    return (await this.#transport.fetchJson(getShowPath(show, 'availability'), options)) as ShowAvailability;
  }

  /** Reads the rows, aisles and labels of a show. It may lack the writes of the last 10 seconds. */
  async getLayout(show: number, options?: RequestOptions): Promise<Layout> {
    return (await this.#transport.fetchJson(getShowPath(show, 'layout'), options)) as Layout;
  }

  /** Yields the reservations with their tickets in a show. It needs the consumer or admin role. */
  listReservations(show: number, options?: RequestOptions): AsyncGenerator<ListedReservation> {
    return this.#readPages(getShowPath(show, 'reservations'), options);
  }

  /** Yields the reservations of a customer with their tickets. */
  listTickets(customerId: Id, options?: RequestOptions): AsyncGenerator<ListedReservation> {
    return this.#readPages(`/v1/customers/${encodeURIComponent(customerId)}/tickets`, options);
  }

  /**
   * Yields committed changes in log order, without a gap or a duplicate, and moves to another node when its own
   * fails. It needs the consumer or admin role.
   */
  subscribe(options: SubscribeOptions = {}): AsyncGenerator<ChangeBatch> {
    return readChanges(this.#transport, options);
  }

  /** Loads a CSV manifest into a show. It needs the admin role. A failed import may be partly applied; repeat it. */
  importManifest(
    show: number,
    manifest: string | Uint8Array,
    parameters: ImportParameters = {},
    options?: RequestOptions,
  ): Promise<ImportResult> {
    const query = encodeImportQuery(parameters);
    return postManifest(this.#transport, getShowPath(show, `manifest?${query}`), manifest, options);
  }

  /** Closes every connection. Running calls fail. */
  close(): void {
    this.#transport.close();
  }

  /** Reads all pages of a snapshot before it yields, because it starts again if a later page fails. */
  async *#readPages(path: string, options: RequestOptions | undefined): AsyncGenerator<ListedReservation> {
    for (let attemptCount = 1; ; attemptCount++) {
      const pages: ListedReservation[][] = [];
      try {
        for (let cursor: string | undefined = 'snapshot'; cursor !== undefined;) {
          const query = `?limit=${PAGE_SIZE}&cursor=${cursor}`;
          const page = (await this.#transport.fetchJson(path + query, options)) as PageBody;
          pages.push(page.reservations);
          cursor = page.next_cursor;
        }
      } catch (error) {
        if (pages.length === 0 || attemptCount >= MAX_LIST_ATTEMPT_COUNT) throw error;
        continue;
      }
      for (const page of pages) yield* page;
      return;
    }
  }
}

function getShowPath(show: number, resource: string): string {
  return `/v1/shows/${encodeURIComponent(show)}/${resource}`;
}
