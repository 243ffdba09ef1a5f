import assert from 'node:assert/strict';
import { type ChildProcess, spawn } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { once } from 'node:events';
import { closeSync, openSync } from 'node:fs';
import { mkdtemp, readdir, readFile, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import type { ClientConfig } from '../../src/index.js';
import { getErrorMessage } from '../../src/errors.js';
import { REPOSITORY_DIRECTORY, runProgram } from './helpers.js';

const NODE_COUNTS = { replica: 3, gateway: 2 };
const WATERMARK_DIRECTORY = '/dev/shm';
const HTTP_PORT_OFFSET = 3;

type NodeKind = keyof typeof NODE_COUNTS;

/** Three replicas and two gateways, each a process of a packlog binary that is built from this repository. */
export class Cluster {
  readonly #processes = new Map<string, ChildProcess>();
  // A random loopback host and base port keep concurrent clusters apart, also while a node is down.
  readonly #host = `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}`;
  readonly #basePort = randomInt(20_000, 30_000);

  private constructor(
    readonly directory: string,
    readonly usesTls: boolean,
  ) {}

  /** Returns a healthy cluster. settings are key=value pairs of the cluster file. */
  static async start(usesTls: boolean, settings: string[] = []): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), 'packlog-typescript-')), usesTls);
    try {
      await cluster.#startAllNodes(settings);
    } catch (error) {
      const logs = await Promise.all(
        [...cluster.#processes.keys()].map((name) => readFile(join(cluster.directory, `${name}.log`), 'utf8')),
      );
      await cluster.stop();
      throw new Error(`the cluster did not start: ${getErrorMessage(error)}\n${logs.join('')}`, { cause: error });
    }
    return cluster;
  }

  get #binary(): string {
    return join(this.directory, 'packlog');
  }

  /** Returns the client address of a node, or with portOffset another of its addresses. */
  getAddress(kind: NodeKind, index: number, portOffset = 1): string {
    const position = kind === 'replica' ? index : NODE_COUNTS.replica + index;
    return `${this.#host}:${this.#basePort + 10 * position + portOffset}`;
  }

  /** Returns the configuration of a client of both gateways. */
  getClientConfig(credentialName = 'admin'): ClientConfig {
    const credentialFile = join(this.directory, 'packlog-data/credentials/clients', `${credentialName}.credential`);
    return {
      addresses: [this.getAddress('gateway', 0), this.getAddress('gateway', 1)],
      credentialFile: this.usesTls ? credentialFile : undefined,
    };
  }

  /** Is getClientConfig for an HttpClient. */
  getHttpConfig(credentialName = 'admin'): ClientConfig {
    const addresses = [0, 1].map((index) => this.getAddress('gateway', index, HTTP_PORT_OFFSET));
    return { ...this.getClientConfig(credentialName), addresses };
  }

  /** Runs a packlog command against this cluster, and returns its output. */
  async runCommand(...commandArguments: string[]): Promise<string> {
    return (await runProgram(this.#binary, commandArguments, this.#processOptions)).stdout;
  }

  /** Waits until every node is healthy, and returns the index of the primary. */
  async waitUntilHealthy(): Promise<number> {
    const { primary } = JSON.parse(await this.runCommand('status', '--json', '--wait', '60s')) as { primary: unknown };
    const index = /\d+$/.exec(String(primary));
    assert.ok(index, `status reports the primary ${String(primary)}`);
    return Number(index[0]);
  }

  /** Starts or restarts a node. */
  startNode(kind: NodeKind, index: number): void {
    const name = `${kind}-${index}`;
    const log = openSync(join(this.directory, `${name}.log`), 'a');
    this.#processes.set(
      name,
      spawn(this.#binary, [kind, '--index', String(index)], { ...this.#processOptions, stdio: ['ignore', log, log] }),
    );
    closeSync(log);
  }

  /** Sends a signal to a node, and waits for its exit if the signal is SIGKILL or SIGTERM. */
  async signalNode(kind: NodeKind, index: number, signal: NodeJS.Signals): Promise<void> {
    const child = this.#processes.get(`${kind}-${index}`);
    assert.ok(child !== undefined && child.kill(signal), `${kind} ${index} is not running`);
    if (signal === 'SIGKILL' || signal === 'SIGTERM') await once(child, 'exit');
  }

  /** Kills all nodes and deletes their files. */
  async stop(): Promise<void> {
    await Promise.all(
      [...this.#processes.values()].filter((child) => child.kill('SIGKILL')).map((child) => once(child, 'exit')),
    );
    const clusterFile = await readFile(join(this.directory, 'packlog-data/cluster.toml'), 'utf8').catch(() => '');
    const clusterId = /^cluster_id = '(\w{32})'/m.exec(clusterFile)?.[1];
    // Each replica leaves a watermark file whose name has the cluster ID.
    for (const name of clusterId ? await readdir(WATERMARK_DIRECTORY) : []) {
      if (clusterId && name.includes(clusterId)) await rm(join(WATERMARK_DIRECTORY, name));
    }
    await rm(this.directory, { recursive: true });
  }

  get #processOptions(): { cwd: string; env: NodeJS.ProcessEnv } {
    const env = Object.fromEntries(Object.entries(process.env).filter(([name]) => !name.startsWith('PACKLOG_')));
    return { cwd: this.directory, env };
  }

  async #startAllNodes(settings: string[]): Promise<void> {
    await runProgram('go', ['build', '-o', this.#binary, './cmd/packlog'], { cwd: REPOSITORY_DIRECTORY });
    await this.runCommand(
      'init',
      `--replicas=${Array(NODE_COUNTS.replica).fill(this.#host).join()}`,
      `--gateways=${Array(NODE_COUNTS.gateway).fill(this.#host).join()}`,
      `--base-port=${this.#basePort}`,
      `--no-tls=${String(!this.usesTls)}`,
      ...['retention_bytes=256MiB', ...settings].map((setting) => `--set=${setting}`),
    );
    for (const kind of ['replica', 'gateway'] as const) {
      for (let index = 0; index < NODE_COUNTS[kind]; index++) this.startNode(kind, index);
    }
    await this.runCommand('bootstrap');
    await this.waitUntilHealthy();
  }
}
