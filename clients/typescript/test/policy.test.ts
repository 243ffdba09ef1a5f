import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { it } from 'node:test';
import { type Gateway, type GatewayFrame, HELLO_FLAGS } from '../src/frames.js';
import type { Connection, Link } from '../src/policy/connection.js';
import { GatewayDirectory, type GatewayEntry } from '../src/policy/directory.js';
import { ConnectionPolicy, type PolicyOwner } from '../src/policy/failover.js';
import { Jitter } from '../src/policy/timing.js';
import { parseGateway, REPOSITORY_DIRECTORY } from './support/helpers.js';

type Trace = Record<'addresses' | 'listed' | 'steps', string[]>;

const KEEP_ALIVE_INTERVAL_MS = 60_000;
const MAX_TIMEOUT_MS = 3_600_000;

/** Applies the inputs of a trace to a policy, and records the outputs. */
class TraceReplay implements PolicyOwner {
  readonly counts = { moveCount: 0, pingCount: 0, dialCount: 0 };
  readonly isCloseSent = false;
  readonly policy: ConnectionPolicy;
  readonly outputs: string[] = [];
  readonly #listed: Gateway[];
  readonly #connections: Connection[] = [];
  /** One element per pending request. */
  readonly #startTimes: number[] = [];
  #lostConnection: Connection | undefined;
  #now = 0;

  constructor({ addresses, listed }: Trace, state: number) {
    const jitter = new Jitter(() => {
      state = (75 * state + 74) % 65_537;
      return (state % 64) / 64;
    });
    const directory = new GatewayDirectory(addresses, true, jitter);
    this.policy = new ConnectionPolicy(this, directory, directory.entries[0] as GatewayEntry);
    this.#listed = listed.map(parseGateway);
  }

  get isWaiting(): boolean {
    return this.#startTimes.length > 0;
  }

  get lowestStartTime(): number | undefined {
    return this.#startTimes[0];
  }

  acceptHistory(): undefined {
    return undefined;
  }

  dial(connection: Connection): Link {
    const number = this.#connections.push(connection) - 1;
    const flags =
      HELLO_FLAGS.acceptsGateways |
      HELLO_FLAGS.acceptsTopology |
      HELLO_FLAGS.acceptsHistory |
      HELLO_FLAGS.acceptsRefusals |
      HELLO_FLAGS.acceptsLineage;
    this.outputs.push(`dial ${connection.entry.address}`);
    return {
      sendHello: (isStandby) => this.outputs.push(`hello ${number} ${flags | (isStandby ? HELLO_FLAGS.standby : 0)}`),
      sendPing: (pingFlags) => this.outputs.push(`ping ${number} ${pingFlags}`),
      close: () => connection !== this.#lostConnection && this.outputs.push(`close ${number}`),
    };
  }

  acceptWelcome(): undefined {
    return undefined;
  }

  handleActivation(link: Link): void {
    this.outputs.push(`activate ${this.#connections.findIndex((connection) => connection.link === link)}`);
    this.#startTimes.fill(this.#now);
  }

  handleRequestRefusal(): void {
    assert.fail('no trace has a refusal');
  }

  handleReply(): void {
    this.policy.refreshTime = this.#now;
    this.policy.hedging.observeLatency(this.#now, this.#now - (this.#startTimes.shift() ?? NaN));
  }

  handleDisconnection(): void {
    assert.equal(this.policy.active, undefined);
  }

  handleSessionEnd(): void {
    this.policy.finish();
    this.outputs.push('finish');
  }

  applyInput(now: number, input: string): void {
    const { policy } = this;
    const [target, event, ...values] = input.split(' ');
    const connection = this.#connections[Number(target)] as Connection;
    this.#now = now;
    this.#lostConnection = event === 'lost' ? connection : undefined;
    if (input === 'start') policy.dialGateway(now, policy.entry);
    else if (input === 'tick') policy.runTimers(now);
    else if (input === 'submit') this.#submitRequest();
    else if (event === 'lost') policy.handleLostConnection(now, connection, new Error('reset'));
    else if (event === 'connected') policy.handleConnected(now, connection);
    else for (const frame of this.#createFrames(event, values)) policy.handleFrame(now, connection, frame);
  }

  #submitRequest(): void {
    if (!this.isWaiting) this.policy.startWaiting(this.#now);
    this.#startTimes.push(this.#now);
  }

  #createFrames(event: string | undefined, values: string[]): GatewayFrame[] {
    const [first = 0, second = 0, connectionCount = 0] = values.map(Number);
    if (event === 'error') return [{ type: 'error', code: first, text: '' }];
    if (event === 'pong') return [{ type: 'pong', outageMs: first, recentLatencyMs: second }];
    if (event === 'reply')
      return [{ type: 'reply', status: 1, sequence: 0, checksum: 0n, results: Buffer.alloc(0), queueDelayMs: 0 }];
    const welcome = {
      type: 'welcome',
      clusterId: '',
      session: 7n,
      keepAliveIntervalMs: KEEP_ALIVE_INTERVAL_MS,
    } as const;
    if (values[0] === 'none') return [welcome];
    if (values[0] === 'topology') {
      return [{ type: 'topology', connectionCount, sender: this.#listed[second], gateways: this.#listed }, welcome];
    }
    const gateways = this.#listed.map(({ address }) => ({ address, zone: '' }));
    return [{ type: 'topology', connectionCount: 0, sender: undefined, gateways }, welcome];
  }
}

it('makes every decision of the Go client in the policy vectors', () => {
  const path = join(REPOSITORY_DIRECTORY, 'testdata/policy-vectors.json');
  const traces = JSON.parse(readFileSync(path, 'utf8')) as Trace[];
  assert.ok(traces.length > 0);
  for (const [number, trace] of traces.entries()) {
    const replay = new TraceReplay(trace, number);
    for (const step of trace.steps) {
      const [time, input = '', expectedOutputs, expectedTimeout] = step.split('|');
      replay.applyInput(Number(time), input);
      const outputs = replay.outputs.splice(0).join(',');
      const timeout = Math.min(replay.policy.getNextDeadline() - Number(time), MAX_TIMEOUT_MS);
      assert.ok(
        outputs === expectedOutputs && Math.abs(timeout - Number(expectedTimeout)) < 0.01,
        `trace ${number} gives ${outputs}|${timeout}, expected ${step}`,
      );
    }
  }
});

/** Returns a replay at 60 s whose connection 0 is active, and whose connection 1 waits for its welcome. */
function startStandbyDial(): TraceReplay {
  const replay = new TraceReplay({ addresses: ['g0:1', 'g1:1'], listed: ['g0:1/', 'g1:1/'], steps: [] }, 0);
  applyInputs(replay, 0, 'start', '0 connected', '0 welcome topology 0 1');
  applyInputs(replay, 60_000, 'tick', '1 connected');
  return replay;
}

/** Returns the last output. */
function applyInputs(replay: TraceReplay, now: number, ...inputs: string[]): string | undefined {
  for (const input of inputs) replay.applyInput(now, input);
  return replay.outputs.at(-1);
}

it('moves to the standby after a malformed error, and while idle in an outage', () => {
  for (const input of ['0 error 1', '0 pong 60000 0']) {
    assert.equal(applyInputs(startStandbyDial(), 60_000, '1 welcome topology 1 1', input), 'activate 1');
  }
});

it('keeps an idle connection in an outage until another gateway reports a primary', () => {
  const replay = startStandbyDial();
  applyInputs(replay, 60_000, '1 lost', '0 pong 60000 0');
  assert.equal(
    applyInputs(replay, 62_000, 'tick', '2 connected', '2 welcome topology 1 1', '2 pong 0 0'),
    'activate 2',
  );
  assert.ok(!replay.outputs.includes('close 0'));
});
