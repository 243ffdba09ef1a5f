// Times one client in a closed loop against a temporary cluster, and checks every result.
import assert from 'node:assert/strict';
import { Client, type Event } from '../src/index.js';
import { Cluster } from '../test/support/cluster.js';

const DURATION_MS = 1500;
const RUN_COUNT = 3;
const CASES = [
  [1, 1],
  [1, 64],
  [64, 1],
  [64, 64],
] as const;
const POOL = { show: 1, section: 0 };

let reservationCount = 0;

/** Each caller alternates between a request of holds with new IDs and the request that releases them. */
async function measureCase(client: Client, callerCount: number, eventCount: number) {
  const latencies: number[] = [];
  const startUsage = process.cpuUsage();
  const startTime = performance.now();
  const runCaller = async (): Promise<void> => {
    while (performance.now() - startTime < DURATION_MS) {
      const ids = Array.from({ length: eventCount }, () => (++reservationCount).toString(16).padStart(32, '0'));
      for (const operation of ['hold', 'release'] as const) {
        const events = ids.map((id): Event => ({
          operation,
          show: POOL.show,
          section: POOL.section,
          quantity: 1,
          reservationId: id,
          customerId: id,
        }));
        const sendTime = performance.now();
        const results = await client.submit(events);
        latencies.push(performance.now() - sendTime);
        assert.ok(results.every((result) => result.status === 'ok'));
      }
    }
  };
  await Promise.all(Array.from({ length: callerCount }, runCaller));
  const seconds = (performance.now() - startTime) / 1000;
  const { user, system } = process.cpuUsage(startUsage);
  latencies.sort((left, right) => left - right);
  const getPercentile = (fraction: number): number =>
    Number(latencies[Math.floor(latencies.length * fraction)]?.toFixed(2));
  return {
    callerCount,
    eventCount,
    requestsPerSecond: Math.round(latencies.length / seconds),
    p50Ms: getPercentile(0.5),
    p99Ms: getPercentile(0.99),
    cpuMicrosecondsPerRequest: Math.round((user + system) / latencies.length),
  };
}

for (const usesTls of [false, true]) {
  const cluster = await Cluster.start(usesTls);
  let client: Client | undefined;
  try {
    client = await Client.connect(cluster.getClientConfig());
    await client.applyChain([
      { operation: 'create_show', show: POOL.show },
      { operation: 'create_pool', ...POOL, value: 2 ** 20 },
    ]);
    const rows = [];
    for (let run = 0; run < RUN_COUNT; run++) {
      for (const [callerCount, eventCount] of CASES)
        rows.push({ usesTls, ...(await measureCase(client, callerCount, eventCount)) });
    }
    console.table(
      rows.sort((left, right) => left.callerCount - right.callerCount || left.eventCount - right.eventCount),
    );
  } finally {
    await client?.close();
    await cluster.stop();
  }
}
