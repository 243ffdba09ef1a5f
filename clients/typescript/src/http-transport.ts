import { Agent, type ClientRequest, request as requestHttp, type IncomingMessage } from 'node:http';
import { Agent as TlsAgent, request as requestHttps } from 'node:https';
import { pipeline } from 'node:stream';
import { json } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { createGunzip } from 'node:zlib';
import { forwardAbort } from './abort.js';
import type { Address } from './address.js';
import { STATUS_CODES } from './codes.js';
import type { Settings } from './config.js';
import { type ErrorCode, getErrorMessage, NotAppliedError, PacklogError, RejectionError } from './errors.js';
import { type History, HistoryTracker, parseHistoryHeader } from './history.js';
import { type GatewayList, HttpDirectory } from './http-directory.js';
import { createTlsOptions } from './tls.js';
import type { RequestOptions, Status } from './types.js';

const MAX_SOCKET_COUNT = 32;
/** Node then aborts the attempt at one address of a host. Its default of 250 ms is shorter than some round trips. */
const ADDRESS_TIMEOUT_MS = 1000;
/** A node that does not answer leaves time for two others. */
const TIMED_ATTEMPT_COUNT = 3;
/** A short timeout is not divided below the time that a connection to a distant node needs. */
const MIN_CONNECT_MS = 1000;
const REFUSAL_PAUSE_MS = 1000;
/** Bounds the delay of the call that reads the list of gateways. */
const GATEWAY_LIST_TIMEOUT_MS = 1000;
/** A node of the client's cluster rejects a read with these. */
const REJECTION_STATUS_CODES = new Set([400, 404, 409, 410]);
/** Exceeds the second that a node waits for its history. A slower address counts as silent. */
const PROBE_TIMEOUT_MS = 4000;

const ERROR_CODES: Partial<Record<string, ErrorCode>> = {
  invalid_request: 'invalid_request',
  unauthenticated: 'access_denied',
  forbidden: 'access_denied',
  limit_exceeded: 'limit_exceeded',
  offset_not_retained: 'offset_not_retained',
  snapshot_interrupted: 'snapshot_interrupted',
};

/** The cause of the failure at a node that may serve the call later, as after a view change. */
class Unavailability extends Error {}

/** Returns the error for an error body of the HTTP API. */
export function convertErrorBody(body: { error?: string; message?: string; out_of_scope?: boolean }): PacklogError {
  const { error = '', message = error } = body;
  if (body.out_of_scope === true) return new NotAppliedError('forbidden', message);
  if (Object.hasOwn(STATUS_CODES, error)) return new RejectionError('lookup_show', error as Status, 0);
  if (error === 'unavailable') return new NotAppliedError('unreachable', message, { cause: new Unavailability(error) });
  return new NotAppliedError(ERROR_CODES[error] ?? 'unreachable', message);
}

/** Returns a caught value as a PacklogError, and throws it if another node would fail in the same way. */
export function requireNodeFailure(error: unknown, signal: AbortSignal | undefined): PacklogError {
  if (signal?.aborted) throw new NotAppliedError('aborted', 'the read was aborted', { cause: signal.reason });
  if (!(error instanceof PacklogError))
    return new NotAppliedError('unreachable', getErrorMessage(error), { cause: error });
  if (error.code !== 'unreachable' && error.code !== 'access_denied') throw error;
  return error;
}

/** Returns the pause after error in milliseconds if that is a limit of the credential, and otherwise undefined. */
export function drawLimitPause(error: unknown): number | undefined {
  const isLimited = error instanceof PacklogError && error.code === 'limit_exceeded';
  return isLimited ? drawRefusalPause() : undefined;
}

function drawRefusalPause(): number {
  return REFUSAL_PAUSE_MS * (1 + Math.random() / 2);
}

function isUnavailability(error: unknown): boolean {
  return error instanceof PacklogError && error.cause instanceof Unavailability;
}

/** Returns the failure that says more about the call than a transport error does. */
function findNodeAnswer(failures: readonly PacklogError[]): PacklogError | undefined {
  return failures.find(isUnavailability) ?? failures.find(({ code }) => code === 'access_denied');
}

/** The cause of the failure at a node that serves another history, or names none. */
class HistoryMismatch extends Error {
  constructor(
    readonly history: History | undefined,
    readonly clusterId: string | undefined,
  ) {
    super(`the node serves history ${history?.id ?? 'unknown'}`);
  }
}

function readJson(response: IncomingMessage): Promise<unknown> {
  const isCompressed = response.headers['content-encoding'] === 'gzip';
  return json(isCompressed ? pipeline(response, createGunzip(), () => undefined) : response);
}

/** Returns undefined unless the node's cluster has replaced the one that the request has named. */
function parseSuccessor(response: IncomingMessage): HistoryMismatch | undefined {
  const [clusterId, value] = response.headers['packlog-successor']?.toString().split(' ') ?? [];
  return value === undefined ? undefined : new HistoryMismatch(parseHistoryHeader(value), clusterId);
}

function limitConnectTime(request: ClientRequest, timeoutMs: number): void {
  request.once('socket', (socket) => {
    if (!socket.connecting) return;
    const timer = setTimeout(() => request.destroy(new Error(`no connection within ${timeoutMs} ms`)), timeoutMs);
    socket.once('connect', () => clearTimeout(timer)).once('close', () => clearTimeout(timer));
  });
}

interface SendOptions {
  address?: Address;
  closesConnection?: boolean;
  connectTimeoutMs?: number | undefined;
}

/** Sends requests to one node at a time. */
export class HttpTransport {
  readonly #agent: Agent;
  readonly #histories = new HistoryTracker();
  readonly #directory: HttpDirectory;
  readonly #sources = new WeakMap<IncomingMessage, Address>();
  #addressIndex: number;
  /** The cluster of the current history, once a node has named it. */
  #learnedClusterId: string | undefined;
  /** The running round of probeAddresses. */
  #probeRound: Promise<void> | undefined;
  #isClosed = false;

  constructor(readonly settings: Settings) {
    const options = {
      keepAlive: true,
      maxSockets: MAX_SOCKET_COUNT,
      lookup: settings.resolver.lookUp,
      autoSelectFamilyAttemptTimeout: ADDRESS_TIMEOUT_MS,
    };
    this.#agent = settings.secureContext
      ? new TlsAgent({ ...options, ...createTlsOptions(settings) })
      : new Agent(options);
    this.#directory = new HttpDirectory(settings.addresses);
    this.#addressIndex = Math.floor(Math.random() * settings.addresses.length);
  }

  /** The node that the next request uses. */
  get addressIndex(): number {
    return this.#addressIndex % this.addresses.length; // The list may have become shorter.
  }

  get addresses(): readonly Address[] {
    return this.#directory.addresses;
  }

  /**
   * Takes a result or a rejection, and reads the list of gateways from its node if digest has changed. A subscription
   * sets closesConnection, because a second connection would count toward the limit of its credential.
   */
  async refreshGateways(
    response: IncomingMessage,
    digest = response.headers['packlog-gateways'],
    closesConnection = false,
  ): Promise<void> {
    const source = this.#sources.get(response);
    if (source !== undefined && digest !== undefined)
      await this.#readGateways(source, digest.toString(), closesConnection);
  }

  /** Reads the list of gateways from the current node, unless the client has one. It keeps no connection. */
  async discoverGateways(): Promise<void> {
    const source = this.addresses[this.addressIndex];
    if (source !== undefined && !this.#directory.hasList) await this.#readGateways(source, '', true);
  }

  async #readGateways(source: Address, digest: string, closesConnection: boolean): Promise<void> {
    if (this.settings.disableDiscovery || this.settings.disableStandby) return;
    await this.#directory.refreshList(source, digest, async () => {
      const signal = AbortSignal.timeout(GATEWAY_LIST_TIMEOUT_MS);
      const options = { address: source, closesConnection };
      const response = await this.sendRequest('/v1/gateways', signal, undefined, options);
      return {
        ...((await readJson(response)) as GatewayList),
        digest: response.headers['packlog-gateways']?.toString(),
      };
    });
  }

  /** Makes later requests use the node after failedIndex, and new connections, which a load balancer can move. */
  leaveNode(failedIndex: number): void {
    for (const socket of Object.values(this.#agent.freeSockets).flat()) socket?.destroy();
    this.#addressIndex = (failedIndex + 1) % this.addresses.length;
  }

  /**
   * Takes the last failures by address index. If every address serves one other history, it moves there, as after a
   * restore, unless a fork has replaced that, and returns whether it did. A rehearsal may have only some addresses.
   */
  followRestore(failures: ReadonlyMap<number, Error>): boolean {
    const { addresses } = this;
    const mismatches = addresses.map((_, index) => {
      const cause = failures.get(index)?.cause;
      return cause instanceof HistoryMismatch ? cause : undefined;
    });
    if (this.#isClusterPinned && failures.size >= addresses.length) {
      return mismatches.some((each) => this.#followMismatch(each));
    }
    const [first] = mismatches;
    return mismatches.every((each) => each?.history?.id === first?.history?.id) && this.#followMismatch(first);
  }

  /** No rehearsal names its history to a caller that has TLS or a pinned cluster. */
  get #isClusterPinned(): boolean {
    return (this.settings.secureContext ?? this.settings.clusterId ?? this.#learnedClusterId) !== undefined;
  }

  /**
   * Takes the failure at failedIndex. If that names a history that followRestore could take although other addresses are
   * silent, it probes all concurrently, since a call has time for only three silent ones. It returns whether the client
   * has moved to that history and node. Concurrent calls share one round, which signal and deadline do not shorten.
   */
  async probeAddresses(
    { cause }: Error,
    failedIndex: number,
    signal: AbortSignal | undefined,
    deadline: number,
  ): Promise<boolean> {
    const history = cause instanceof HistoryMismatch ? cause.history : undefined;
    if (history === undefined || !this.#isClusterPinned || this.#histories.isReplaced(history)) return false;
    const previousId = this.#histories.current?.id;
    if (this.addresses.length === 1 || history.id === previousId) return false;
    const controller = new AbortController();
    const unsubscribe = forwardAbort(signal, controller);
    this.#probeRound ??= this.#runProbes().finally(() => (this.#probeRound = undefined));
    const timeout = sleep(Math.max(deadline - performance.now(), 0), undefined, { signal: controller.signal });
    await Promise.race([this.#probeRound, timeout.catch(() => undefined)]);
    controller.abort();
    unsubscribe();
    if (this.#histories.current?.id !== history.id) return false;
    this.#addressIndex = failedIndex;
    return true;
  }

  async #runProbes(): Promise<void> {
    const probes = [...new Set(this.addresses)].map((address) => ({ address, controller: new AbortController() }));
    const abortProbes = () => probes.forEach(({ controller }) => controller.abort());
    const timer = setTimeout(abortProbes, PROBE_TIMEOUT_MS);
    try {
      await Promise.any(
        probes.map(async ({ address, controller }) => {
          const options = { address, closesConnection: true };
          (await this.sendRequest('/v1/gateways', controller.signal, undefined, options)).destroy();
        }),
      );
    } catch (error) {
      const causes = ((error as AggregateError).errors as Error[]).map((failure) => failure.cause ?? failure);
      if (!this.#isClosed) causes.some((cause) => cause instanceof HistoryMismatch && this.#followMismatch(cause));
    } finally {
      clearTimeout(timer);
      abortProbes();
    }
  }

  #followMismatch(mismatch: HistoryMismatch | undefined): boolean {
    if (mismatch?.history === undefined || !this.#adoptHistory(mismatch.history, false)) return false;
    this.#learnedClusterId = mismatch.clusterId ?? this.#learnedClusterId;
    return true;
  }

  /** Takes the failure at one node. If that serves another history, it follows a restore after a round of reads. */
  async searchHistory({ cause }: Error, signal: AbortSignal | undefined): Promise<void> {
    if (cause instanceof HistoryMismatch) await this.fetchJson('/v1/gateways', { signal }).catch(() => undefined);
  }

  /** Follows a fork, or destroys response and throws if it belongs to another history. */
  checkHistory(response: IncomingMessage): void {
    const history = parseHistoryHeader(response.headers['packlog-history']);
    const { current } = this.#histories;
    const clusterId = response.headers['packlog-cluster']?.toString();
    const successor = this.settings.clusterId === undefined ? parseSuccessor(response) : undefined;
    // Only an error may lack the header, such as that of a proxy or a starting node.
    const isAccepted = history
      ? this.#adoptHistory(history, true)
      : current === undefined || response.statusCode !== 200;
    if (isAccepted && successor === undefined) {
      this.#learnedClusterId ??= clusterId;
      return;
    }
    response.destroy();
    const cause = successor ?? new HistoryMismatch(history, clusterId);
    const message = `${cause.message}; expected ${String(current?.id)}`;
    throw response.statusCode === 421 ? new NotAppliedError('unreachable', message, { cause }) : cause;
  }

  #adoptHistory(history: History, hasService: boolean): boolean {
    const previousId = this.#histories.current?.id ?? history.id;
    if (this.#histories.adoptHistory(history, hasService) !== undefined) return false;
    if (previousId !== history.id) setImmediate(this.settings.onHistoryChange, previousId, history.id);
    return true;
  }

  /** Closes every connection. */
  close(): void {
    this.#isClosed = true;
    this.#agent.destroy();
  }

  /** Returns the body of a successful response. After a limit or an outage it retries within the timeout. */
  async fetchJson(path: string, { signal, timeoutMs }: RequestOptions = {}): Promise<unknown> {
    const totalMs = timeoutMs ?? this.settings.requestTimeoutMs;
    const deadline = performance.now() + totalMs;
    for (;;) {
      try {
        return await this.#fetchFromAnyNode(path, signal, totalMs, deadline);
      } catch (error) {
        const pauseMs = isUnavailability(error) ? drawRefusalPause() : drawLimitPause(error);
        if (pauseMs === undefined || performance.now() + pauseMs >= deadline) throw error;
        await sleep(pauseMs, undefined, { signal }).catch((reason: unknown) => requireNodeFailure(reason, signal));
      }
    }
  }

  /** Tries each node once, and once more after a restore. */
  async #fetchFromAnyNode(
    path: string,
    signal: AbortSignal | undefined,
    totalMs: number,
    deadline: number,
  ): Promise<unknown> {
    const { addresses } = this;
    const connectMs = Math.ceil(Math.max(totalMs / Math.min(addresses.length, TIMED_ATTEMPT_COUNT), MIN_CONNECT_MS));
    const failures: PacklogError[] = [];
    const lastFailures = new Map<number, Error>();
    for (let attemptCount = 1; ; attemptCount++) {
      const index = this.addressIndex;
      const attemptMs = Math.min(
        totalMs / Math.min(this.settings.addresses.length, TIMED_ATTEMPT_COUNT),
        deadline - performance.now(),
      );
      const controller = new AbortController();
      const timer = setTimeout(() => controller.abort(), Math.ceil(attemptMs) + 1);
      const unsubscribe = forwardAbort(signal, controller);
      try {
        const response = await this.openResponse(
          path,
          controller.signal,
          connectMs < attemptMs ? connectMs : undefined,
        );
        const body = await readJson(response);
        await this.refreshGateways(response);
        return body;
      } catch (error) {
        const failure = requireNodeFailure(error, signal);
        this.leaveNode(index);
        if (await this.probeAddresses(failure, index, signal, deadline)) {
          return await this.#fetchFromAnyNode(path, signal, totalMs, deadline);
        }
        if (performance.now() >= deadline) {
          const answer = findNodeAnswer(failures);
          if (answer?.code === 'access_denied') throw answer;
          throw new NotAppliedError('timeout', `no answer within ${totalMs} ms`);
        }
        failures.push(failure);
        lastFailures.set(index, failure);
        const isRoundFinal = attemptCount === addresses.length && !this.followRestore(lastFailures);
        if (isRoundFinal || attemptCount === 2 * addresses.length) throw findNodeAnswer(failures) ?? failure;
      } finally {
        clearTimeout(timer);
        unsubscribe();
      }
    }
  }

  /** Returns a response with the status 200 from the current node. */
  async openResponse(path: string, signal: AbortSignal, connectTimeoutMs?: number): Promise<IncomingMessage> {
    const address = this.addresses[this.addressIndex];
    const response = await this.sendRequest(path, signal, undefined, { connectTimeoutMs });
    if (response.statusCode === 200) return response;
    const body = await json(response).catch(() => undefined);
    if (REJECTION_STATUS_CODES.has(response.statusCode ?? 0)) await this.refreshGateways(response);
    throw convertErrorBody(
      body ?? { message: `${String(address?.text)} answered with status ${String(response.statusCode)}` },
    );
  }

  /** Sends a GET, or a POST of body, by default to the current node. */
  async sendRequest(
    path: string,
    signal: AbortSignal,
    body?: string | Uint8Array,
    { address = this.addresses[this.addressIndex], closesConnection, connectTimeoutMs }: SendOptions = {},
  ): Promise<IncomingMessage> {
    if (this.#isClosed) throw new NotAppliedError('closed', 'the client is closed');
    const { clusterId = this.#learnedClusterId, secureContext, token } = this.settings;
    const headers: Record<string, string> = { authorization: `Bearer ${token}`, 'accept-encoding': 'gzip' };
    if (closesConnection) headers.connection = 'close';
    if (clusterId !== undefined) headers['packlog-cluster'] = clusterId;
    if (this.#histories.current) headers['packlog-history'] = this.#histories.current.id;
    const options = { host: address?.host, port: address?.port, path, headers, signal, agent: this.#agent };
    const method = body === undefined ? 'GET' : 'POST';
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const request = (secureContext ? requestHttps : requestHttp)({ ...options, method }, resolve);
      if (connectTimeoutMs !== undefined) limitConnectTime(request, connectTimeoutMs);
      request.on('error', reject).end(body);
    });
    this.checkHistory(response);
    if (address !== undefined) this.#sources.set(response, address);
    return response;
  }
}
