interface Subscription {
  callbacks: Set<() => void>;
  listener: () => void;
}

const subscriptions = new WeakMap<AbortSignal, Subscription>();

/**
 * Calls callback when signal aborts, and returns the function that cancels this. All callbacks of a signal
 * share one listener, because Node warns above 10 listeners and searches them linearly.
 */
export function subscribeToAbort(signal: AbortSignal, callback: () => void): () => void {
  let subscription = subscriptions.get(signal);
  if (subscription === undefined) {
    const callbacks = new Set<() => void>();
    subscription = { callbacks, listener: () => callbacks.forEach((subscriber) => subscriber()) };
    subscriptions.set(signal, subscription);
    signal.addEventListener('abort', subscription.listener);
  }
  const { callbacks, listener } = subscription;
  callbacks.add(callback);
  return () => {
    if (callbacks.delete(callback) && callbacks.size === 0) {
      subscriptions.delete(signal);
      signal.removeEventListener('abort', listener);
    }
  };
}

/**
 * Aborts controller when signal aborts, until the returned function is called. AbortSignal.any would leave an entry in
 * a long-lived signal for each call.
 */
export function forwardAbort(signal: AbortSignal | undefined, controller: AbortController): () => void {
  if (signal === undefined) return () => undefined;
  if (signal.aborted) controller.abort(signal.reason);
  return subscribeToAbort(signal, () => controller.abort(signal.reason));
}
