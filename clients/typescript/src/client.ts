import { subscribeToAbort } from './abort.js';
import { ReplyHasher } from './checksum.js';
import { loadSettings, type Settings } from './config.js';
import { getErrorMessage, NotAppliedError, PacklogError } from './errors.js';
import { encodeEvents } from './events.js';
import { Operations, type Replacement, type SubmitFunction } from './operations.js';
import { isUrgent } from './overload.js';
import { Request, Session } from './session.js';
import type { Statistics } from './statistics.js';
import type { ClientConfig, Event, RequestOptions, Result } from './types.js';
import { checkInteger, createValueError, MAX_TIMEOUT_MS } from './values.js';

const DEFAULT_CLOSE_TIMEOUT_MS = 2000;

function createAbortError(signal: AbortSignal): PacklogError {
  return new PacklogError('aborted', getErrorMessage(signal.reason), { cause: signal.reason });
}

/**
 * One session. Concurrent requests are pipelined and applied in the order of the calls.
 * It resends through lost connections, gateway failures and view changes. It keeps the process alive until close.
 */
export class Client extends Operations {
  readonly #settings: Settings;
  readonly #session: Session;
  #closePromise: Promise<void> | undefined;

  private constructor(settings: Settings, hasher: ReplyHasher) {
    super();
    this.#settings = settings;
    this.#session = new Session(settings, hasher);
  }

  /**
   * Returns a client that connects in the background without limit, for a process that starts during an outage.
   * It stops only if every gateway refuses it, for example its credential.
   */
  static async create(config: ClientConfig): Promise<Client> {
    return new Client(await loadSettings(config), await ReplyHasher.create());
  }

  /**
   * Returns a client once its session is registered. It retries through an overload or an outage until the timeout.
   * It throws a PacklogError earlier for a refused credential, or if every address has twice shown a wrong
   * configuration, such as a closed port or another certificate.
   */
  static async connect(config: ClientConfig, options: RequestOptions = {}): Promise<Client> {
    const client = await Client.create(config);
    const session = client.#session;
    let cancelDeadline: (() => void) | undefined;
    try {
      const timeoutMs = client.#checkOptions(options);
      await new Promise<void>((resolve, reject) => {
        cancelDeadline = client.#startDeadline(timeoutMs, options.signal, reject);
        session.onConnect = (error) => (error === undefined ? resolve() : reject(error));
      });
      return client;
    } catch (error) {
      const reason = error instanceof PacklogError ? error : new PacklogError('invalid_config', getErrorMessage(error));
      session.stop(reason);
      throw reason;
    } finally {
      session.onConnect = undefined;
      cancelDeadline?.();
    }
  }

  /**
   * Sends 1 to 64 events as one request, and returns one result each. A rejection is a result.
   * It fails only with NotAppliedError or OutcomeUnknownError.
   */
  override submit(events: readonly Event[], options: RequestOptions = {}): Promise<Result[]> {
    return this.#submitRequest(events, options);
  }

  protected override async runSequence<Outcome>(
    sendRequests: (submit: SubmitFunction) => Promise<Outcome>,
    { signal, timeoutMs }: RequestOptions = {},
  ): Promise<Outcome> {
    const barrier = Symbol();
    try {
      return await sendRequests((events, replacement) =>
        this.#submitRequest(events, { signal, timeoutMs }, barrier, replacement),
      );
    } finally {
      this.#session.releaseBarrier(barrier);
    }
  }

  #submitRequest(
    events: readonly Event[],
    options: RequestOptions,
    barrier?: symbol,
    replacement?: Replacement,
  ): Promise<Result[]> {
    const session = this.#session;
    let bytes: Buffer;
    let replacementBytes: Buffer;
    let timeoutMs: number;
    try {
      timeoutMs = this.#checkOptions(options);
      bytes = encodeEvents(events);
      replacementBytes = replacement ? encodeEvents(replacement.events) : bytes;
      if (!session.isActiveBarrier(barrier)) this.#checkCapacity(bytes);
    } catch (error) {
      const { code, cause } =
        error instanceof PacklogError ? error : { code: 'invalid_request' as const, cause: error };
      return Promise.reject(new NotAppliedError(code, `not applied: ${getErrorMessage(error)}`, { cause }));
    }
    return new Promise((resolve, reject) => {
      const cancelDeadline = this.#startDeadline(timeoutMs, options.signal, (reason) =>
        session.failRequest(request, reason),
      );
      const request = new Request(bytes, timeoutMs, (outcome) => {
        cancelDeadline();
        if (outcome instanceof PacklogError) reject(outcome);
        else resolve(outcome);
      });
      request.barrier = barrier;
      if (replacement) {
        request.onDequeue = () => {
          replacement.isUsed = replacement.isSufficient();
          if (replacement.isUsed) [request.events, request.barrier] = [replacementBytes, undefined];
        };
      }
      session.addRequest(request);
    });
  }

  /**
   * Refuses new requests, waits for the pending ones and deletes the session. After timeoutMs it fails
   * the remaining requests and disconnects. Further calls wait for the first one.
   */
  async close(timeoutMs = DEFAULT_CLOSE_TIMEOUT_MS): Promise<void> {
    await (this.#closePromise ??= this.#session.close(checkInteger('timeoutMs', timeoutMs, 0, MAX_TIMEOUT_MS)));
  }

  /** Returns the latency that the callers have seen, and what the client has done to hide faults. */
  getStatistics(): Statistics {
    return this.#session.getStatistics();
  }

  /** Returns the timeout of options, or throws if they are invalid or aborted. */
  #checkOptions({ signal, timeoutMs = this.#settings.requestTimeoutMs }: RequestOptions): number {
    if (signal !== undefined && typeof signal.addEventListener !== 'function') {
      throw createValueError('signal', signal, 'an AbortSignal');
    }
    if (signal?.aborted) throw createAbortError(signal);
    return checkInteger('timeoutMs', Math.ceil(timeoutMs), 1, MAX_TIMEOUT_MS);
  }

  #checkCapacity(events: Buffer): void {
    const { stopReason, pendingCount } = this.#session;
    if (stopReason !== undefined) throw stopReason;
    if (pendingCount >= this.#settings.maxPendingCount * (isUrgent(events) ? 2 : 1)) {
      throw new PacklogError(
        'queue_full',
        `${pendingCount} requests are pending, and maxPendingCount is ${this.#settings.maxPendingCount}`,
      );
    }
  }

  /** Calls onExpiry at the timeout or the abort, and returns the function that cancels both. */
  #startDeadline(
    timeoutMs: number,
    signal: AbortSignal | undefined,
    onExpiry: (reason: PacklogError) => void,
  ): () => void {
    let immediate: NodeJS.Immediate | undefined;
    // An immediate follows the reading of the sockets, so a reply that has arrived is delivered.
    const timer = setTimeout(() => {
      immediate = setImmediate(() => onExpiry(this.#session.createTimeoutError(timeoutMs)));
    }, timeoutMs);
    const unsubscribe = signal && subscribeToAbort(signal, () => onExpiry(createAbortError(signal)));
    return () => {
      clearTimeout(timer);
      clearImmediate(immediate);
      unsubscribe?.();
    };
  }
}
