import type { Connection } from './connection.js';
import type { GatewayEntry } from './directory.js';
import type { ConnectionPolicy } from './failover.js';

/** One attempt at each current gateway, without a welcome. */
interface RestoreCheck {
  /** The cluster whose lineage has begun the check. */
  clusterId: string;
  checkedEntries: Set<GatewayEntry>;
  hasFailed: boolean;
}

/** Decides whether a restored cluster has replaced the pinned one. */
export class RestoreDetector {
  readonly #policy: ConnectionPolicy;
  #check: RestoreCheck | undefined;

  constructor(policy: ConnectionPolicy) {
    this.#policy = policy;
  }

  /** Returns whether the check in progress has tried entry. */
  isChecked(entry: GatewayEntry): boolean {
    return this.#check?.checkedEntries.has(entry) === true;
  }

  cancelCheck(): void {
    this.#check = undefined;
  }

  /** Is also true for a gateway that does not know its lineage yet. */
  mayBeRestoredGateway(connection: Connection): boolean {
    return (
      this.#getRestoredId(connection) !== undefined || (connection.lineage?.roots.length === 0 && this.#canCheck())
    );
  }

  /**
   * Takes a connection that has ended. Pins the restored cluster once that has answered at every listed address, and no
   * other address has answered otherwise. The history frame of that cluster then ends the session.
   */
  checkRestore(connection: Connection): void {
    const { active, standby, directory, dialer, owner } = this.#policy;
    const clusterId = this.#getRestoredId(connection);
    if (active !== undefined || standby !== undefined) this.cancelCheck();
    else if (clusterId !== undefined) this.#check ??= { clusterId, checkedEntries: new Set(), hasFailed: false };
    const check = this.#check;
    if (check === undefined) return;
    check.checkedEntries.add(connection.entry);
    check.hasFailed ||=
      clusterId === undefined
        ? connection.hasReceivedFrame || directory.isListed(connection.entry)
        : clusterId !== check.clusterId;
    if (directory.entries.some((entry) => entry.isCurrent && !check.checkedEntries.has(entry))) return;
    this.cancelCheck();
    if (check.hasFailed) return;
    owner.pinCluster?.(check.clusterId);
    dialer.forgetFailures();
  }

  #canCheck(): boolean {
    return this.#policy.owner.usedRoots !== undefined && this.#policy.directory.canCheckRestore;
  }

  /** Returns the cluster of connection if that has named a history that the client has used. */
  #getRestoredId({ lineage }: Connection): string | undefined {
    const isContinued = lineage?.roots.some((root) => this.#policy.owner.usedRoots?.has(root)) === true;
    return isContinued && this.#canCheck() ? lineage.clusterId : undefined;
  }
}
