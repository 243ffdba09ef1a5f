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

  /** Is also true for a rehearsal, and for a gateway that does not know its lineage yet. */
  mayBeRestoredGateway({ lineage }: Connection): boolean {
    const { usedRoots } = this.#policy.owner;
    if (lineage === undefined || usedRoots === undefined) return false;
    return lineage.roots.length === 0 || lineage.roots.some((root) => usedRoots.has(root));
  }

  /**
   * Takes a connection that has ended. Pins the restored cluster once that has answered, and no address has answered
   * otherwise. The history frame of that cluster then ends the session.
   */
  checkRestore(connection: Connection): void {
    const { active, standby, directory, dialer, owner } = this.#policy;
    const clusterId = this.#getRestoredId(connection);
    if (active !== undefined || standby !== undefined) this.cancelCheck();
    else if (clusterId !== undefined) this.#check ??= { clusterId, checkedEntries: new Set(), hasFailed: false };
    const check = this.#check;
    if (check === undefined) return;
    check.checkedEntries.add(connection.entry);
    check.hasFailed ||= clusterId === undefined ? connection.hasReceivedFrame : clusterId !== check.clusterId;
    if (directory.entries.some((entry) => entry.isCurrent && !check.checkedEntries.has(entry))) return;
    this.cancelCheck();
    if (check.hasFailed) return;
    owner.pinCluster?.(check.clusterId);
    dialer.forgetFailures();
  }

  /** Returns the cluster of connection if that has named a history that the client has used, and has replaced it. */
  #getRestoredId(connection: Connection): string | undefined {
    const { lineage } = connection;
    const isSuccessor = lineage?.isSuccessor === true && lineage.roots.length > 0;
    return isSuccessor && this.mayBeRestoredGateway(connection) ? lineage.clusterId : undefined;
  }
}
