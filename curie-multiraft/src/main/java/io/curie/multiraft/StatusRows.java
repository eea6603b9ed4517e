package io.curie.multiraft;

import io.curie.multiraft.StatusExchange.Row;
import io.curie.raft.Raft;
import java.util.Arrays;

/** One replica's rows in the {@link StatusExchange}s with the present and former members. */
final class StatusRows {
  private final int groupId;
  private final Peers peers;
  private Row[] rows = new Row[0];

  StatusRows(int groupId, Peers peers) {
    this.groupId = groupId;
    this.peers = peers;
  }

  /** Returns the row for {@code node}, which is published from now on. */
  Row getRow(int node) {
    for (Row row : rows) {
      if (row.getNode() == node) {
        return row;
      }
    }
    Row row = peers.getStatusExchange(node).getRow(groupId);
    rows = Arrays.copyOf(rows, rows.length + 1);
    rows[rows.length - 1] = row;
    return row;
  }

  void publishStatus(Raft raft, long readTag) {
    boolean isLeader = raft.getLeader() != null;
    for (Row row : rows) {
      long confirmedTerm = raft.getConfirmedTerm(row.getNode());
      if (isLeader && confirmedTerm != 0) {
        row.publishStatus(confirmedTerm, raft.getCommitIndex(), readTag);
      } else {
        row.publishStatus(confirmedTerm, 0, 0);
      }
    }
  }

  void withdrawStatus() {
    for (Row row : rows) {
      row.publishStatus(0, 0, 0);
    }
  }
}
