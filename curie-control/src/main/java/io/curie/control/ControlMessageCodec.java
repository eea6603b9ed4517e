package io.curie.control;

import io.curie.control.api.ControlMessage;
import io.curie.control.coordinator.CoordinatorMessage.AdminReply;
import io.curie.control.coordinator.CoordinatorMessage.AdminRequest;
import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.control.coordinator.PeerUpdate;
import io.curie.control.layout.LayoutMessage.BootstrapProposal;
import io.curie.control.layout.LayoutMessage.LayoutReply;
import io.curie.control.layout.LayoutMessage.LayoutRequest;
import io.curie.control.layout.LayoutMessage.LeadershipRequest;
import io.curie.control.register.RegisterMessage.RegisterMismatch;
import io.curie.control.register.RegisterMessage.RegisterReply;
import io.curie.control.register.RegisterMessage.RegisterRequest;
import io.curie.protocol.ByteReader;
import io.curie.protocol.MalformedDataException;

/** Decodes the messages between control planes. */
public final class ControlMessageCodec {
  private ControlMessageCodec() {}

  public static ControlMessage decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case RegisterRequest.TAG -> RegisterRequest.decode(reader);
      case RegisterReply.TAG -> RegisterReply.decode(reader);
      case RegisterMismatch.TAG -> RegisterMismatch.decode(reader);
      case LayoutRequest.TAG -> LayoutRequest.decode(reader);
      case BootstrapProposal.TAG -> BootstrapProposal.decode(reader);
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
