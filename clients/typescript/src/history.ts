import type { FrameOfType } from './frames.js';

export type History = Pick<FrameOfType<'history'>, 'id' | 'root' | 'forkNumber'>;

/** Parses the HTTP header Packlog-History. */
export function parseHistoryHeader(value: unknown): History | undefined {
  const [, id, root, forkNumber] = /^([0-9a-f]{32})-([0-9a-f]{8})-(\d{1,10})$/.exec(String(value)) ?? [];
  return id === undefined ? undefined : { id, root: Number.parseInt(root ?? '', 16), forkNumber: Number(forkNumber) };
}

function isSuccessor(later: History, earlier: History): boolean {
  return later.root === earlier.root && later.forkNumber > earlier.forkNumber;
}

/** The histories that the gateways have reported to one client. */
export class HistoryTracker {
  current: History | undefined;
  /** The IDs of those that the client has left for a fork of the same root. */
  readonly #abandonedIds = new Set<string>();

  /** Returns whether a fork has replaced history. */
  isReplaced(history: History): boolean {
    return (this.current !== undefined && isSuccessor(this.current, history)) || this.#abandonedIds.has(history.id);
  }

  /** Makes history the current one, or returns why the client must not move to it. */
  adoptHistory(history: History, hasService: boolean): Error | undefined {
    const { current } = this;
    if (current !== undefined && history.id !== current.id) {
      if (this.isReplaced(history) || (hasService && !isSuccessor(history, current))) {
        return new Error(`the gateway serves history ${history.id}; expected ${current.id}`);
      }
      if (history.forkNumber > 0 && history.root === current.root) this.#abandonedIds.add(current.id);
    }
    this.current = history;
    return undefined;
  }
}

/** The default of ClientConfig.onHistoryChange. */
export function warnOfHistoryChange(previousId: string, currentId: string): void {
  const message = `history ${currentId} has replaced history ${previousId}, and may lack acknowledged requests`;
  process.emitWarning(message, 'PacklogWarning');
}
