import type { Operation, Status } from './types.js';

/** The reason of a failure. The README explains each code. */
export type ErrorCode =
  | 'rejected'
  | 'timeout'
  | 'aborted'
  | 'queue_full'
  | 'overloaded'
  | 'invalid_request'
  | 'invalid_reply'
  | 'session_expired'
  | 'access_denied'
  | 'limit_exceeded'
  | 'forbidden'
  | 'incompatible'
  | 'unreachable'
  | 'invalid_config'
  | 'offset_not_retained'
  | 'snapshot_interrupted'
  | 'closed';

/** The base of the client's errors. A request fails only with NotAppliedError or OutcomeUnknownError. */
export class PacklogError extends Error {
  override name = 'PacklogError';

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: { cause?: unknown },
  ) {
    super(message, options?.cause === undefined ? undefined : { cause: options.cause });
  }
}

/** The request has no effect and never will. */
export class NotAppliedError extends PacklogError {
  override name = 'NotAppliedError';
}

/**
 * The request is applied once or never, and never after a later request of the same client.
 * Repeat it with the same reservation ID, or read the reservation.
 */
export class OutcomeUnknownError extends PacklogError {
  override name = 'OutcomeUnknownError';
}

/** The cluster rejected the event at eventIndex, and with it the rest of its chain. */
export class RejectionError extends NotAppliedError {
  override name = 'RejectionError';

  constructor(
    readonly operation: Operation,
    readonly status: Status,
    readonly eventIndex: number,
    /** The table that has caused the status state_full. */
    readonly fullTable?: string,
  ) {
    super('rejected', `${operation} rejected with ${status}${fullTable === undefined ? '' : ` of table ${fullTable}`}`);
  }
}

/** Returns the message of a caught value. */
export function getErrorMessage(error: unknown): string {
  if (error instanceof AggregateError) return error.errors.map(getErrorMessage).join('; ');
  return error instanceof Error ? error.message : String(error);
}
