import { setTimeout as sleep } from 'node:timers/promises';
import { forwardAbort } from './abort.js';
import { getErrorMessage, NotAppliedError } from './errors.js';
import { convertErrorBody, drawLimitPause, type HttpTransport, requireNodeFailure } from './http-transport.js';
import type { Id, Operation, SeatState } from './types.js';

/** A node sends a line every second, and needs up to two seconds to replace a failed replica. */
const SILENCE_TIMEOUT_MS = 5000;
const RETRY_DELAY_MS = 200;

/** The arguments of subscribe. */
export interface SubscribeOptions {
  /** first (the default, which fails if changes are gone), oldest, latest, snapshot, or a ChangeBatch.nextOffset. */
  from?: string;
  /** Selects the changes of one show, or of 1 to 256 shows. */
  show?: number | readonly number[];
  /** Selects the changes of these operations. hold includes every kind of hold. */
  operations?: readonly (Operation | 'expire')[];
  /** Selects the seats whose (show + section) mod count is index, and all administrative changes. */
  partition?: { index: number; count: number };
  /** Adds section, row and seat to the changes of seats. */
  labels?: boolean;
  /** With false, the subscription ends after the changes that were acknowledged before it began. */
  follow?: boolean;
  /** The name under which the replicas report this consumer's lag. */
  consumer?: string;
  signal?: AbortSignal;
}

/** One line of the change feed. An administrative change has no state, and the fields of its event. */
export interface Change {
  /** Absent in a snapshot. */
  offset?: string;
  snapshot?: true;
  time: string;
  operation: Operation | 'expire';
  show?: number;
  section_id?: number;
  seat_index?: number;
  section?: string;
  row?: string;
  seat?: string;
  state?: SeatState;
  expires_at?: string;
  reservation_id?: Id;
  customer_id?: Id;
  target_reservation_id?: Id;
  target_seat_index?: number;
  user_data?: string;
  /** The sales channel of the reservation. Absent for channel 0. */
  channel?: number;
  /** The sender. In an expiry or a snapshot, the creator of the reservation. Absent without TLS. */
  credential?: string;
  operation_id?: Id;
  /** The class under which the seat was held. Absent in a section without classes. */
  price_level?: string;
  allocation?: string;
  [field: string]: unknown;
}

/** Consecutive changes. A batch may be empty and only advance nextOffset. */
export interface ChangeBatch {
  changes: Change[];
  /** The from that resumes after this batch. It is undefined until the end of a snapshot. */
  nextOffset: string | undefined;
}

type Line = Partial<Change> & {
  next_offset?: string;
  end?: true;
  waiting?: true;
  gateways?: string;
  error?: string;
  message?: string;
};

function getOffsetAfter(offset: string): string {
  return offset.replace(/\d+$/, (index) => String(Number(index) + 1));
}

/** Yields the complete lines of each chunk. Only the wait for the node counts toward SILENCE_TIMEOUT_MS. */
async function* readLines(transport: HttpTransport, path: string, signal?: AbortSignal): AsyncGenerator<Line[]> {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
  let timer = startTimer();
  const unsubscribe = forwardAbort(signal, controller);
  try {
    const response = await transport.openResponse(path, controller.signal);
    let partialLine = '';
    for await (const chunk of response.setEncoding('utf8')) {
      clearTimeout(timer);
      transport.checkHistory(response); // Another call may have seen a fork.
      const lines = (partialLine + String(chunk)).split('\n');
      partialLine = lines.pop() ?? '';
      const parsedLines = lines.map((line) => JSON.parse(line) as Line);
      yield parsedLines;
      const digest = parsedLines.findLast((line) => line.gateways !== undefined)?.gateways;
      if (digest !== undefined) await transport.refreshGateways(response, digest, true);
      timer = startTimer();
    }
    throw new Error('the node has closed the stream');
  } finally {
    clearTimeout(timer);
    unsubscribe();
  }
}

/** Implements HttpClient.subscribe. */
export async function* readChanges(
  transport: HttpTransport,
  { from = 'first', follow = true, labels = false, show, operations, partition, consumer, signal }: SubscribeOptions,
): AsyncGenerator<ChangeBatch> {
  const query = new URLSearchParams({ follow: String(follow), labels: String(labels) });
  if (show !== undefined) query.set('show', String(show));
  if (operations !== undefined) query.set('operation', operations.join(','));
  if (partition !== undefined) query.set('partition', [partition.index, partition.count].join('/'));
  if (consumer !== undefined) query.set('consumer', consumer);
  let nextOffset: string | undefined;
  let hasYielded = false;
  let firstFailureTime: number | undefined;
  let denialCount = 0;
  const lastFailures = new Map<number, Error>();
  for (;;) {
    if (!signal?.aborted) await transport.discoverGateways(); // The stream may take the only permitted connection.
    const addressIndex = transport.addressIndex;
    // Without from, a node of 0.6 serves the stream too.
    if ((nextOffset ?? from) !== 'first') query.set('from', nextOffset ?? from);
    try {
      for await (const lines of readLines(transport, `/v1/changes?${query.toString()}`, signal)) {
        const changes = lines.filter((line): line is Change => line.operation !== undefined);
        const position = lines.findLast((line) => (line.offset ?? line.next_offset) !== undefined);
        const offset =
          position?.offset === undefined ? (position?.next_offset ?? nextOffset) : getOffsetAfter(position.offset);
        if (changes.length > 0 || offset !== nextOffset) {
          nextOffset = offset;
          hasYielded = true;
          yield { changes, nextOffset };
        }
        const last = lines.at(-1);
        if (last?.end) return;
        if (last?.error !== undefined) throw convertErrorBody(last);
        if (last !== undefined && (changes.length > 0 || !last.waiting)) firstFailureTime = undefined;
        denialCount = 0;
        lastFailures.clear();
      }
    } catch (error) {
      const pauseMs = drawLimitPause(error); // The node may still count the stream that has failed.
      if (hasYielded && nextOffset === undefined) {
        if (pauseMs === undefined) {
          requireNodeFailure(error, signal);
          transport.leaveNode(addressIndex);
        }
        throw new NotAppliedError('snapshot_interrupted', `the snapshot was interrupted: ${getErrorMessage(error)}`);
      }
      if (pauseMs !== undefined) {
        firstFailureTime ??= performance.now();
        if (performance.now() + pauseMs - firstFailureTime > transport.settings.requestTimeoutMs) throw error;
        await sleep(pauseMs, undefined, { signal }).catch((reason: unknown) => requireNodeFailure(reason, signal));
        continue;
      }
      const failure = requireNodeFailure(error, signal);
      transport.leaveNode(addressIndex);
      firstFailureTime ??= performance.now();
      if (failure.code === 'access_denied') denialCount++;
      const { addresses } = transport;
      const { requestTimeoutMs } = transport.settings;
      transport.followRestore(lastFailures.set(addressIndex, failure));
      await transport.probeAddresses(failure, addressIndex, signal, firstFailureTime + requestTimeoutMs);
      if (denialCount >= addresses.length || performance.now() - firstFailureTime > requestTimeoutMs) throw failure;
      await sleep(RETRY_DELAY_MS * (1 + Math.random()));
    }
  }
}
