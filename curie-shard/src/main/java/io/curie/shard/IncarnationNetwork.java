package io.curie.shard;

import io.curie.control.layout.LayoutMessage;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.shard.rpc.RequestMessage;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Separates the incarnations of {@code site} from each other, for all protocols.
 *
 * @param actor supplies the shard's {@link LocalMessage#actor}
 */
record IncarnationNetwork(Network transport, int site, IntSupplier actor) implements Network {
  @Override
  public void send(Address destination, Message message) {
    transport.send(
        destination,
        destination.site() == site ? new LocalMessage(actor.getAsInt(), message) : message);
  }

  @Override
  public void setEndpoint(int nodeSite, int node, String endpoint) {
    transport.setEndpoint(nodeSite, node, endpoint);
  }

  @Override
  public int getHandshakeVersion(Address destination) {
    return transport.getHandshakeVersion(destination);
  }

  @Override
  public void setSiteVersion(int versionSite, int version) {
    transport.setSiteVersion(versionSite, version);
  }

  @Override
  public int getSiteVersion(int versionSite) {
    return transport.getSiteVersion(versionSite);
  }

  @Override
  public int getRouteVersion(Address destination) {
    return transport.getRouteVersion(destination);
  }

  /** Returns the content of a received message, or null if the shard must ignore it. */
  @Nullable Message unwrapMessage(Address sender, Message message) {
    if (!(message instanceof LocalMessage(int senderActor, Message content))) {
      return sender.site() == site ? null : message;
    }
    int ownActor = actor.getAsInt();
    boolean isAccepted =
        switch (content) {
          case LayoutMessage _
              when senderActor == LocalMessage.NO_ACTOR || ownActor == LocalMessage.NO_ACTOR ->
              true;
          // A shard without a layout refuses each call, which spares the caller a timeout.
          case RequestMessage _ when ownActor == LocalMessage.NO_ACTOR -> true;
          default -> senderActor == ownActor;
        };
    return isAccepted ? content : null;
  }
}
