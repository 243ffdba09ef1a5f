export { Client } from './client.js';
export { EVENT_FLAGS, OPERATION_CODES, STATUS_CODES, TABLE_CODES } from './codes.js';
export { type ErrorCode, NotAppliedError, OutcomeUnknownError, PacklogError, RejectionError } from './errors.js';
export * from './operations.js';
export type { LatencyHistogram, Statistics } from './statistics.js';
export type * from './types.js';
export { createId } from './values.js';
