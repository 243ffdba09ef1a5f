const BUCKET_COUNT = 22;
const FIRST_UPPER_BOUND_MS = 0.016;

/** Counts latencies in buckets whose upper bounds double from 16 µs to about 17 s. The last bucket is unbounded. */
export class LatencyHistogram {
  counts = new Array<number>(BUCKET_COUNT).fill(0);
  sumMs = 0;
  maxMs = 0;

  addLatency(latencyMs: number): void {
    const exponent = Math.ceil(Math.log2(Math.max(latencyMs / FIRST_UPPER_BOUND_MS, 1)));
    const index = Math.min(exponent, BUCKET_COUNT - 1);
    this.counts[index] = (this.counts[index] ?? 0) + 1;
    this.sumMs += latencyMs;
    this.maxMs = Math.max(this.maxMs, latencyMs);
  }

  /** Returns the number of latencies. */
  getCount(): number {
    return this.counts.reduce((sum, count) => sum + count, 0);
  }

  /** Returns the highest latency that the bucket can hold. For the last bucket that is maxMs. */
  getUpperBoundMs(bucketIndex: number): number {
    return bucketIndex < BUCKET_COUNT - 1 ? FIRST_UPPER_BOUND_MS * 2 ** bucketIndex : this.maxMs;
  }

  /** Returns an upper bound, within a factor of 2, of a quantile such as 0.99. It is 0 without any latency. */
  getQuantileMs(quantile: number): number {
    let remainingCount = quantile * this.getCount();
    for (const [index, count] of this.counts.entries()) {
      remainingCount -= count;
      if (count > 0 && remainingCount <= 0) return Math.min(this.getUpperBoundMs(index), this.maxMs);
    }
    return this.maxMs;
  }

  /** Returns a copy that later latencies do not change. */
  createCopy(): LatencyHistogram {
    return Object.assign(new LatencyHistogram(), this, { counts: [...this.counts] });
  }
}

/** What a client has counted since it was created. */
export interface Counts {
  /** The requests that were accepted and ended with an error. */
  failedCount: number;
  /** The changes from one open connection to another. */
  moveCount: number;
  /** The copies of requests beyond the first. */
  resendCount: number;
  pingCount: number;
  /** The connection attempts. */
  dialCount: number;
  /** The moves to another history. */
  historyChangeCount: number;
}

/** The result of Client.getStatistics. */
export interface Statistics extends Counts {
  /** The dialed address and the protocol of the connection that carries the requests, if there is one. */
  gateway: string | undefined;
  transport: 'tcp' | undefined;
  /** Whether the client has a connection to a second gateway. */
  hasStandby: boolean;
  /** The time from the submission to the results of each request that got results. */
  latency: LatencyHistogram;
}
