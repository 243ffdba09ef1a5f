/** The code of each operation. docs/reference/protocol.md lists the fields that each one uses. */
export const OPERATION_CODES = {
  hold: 1,
  confirm: 2,
  release: 3,
  extend: 4,
  refund: 5,
  transfer: 6,
  hold_best_available: 7,
  confirm_reservation: 8,
  release_reservation: 9,
  extend_reservation: 10,
  refund_reservation: 11,
  transfer_reservation: 12,
  hold_in_show: 13,
  lookup: 32,
  lookup_reservation: 33,
  lookup_availability: 34,
  lookup_show: 35,
  scan_seats: 36,
  lookup_section_label: 37,
  lookup_seat_label: 38,
  resolve_section_label: 39,
  resolve_seat_label: 40,
  list_shows: 41,
  list_sections: 42,
  lookup_sale_settings: 48,
  lookup_allocation: 49,
  lookup_price_level: 50,
  scan_classes: 51,
  lookup_section_ranking: 52,
  create_show: 64,
  create_section: 65,
  create_pool: 66,
  set_capacity: 67,
  set_sale_state: 68,
  set_customer_limit: 69,
  set_hold_limit: 70,
  block: 71,
  unblock: 72,
  set_section_label: 73,
  set_seat_label: 74,
  delete_show: 75,
  raise_limit: 76,
  set_seat_class: 77,
  set_allocation_state: 78,
  set_allocation_capacity: 79,
  move_allocation: 80,
  set_limit_scope: 81,
  set_section_ranking: 82,
} as const;

/** The code of each event status. docs/reference/reservations.md has their meanings. */
export const STATUS_CODES = {
  ok: 1,
  repeated: 2,
  invalid_operation: 16,
  invalid_flags: 17,
  invalid_reserved_bytes: 18,
  invalid_quantity: 19,
  invalid_reservation_id: 20,
  invalid_timeout: 21,
  invalid_value: 22,
  invalid_label: 23,
  permission_denied: 24,
  linked_chain_open: 25,
  show_not_found: 26,
  section_not_found: 27,
  seat_not_found: 28,
  wrong_section_kind: 29,
  label_not_found: 30,
  limit_out_of_range: 40,
  class_not_found: 41,
  class_limit_exceeded: 42,
  linked_event_failed: 64,
  seat_held: 65,
  seat_sold: 66,
  seat_blocked: 67,
  sold_out: 68,
  temporarily_held: 69,
  no_adjacent_seats: 70,
  sale_paused: 71,
  sale_closed: 72,
  customer_limit_exceeded: 73,
  reservation_not_found: 74,
  not_owner: 75,
  hold_expired: 76,
  hold_suspended: 120,
  already_confirmed: 77,
  not_confirmed: 78,
  extension_limit_exceeded: 79,
  reservation_conflict: 80,
  customer_mismatch: 81,
  reservation_full: 82,
  capacity_in_use: 83,
  section_conflict: 84,
  label_conflict: 85,
  show_in_use: 86,
  state_full: 87,
  reservation_ended: 88,
  already_applied: 89,
  operation_id_required: 90,
  operation_id_conflict: 91,
  class_mismatch: 92,
  show_cancelled: 93,
  channel_mismatch: 94,
  reservation_id_too_old: 95,
  held_seat_limit_exceeded: 96,
  customer_id_required: 97,
  work_limit_exceeded: 100,
  show_conflict: 101,
  sale_not_closed: 102,
  show_deleted: 103,
} as const;

/** The code of each table with a limit: Event.value of raise_limit, and Result.quantity of state_full. */
export const TABLE_CODES = {
  shows: 1,
  sections: 2,
  seats: 3,
  seat_slots: 4,
  tickets: 5,
  labels: 6,
  tombstones: 7,
  sessions: 8,
  reply_cache_bytes: 9,
  idempotency_key_bytes: 10,
  ended_holds: 11,
} as const;

/** The code of each status of a whole request. */
export const REPLY_STATUS_CODES = {
  applied: 1,
  duplicate: 2,
  stale: 3,
  gap: 4,
  unknown_session: 5,
  busy: 6,
  table_full: 7,
  conflict: 8,
  malformed: 9,
} as const;

/** The code of each error frame. A client reconnects after the codes from FIRST_TRANSIENT_ERROR_CODE. */
export const ERROR_CODES = {
  malformed: 1,
  unsupported_version: 2,
  wrong_cluster: 3,
  unauthenticated: 4,
  forbidden: 5,
  session_expired: 6,
  too_many_connections: 128,
  session_table_full: 129,
  shutting_down: 130,
  timeout: 131,
  unavailable: 132,
} as const;

/** The lowest error code after which another connection may succeed. */
export const FIRST_TRANSIENT_ERROR_CODE = 128;

/** The code of each seat state. A result without a seat has the state none. */
export const SEAT_STATE_CODES = { none: 0, free: 1, held: 2, sold: 3, blocked: 4, expired: 5 } as const;

/** The code of each sale state. */
export const SALE_STATE_CODES = { open: 1, paused: 2, closed: 3, cancelled: 4 } as const;

/** The bits of Event.flags. */
export const EVENT_FLAGS = {
  linked: 1,
  createPaused: 2,
  gapBeforeSeat: 4,
  accessible: 8,
  exclusiveLine: 16,
  classNames: 32,
  oneShow: 64,
  expiredOnly: 128,
  /** In create_show and set_customer_limit: a show with a customer limit accepts holds without a customer ID. */
  allowAnonymous: 4,
  /** In set_customer_limit: it reverts allowAnonymous. */
  requireCustomerId: 128,
  /** In confirm; see voidPayment. */
  void: 128,
} as const;

/** The name of a code that a newer server defines. */
export type UnknownName = `unknown_${number}`;

/** Returns a function from a code to its name in codes. */
export function createNameLookup<Name extends string>(
  codes: Record<Name, number>,
): (code: number) => Name | UnknownName {
  const names = new Map(Object.entries<number>(codes).map(([name, code]) => [code, name as Name]));
  return (code) => names.get(code) ?? `unknown_${code}`;
}
