import type { OPERATION_CODES, SALE_STATE_CODES, SEAT_STATE_CODES, STATUS_CODES, UnknownName } from './codes.js';

/** The name of an operation. */
export type Operation = keyof typeof OPERATION_CODES;
/** The status of one event: ok, repeated and already_applied are successes, and all others are rejections. */
export type Status = keyof typeof STATUS_CODES | UnknownName;
/** The state of a seat. */
export type SeatState = keyof typeof SEAT_STATE_CODES | UnknownName;
/** The state of a show's sale. */
export type SaleState = keyof typeof SALE_STATE_CODES;
/** A 16-byte ID as 32 hexadecimal digits or a UUID. The client returns 32 lowercase digits. */
export type Id = string;

/** One section of one show. */
export interface SectionKey {
  show: number;
  section: number;
}

/** One seat. In a pool, seat numbers the tickets within the reservation, usually from 0. */
export interface SeatKey extends SectionKey {
  seat: number;
}

/** 1 to 64 consecutive seats, from the index seat. */
export interface Seats extends SeatKey {
  quantity: number;
}

/** Describes a seat, or selects seats. A name has 1 to 16 bytes of UTF-8. */
export interface SeatClass {
  /** A selection without it takes the public allocation. */
  allocation?: string;
  /** A selection without it takes every price level. */
  priceLevel?: string;
  /** Selects only accessible seats. Without it, best available selects none of them. */
  accessible?: boolean;
}

/** What only hold_in_show selects by. */
export interface ShowSelection {
  /** Replaces priceLevel. All seats have the same one of these levels. */
  priceLevels?: readonly string[];
  /** The first and the last section ID to search. */
  sectionRange?: readonly [number, number];
  /** Searches only the sections of this group. It excludes sectionRange. */
  sectionGroup?: string;
}

/** One operation with its arguments. An absent field is zero. */
export interface Event extends Partial<Seats>, SeatClass, ShowSelection {
  operation: Operation;
  /** A combination of EVENT_FLAGS. */
  flags?: number;
  timeoutSeconds?: number;
  value?: number;
  /** The attempt number of a hold. It replaces value. */
  attempt?: number;
  reservationId?: Id;
  customerId?: Id;
  /** At most 32 bytes, padded with zero bytes. */
  userData?: Uint8Array;
  targetReservationId?: Id;
  /** Identifies a sales operation other than a hold, which its reservation then applies once. */
  operationId?: Id;
  /** At most 48 bytes of UTF-8. It occupies the bytes of userData and targetReservationId. */
  label?: string;
  /** The target of move_allocation. */
  targetAllocation?: string;
}

/** The result of one event. A rejection sets only status and sequence. */
export interface Result {
  status: Status;
  state: SeatState;
  quantity: number;
  seat: number;
  /** The number of events executed before this request, modulo 2^32. */
  sequence: number;
  /** Unix seconds, or 0 if the seat is not held. */
  expiresAt: number;
  /** The 16 bytes that a lookup returns, as 32 hexadecimal digits. */
  payload: string;
}

/** Bounds the wait for one request. */
export interface RequestOptions {
  /** Abandons the request when it aborts. */
  signal?: AbortSignal | undefined;
  /** Replaces ClientConfig.requestTimeoutMs for this request. */
  timeoutMs?: number | undefined;
}

/** The content of a credential file. */
export interface Credential {
  /** The PEM certificate of the cluster's authority. */
  authority: string;
  token: string;
  /** The hexadecimal serial numbers of the node certificates to which the token must not be sent. */
  revoked_certificates?: readonly string[] | undefined;
  /** Entries of the form "NODE before TIME", which revoke the node's certificates with an earlier start of validity. */
  revoked_ranges?: readonly string[] | undefined;
}

/** The settings of a Client. */
export interface ClientConfig {
  /** The client addresses of gateways or replicas, as host:port or [IPv6]:port. */
  addresses: readonly string[];
  /** The path of a credential file from packlog init. It enables TLS. */
  credentialFile?: string | undefined;
  /** The alternative to credentialFile. */
  credential?: Credential | undefined;
  /** The only cluster to accept. By default, the first one that answers. */
  clusterId?: Id | undefined;
  /** The timeout of connect and of each request, with all retries. The default is 30,000. */
  requestTimeoutMs?: number | undefined;
  /** The limit of queued plus in-flight requests; further ones fail with queue_full. The default is 16,384. */
  maxPendingCount?: number | undefined;
  /** Use only addresses, and none of the other gateways that the cluster lists. */
  disableDiscovery?: boolean;
  /** Keep no connection to a second gateway, so a slow one delays requests by seconds. It implies disableDiscovery. */
  disableStandby?: boolean;
  /** Called when the client moves to another history, which may lack acknowledged requests. The default warns. */
  onHistoryChange?: (previousId: string, currentId: string) => void;
}
