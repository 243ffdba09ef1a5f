/** Bounds the dial, and separately the wait for the welcome. All times of the policy are in ms. */
export const CONNECT_TIMEOUT_MS = 3000;
/** The silence after which a waiting client without a standby pings its gateway. */
export const PING_DELAY_MS = 500;
/** The silence after a ping that marks the gateway as dead. */
export const PONG_TIMEOUT_MS = 1500;
/** How long a waiting client stays with a gateway that has no primary. */
export const PRIMARY_OUTAGE_TIMEOUT_MS = 1500;
/** Scales the time between two checks of the connections. */
export const CHECK_INTERVAL_MS = 20_000;

/** Returns value, doubled exponent times but at most maxExponent times. */
export function applyBackoff(value: number, exponent: number, maxExponent: number): number {
  return value * 2 ** Math.min(exponent, maxExponent);
}

/** The random decisions of the policy. */
export class Jitter {
  /** drawFraction returns a uniform number from 0 to below 1. */
  constructor(readonly drawFraction: () => number) {}

  /** Returns a uniform duration from 0 to limit. */
  drawDelay(limit: number): number {
    return this.drawFraction() * limit;
  }

  /** Returns a uniform duration from 0.25 to 1.25 times spread. */
  drawSpreadDelay(spread: number): number {
    return spread / 4 + this.drawDelay(spread);
  }

  /** Returns a uniform duration from delay to 1.5 times delay. */
  addJitter(delay: number): number {
    return delay + this.drawDelay(delay / 2);
  }

  /** Returns true with the probability 1 / count. */
  drawOneIn(count: number): boolean {
    return this.drawFraction() * count < 1;
  }
}
