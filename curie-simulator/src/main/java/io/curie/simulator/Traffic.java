package io.curie.simulator;

import io.curie.control.api.ControlMessage;
import io.curie.control.coordinator.CoordinatorMessage;
import io.curie.control.coordinator.PeerUpdate;
import io.curie.control.layout.LayoutMessage;
import io.curie.control.register.RegisterMessage;
import io.curie.multiraft.GroupMessage;
import io.curie.partition.catchup.CatchUpMessage;
import io.curie.partition.history.HistoryMessage;
import io.curie.partition.stream.StreamMessage;
import io.curie.runtime.Message;
import io.curie.runtime.PartitionMessage;
import io.curie.shard.RelayMessage;
import io.curie.shard.rpc.RequestMessage;
import java.util.List;

/**
 * The kinds of message that faults and scenarios name. When a protocol gets another class for the
 * same purpose, add it here, so that the existing faults affect it too.
 */
@SuppressWarnings("ImmutableEnumChecker") // messageClasses is an unmodifiable list.
enum Traffic {
  ALL(List.of(Message.class)),
  /** All messages between the replicas of a group, state transfers included. */
  RAFT(List.of(GroupMessage.class)),
  STATE_TRANSFER_OFFERS(List.of(GroupMessage.SnapshotOffer.class)),
  STATE_TRANSFER_CHUNKS(List.of(GroupMessage.SnapshotChunk.class)),
  STATE_TRANSFER_REPLIES(List.of(GroupMessage.SnapshotReply.class)),
  /** All messages of the control plane. */
  CONTROL(List.of(ControlMessage.class)),
  LAYOUTS(List.of(LayoutMessage.class)),
  LAYOUT_REPLIES(List.of(LayoutMessage.LayoutReply.class)),
  EPOCH_REGISTER_REQUESTS(List.of(RegisterMessage.RegisterRequest.class)),
  /** All messages from and to a coordinator. */
  COORDINATION(List.of(CoordinatorMessage.class)),
  EPOCH_ANNOUNCEMENTS(List.of(CoordinatorMessage.Announcement.class)),
  SHARD_REPORTS(List.of(CoordinatorMessage.ShardReport.class)),
  /** What the coordinators of two sites tell each other. */
  PEER_UPDATES(List.of(PeerUpdate.class)),
  /** The messages that are addressed to the leader of one partition. */
  PARTITION(List.of(PartitionMessage.class)),
  STREAMS(List.of(StreamMessage.class)),
  STREAM_DELTAS(List.of(StreamMessage.Batch.class)),
  STREAM_STATUSES(List.of(StreamMessage.Status.class)),
  CATCH_UPS(List.of(CatchUpMessage.class)),
  CATCH_UP_ROWS(List.of(CatchUpMessage.RowChunk.class)),
  CATCH_UP_ROW_REQUESTS(List.of(CatchUpMessage.RowRequest.class)),
  RECORD_HISTORIES(List.of(HistoryMessage.class)),
  RECORD_HISTORY_ITEMS(List.of(HistoryMessage.Items.class)),
  /** All messages between a gateway and a replica. */
  CALLS(List.of(RequestMessage.class)),
  CALL_REQUESTS(List.of(RequestMessage.Call.class)),
  CALL_REPLIES(List.of(RequestMessage.Reply.class)),
  /** The messages that travel through a third node. */
  RELAYED(List.of(RelayMessage.class));

  private final List<Class<? extends Message>> messageClasses;

  Traffic(List<Class<? extends Message>> messageClasses) {
    this.messageClasses = messageClasses;
  }

  boolean includes(Message message) {
    for (Class<? extends Message> messageClass : messageClasses) {
      if (messageClass.isInstance(message)) {
        return true;
      }
    }
    return false;
  }
}
