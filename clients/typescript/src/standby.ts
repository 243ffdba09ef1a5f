import { ERROR_CODES, REPLY_STATUS_CODES } from './codes.js';
import type { Address } from './config.js';
import type { Connection, ConnectionHandler } from './connection.js';
import { drawElement, type GatewayDirectory } from './directory.js';
import { type FrameOfType, type GatewayFrame, PING_FLAGS } from './frames.js';
import type { Comparison } from './hedging.js';

// Each delay is drawn from 0.25 to 1.25 times its value, so that the clients of a gateway never connect together.
const FIRST_CONNECT_DELAY_MS = 500;
const REPLACEMENT_DELAY_MS = 20_000;
const CHECK_DELAY_MS = 20_000;
const RECHECK_DELAY_MS = 1000;
const RETURN_DELAY_MS = 20_000;
const MAX_FAILURE_EXPONENT = 6;
const MAX_DEPARTURE_EXPONENT = 4;
const MAX_EARLY_ATTEMPT_COUNT = 3;

const drawTime = (delayMs: number): number => performance.now() + delayMs * (0.25 + Math.random());

/** What a Standby needs from its session. */
export interface StandbyOwner {
  readonly id: bigint;
  readonly activeAddress: Address;
  /** Whether a request is late. */
  readonly isLate: boolean;
  openStandbyConnection(address: Address): Connection;
  /** Receives a pong that reports a primary. */
  compareGateways(pong: Omit<Comparison, 'requestAge' | 'inFlightCount'>): void;
  handleReply(reply: FrameOfType<'reply'>): void;
}

/** Keeps a connection to a second gateway, which has resumed the session and carries only pings. */
export class Standby implements ConnectionHandler {
  readonly #owner: StandbyOwner;
  readonly #directory: GatewayDirectory;
  #connection: Connection | undefined;
  #address: Address | undefined;
  /** The gateway that the session uses while all are healthy. It keeps the load even. */
  #preferredAddress: Address;
  #isReady = false;
  #hasOutage = false;
  #isRoutinePing = false;
  #pingTime: number | undefined;
  /** Infinity until a gateway has shown that it tells standby connections from working ones. */
  #maintenanceTime = Infinity;
  #returnTime = 0;
  #failureCount = 0;
  #departureCount = 0;

  constructor(owner: StandbyOwner, directory: GatewayDirectory) {
    this.#owner = owner;
    this.#directory = directory;
    this.#preferredAddress = owner.activeAddress;
  }

  /** Whether the connection can replace a lost one. */
  get isUsable(): boolean {
    return this.#isReady && !this.#hasOutage;
  }

  /** Whether there is no connection, and few attempts have failed. */
  get canOpen(): boolean {
    return (
      this.#maintenanceTime !== Infinity &&
      this.#connection === undefined &&
      this.#failureCount < MAX_EARLY_ATTEMPT_COUNT
    );
  }

  /** Records a gateways frame. Each added gateway becomes the preferred one of an equal share of the clients. */
  recordGateways(added: Address[]): void {
    if (this.#maintenanceTime === Infinity) this.#maintenanceTime = drawTime(FIRST_CONNECT_DELAY_MS);
    const all = this.#directory.listAll();
    const drawn = drawElement(all);
    if (drawn && (added.includes(drawn) || !all.includes(this.#preferredAddress))) this.#preferredAddress = drawn;
  }

  /** Opens, checks or replaces the connection when that is due. */
  maintainConnection(now: number): void {
    if (now < this.#maintenanceTime) return;
    this.#maintenanceTime = drawTime(CHECK_DELAY_MS);
    if (this.#owner.activeAddress === this.#preferredAddress && this.#departureCount > 0) this.#departureCount--;
    if (!this.#isReady || (this.#shouldReturn() && this.#address !== this.#preferredAddress)) this.replaceConnection();
    else this.sendPing(true);
  }

  /** Advances the periodic check. */
  scheduleRecheck(): void {
    this.#maintenanceTime = Math.min(this.#maintenanceTime, drawTime(RECHECK_DELAY_MS));
  }

  /** Closes the connection, if any, and opens one to the best other gateway. */
  replaceConnection(): void {
    this.close();
    const address = this.#selectAddress();
    if (address === undefined) return;
    this.#address = address;
    this.#maintenanceTime = drawTime(CHECK_DELAY_MS);
    this.#connection = this.#owner.openStandbyConnection(address);
  }

  /** Asks the gateway for its latency, unless a ping is unanswered. */
  sendPing(isRoutine = false): void {
    if (this.#isReady && this.#pingTime === undefined) {
      this.#pingTime = performance.now();
      this.#isRoutinePing = isRoutine;
      this.#connection?.sendPing(PING_FLAGS.standby);
    }
  }

  /** Returns the ready connection and its address, and keeps previous, the active one so far, instead. */
  exchangeConnection(previous: Connection | undefined): [Connection, Address] {
    const result: [Connection, Address] = [this.#connection as Connection, this.#address as Address];
    this.#address = this.#owner.activeAddress;
    if (this.#address === this.#preferredAddress) this.#postponeReturn();
    this.#connection = previous;
    this.#isReady = previous !== undefined;
    this.#pingTime = undefined;
    this.#maintenanceTime = drawTime(REPLACEMENT_DELAY_MS);
    if (previous) previous.handler = this;
    this.sendPing(); // It tells the previous gateway its new role.
    return result;
  }

  /** Follows a long outage of the active gateway. If this one has no primary either, it tries a third one. */
  stayThroughOutage(isFirstTimeout: boolean): boolean {
    if (this.#connection === undefined || this.isUsable) return false;
    if (!isFirstTimeout && this.#directory.listAll().length > 2) this.replaceConnection();
    return true;
  }

  /** Closes the connection. maintainConnection opens the next one. */
  close(): void {
    this.#connection?.destroy();
    this.#connection = this.#pingTime = undefined;
    this.#isReady = this.#hasOutage = false;
  }

  handleFrame(frame: GatewayFrame): void {
    if (frame.type === 'welcome' && frame.session === this.#owner.id) {
      this.#handleWelcome();
    } else if (frame.type === 'pong') {
      this.#handlePong(frame);
    } else if (frame.type === 'reply') {
      // It answers a copy from the time when this connection was active. Only results matter.
      const hasResults = frame.status === REPLY_STATUS_CODES.applied || frame.status === REPLY_STATUS_CODES.duplicate;
      if (hasResults) this.#owner.handleReply(frame);
    } else if (frame.type !== 'refusal' && frame.type !== 'gateways') {
      // No error ends the session: the active connection reports those that concern it.
      const isRefused = frame.type === 'error' && frame.code === ERROR_CODES.too_many_connections;
      if (isRefused) this.#failureCount = MAX_FAILURE_EXPONENT;
      this.handleFailure();
    }
  }

  handleFailure(): void {
    if (!this.#isReady && this.#address === this.#preferredAddress) this.#postponeReturn();
    if (!this.#isReady) this.#failureCount = Math.min(this.#failureCount + 1, MAX_FAILURE_EXPONENT);
    this.close();
    this.#maintenanceTime = drawTime(REPLACEMENT_DELAY_MS * 2 ** Math.max(this.#failureCount - 1, 0));
  }

  isAwaitingFrame(): boolean {
    return !this.#isReady;
  }

  #handleWelcome(): void {
    this.#isReady = true;
    this.#failureCount = 0;
    if (this.#address) this.#directory.recordWelcome(this.#address);
    if (this.#owner.isLate || this.#address === this.#preferredAddress) this.sendPing();
  }

  #handlePong({ outageMs, recentLatencyMs }: FrameOfType<'pong'>): void {
    if (recentLatencyMs === undefined || this.#pingTime === undefined) return;
    const roundTrip = performance.now() - this.#pingTime;
    this.#pingTime = undefined;
    this.#hasOutage = outageMs > 0;
    const isReturn = this.#shouldReturn() && this.#address === this.#preferredAddress;
    if (this.#hasOutage) this.scheduleRecheck();
    else
      this.#owner.compareGateways({
        roundTrip,
        recentLatency: recentLatencyMs,
        isReturn,
        isRoutine: this.#isRoutinePing,
      });
  }

  #selectAddress(): Address | undefined {
    if (this.#shouldReturn() && !this.#owner.isLate) return this.#preferredAddress;
    const isOther = (address: Address): boolean => address !== this.#owner.activeAddress;
    // Every second attempt avoids the learned gateways that have never answered.
    const candidates = this.#failureCount % 2 === 0 ? this.#directory.listAll() : this.#directory.listReachable();
    return (
      drawElement(candidates.filter((address) => isOther(address) && address !== this.#address)) ??
      drawElement(this.#directory.listAll().filter(isOther))
    );
  }

  #shouldReturn(): boolean {
    return this.#owner.activeAddress !== this.#preferredAddress && performance.now() >= this.#returnTime;
  }

  #postponeReturn(): void {
    this.#returnTime = drawTime(RETURN_DELAY_MS * 2 ** this.#departureCount);
    this.#departureCount = Math.min(this.#departureCount + 1, MAX_DEPARTURE_EXPONENT);
    const hasNeverAnswered = !this.#directory.listReachable().includes(this.#preferredAddress);
    if (hasNeverAnswered && this.#departureCount === MAX_DEPARTURE_EXPONENT) {
      this.#preferredAddress = this.#owner.activeAddress;
    }
  }
}
