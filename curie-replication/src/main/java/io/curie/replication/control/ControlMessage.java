package io.curie.replication.control;

import io.curie.protocol.ByteReader;
import io.curie.protocol.MalformedDataException;
import io.curie.replication.control.coordinator.CoordinatorMessage.AdminReply;
import io.curie.replication.control.coordinator.CoordinatorMessage.AdminRequest;
import io.curie.replication.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.replication.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.replication.control.coordinator.PeerUpdate;
import io.curie.replication.control.layout.LayoutMessage.FoundingProposal;
import io.curie.replication.control.layout.LayoutMessage.LayoutReply;
import io.curie.replication.control.layout.LayoutMessage.LayoutRequest;
import io.curie.replication.control.layout.LayoutMessage.LeadershipRequest;
import io.curie.replication.control.register.RegisterMessage.RegisterMismatch;
import io.curie.replication.control.register.RegisterMessage.RegisterReply;
import io.curie.replication.control.register.RegisterMessage.RegisterRequest;
import io.curie.replication.runtime.Message;

/** A message between control planes. */
public interface ControlMessage extends Message {
  static ControlMessage decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case RegisterRequest.TAG -> RegisterRequest.decode(reader);
      case RegisterReply.TAG -> RegisterReply.decode(reader);
      case RegisterMismatch.TAG -> RegisterMismatch.decode(reader);
      case LayoutRequest.TAG -> LayoutRequest.decode(reader);
      case FoundingProposal.TAG -> FoundingProposal.decode(reader);
      case LayoutReply.TAG -> LayoutReply.decode(reader);
      case LeadershipRequest.TAG -> LeadershipRequest.decode(reader);
      case Announcement.TAG -> Announcement.decode(reader);
      case ShardReport.TAG -> ShardReport.decode(reader);
      case AdminRequest.TAG -> AdminRequest.decode(reader);
      case AdminReply.TAG -> AdminReply.decode(reader);
      case PeerUpdate.TAG -> PeerUpdate.decode(reader);
      default -> throw new MalformedDataException("control message has unknown tag " + tag);
    };
  }
}
