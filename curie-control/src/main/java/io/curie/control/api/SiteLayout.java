package io.curie.control.api;

import io.curie.crdt.Actor;
import io.curie.multiraft.GroupHost;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Signed;
import io.curie.protocol.FormatVersion;
import io.curie.runtime.ClusterConfig.Node;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one site and the intended placement of its Raft groups.
 *
 * @param actor the site's incarnation
 * @param version rises with each change within the incarnation
 * @param isOpen whether the incarnation has had its first sync, and so serves clients
 * @param isRolledBack whether the incarnation knows that it was rolled back or retired
 * @param isDrained whether an operator has asked clients to use other sites
 * @param isCatchingUp whether the site still lacks what others wrote during its outage
 * @param siteNodes per site index, its nodes; those of other sites are the last that they reported
 * @param retiredSites the sites for which nothing is retained, until a new incarnation is heard
 *     from
 * @param endedActors the incarnations of any site that may not return
 * @param drainedNodeIds the nodes that are to hold no replica
 * @param controlMembers the node ids of the control group
 * @param replicas per partition, its node ids, with the preferred leader first
 * @param moves the groups whose Raft membership does not match this layout yet
 * @param formatVersions per site index, the {@link FormatVersion} that all its nodes are known to
 *     have, which never falls. It is empty while this site has version 5.
 * @param evacuations the drains that the coordinator has started by itself; they need version 6
 */
public record SiteLayout(
    int actor,
    long version,
    boolean isOpen,
    SyncState syncState,
    boolean isRolledBack,
    boolean isDrained,
    boolean isCatchingUp,
    List<List<Node>> siteNodes,
    List<Integer> retiredSites,
    EndedActors endedActors,
    List<Integer> drainedNodeIds,
    List<Integer> controlMembers,
    List<List<Integer>> replicas,
    List<Move> moves,
    RegisterConfig register,
    List<Integer> formatVersions,
    List<Evacuation> evacuations) {
  private static final int OPEN_FLAG = 1;
  private static final int ROLLED_BACK_FLAG = 2;
  private static final int MAY_LACK_DELETES_FLAG = 4;
  private static final int UNSYNCED_FLAG = 8;
  private static final int DRAINED_FLAG = 16;
  private static final int CATCHING_UP_FLAG = 32;
  private static final int FORMAT_VERSIONS_FLAG = 64;
  private static final int EVACUATIONS_FLAG = 128;

  /**
   * The temporary drain of a slow node.
   *
   * @param isCanceled whether an operator has ended the drain, which exempts the node for a while
   * @param endMillis the wall time at which this entry and its drain end, or 0 until that is set
   */
  @Encoded
  public record Evacuation(int nodeId, boolean isCanceled, long endMillis) {}

  /**
   * The origin of a site's records. A first sync inherits its source's state, and catching up with
   * every site that is not retired leads to {@link #SYNCED}.
   */
  public enum SyncState {
    SYNCED,
    /** The site awaits its first sync, or an operator has opened it without one. */
    UNSYNCED,
    /** The site may have got a backup's records while it was {@link #UNSYNCED}. */
    RESTORED
  }

  /**
   * A membership change that the group's leader carries out.
   *
   * @param version the layout version that last changed the group's members
   * @param leavingNodeIds former members, which keep their replicas until the move ends
   */
  @Encoded
  public record Move(
      @Signed int group, long version, int joiningNodeId, List<@Signed Integer> leavingNodeIds) {}

  /** The members of the epoch register. Consecutive versions differ by one member. */
  @Encoded
  public record RegisterConfig(int version, List<@Signed Integer> members) {
    public int getMajoritySize() {
      return members.size() / 2 + 1;
    }
  }

  /** Returns the nodes of the local site. */
  public List<Node> nodes() {
    return siteNodes.get(Actor.getSite(actor));
  }

  /** Returns whether other sites may have pruned the tombstone of a record that this one holds. */
  public boolean mayLackDeletes() {
    return syncState == SyncState.RESTORED;
  }

  public int getFormatVersion(int site) {
    return site < formatVersions.size() ? formatVersions.get(site) : FormatVersion.V5;
  }

  public @Nullable Evacuation findEvacuation(int nodeId) {
    return evacuations.stream().filter(each -> each.nodeId() == nodeId).findFirst().orElse(null);
  }

  /** Returns whether {@code nodeId} is drained only because it has been slow. */
  public boolean isEvacuated(int nodeId) {
    return drainedNodeIds.contains(nodeId) && findEvacuation(nodeId) != null;
  }

  public boolean isRetired(int site) {
    return retiredSites.contains(site);
  }

  public @Nullable Node findNode(int nodeId) {
    return nodes().stream().filter(node -> node.id() == nodeId).findFirst().orElse(null);
  }

  /**
   * Returns the node ids of a partition, with the preferred leader first, or of the control group.
   */
  public List<Integer> getReplicas(int group) {
    return group == GroupHost.CONTROL_GROUP ? controlMembers : replicas.get(group);
  }

  public @Nullable Move findMove(int group) {
    for (Move move : moves) {
      if (move.group() == group) {
        return move;
      }
    }
    return null;
  }

  /** Returns whether {@code nodeId} is a member of {@code group} or is still leaving it. */
  public boolean hasReplica(int group, int nodeId) {
    Move move = findMove(group);
    return getReplicas(group).contains(nodeId)
        || (move != null && move.leavingNodeIds().contains(nodeId));
  }

  /** Returns the members of {@code group}, and the nodes that are still leaving it. */
  public List<Integer> listHolders(int group) {
    Move move = findMove(group);
    return move == null
        ? getReplicas(group)
        : Stream.concat(getReplicas(group).stream(), move.leavingNodeIds().stream()).toList();
  }

  public int getMajoritySize(int group) {
    return getReplicas(group).size() / 2 + 1;
  }

  public void encode(ByteWriter writer) {
    writer.writeInt(actor).writeVarLong(version);
    writer.writeByte(
        (isOpen ? OPEN_FLAG : 0)
            | (mayLackDeletes() ? MAY_LACK_DELETES_FLAG : 0)
            | (syncState == SyncState.UNSYNCED ? UNSYNCED_FLAG : 0)
            | (isRolledBack ? ROLLED_BACK_FLAG : 0)
            | (isDrained ? DRAINED_FLAG : 0)
            | (isCatchingUp ? CATCHING_UP_FLAG : 0)
            | (formatVersions.isEmpty() ? 0 : FORMAT_VERSIONS_FLAG)
            | (evacuations.isEmpty() ? 0 : EVACUATIONS_FLAG));
    writer.writeList(siteNodes, ControlCodecs::writeNodes);
    ControlCodecs.writeIds(retiredSites, writer);
    EndedActorsCodec.encode(endedActors, writer);
    ControlCodecs.writeIds(drainedNodeIds, writer);
    ControlCodecs.writeIds(controlMembers, writer);
    writer
        .writeList(replicas, ControlCodecs::writeIds)
        .writeList(moves, SiteLayoutMoveCodec::encode);
    SiteLayoutRegisterConfigCodec.encode(register, writer);
    if (!formatVersions.isEmpty()) {
      ControlCodecs.writeIds(formatVersions, writer);
    }
    if (!evacuations.isEmpty()) {
      writer.writeList(evacuations, SiteLayoutEvacuationCodec::encode);
    }
  }

  private static List<Integer> decodeFormatVersions(int flags, ByteReader reader) {
    if ((flags & FORMAT_VERSIONS_FLAG) == 0) {
      return List.of();
    }
    FormatVersion.checkDecodable(FormatVersion.V6);
    return ControlCodecs.readIds(reader);
  }

  private static SyncState decodeSyncState(int flags) {
    if ((flags & MAY_LACK_DELETES_FLAG) != 0) {
      return SyncState.RESTORED;
    }
    return (flags & UNSYNCED_FLAG) != 0 ? SyncState.UNSYNCED : SyncState.SYNCED;
  }

  public static SiteLayout decode(ByteReader reader) {
    int actor = reader.readInt();
    long version = reader.readVarLong();
    int flags = reader.readByte();
    return new SiteLayout(
        actor,
        version,
        (flags & OPEN_FLAG) != 0,
        decodeSyncState(flags),
        (flags & ROLLED_BACK_FLAG) != 0,
        (flags & DRAINED_FLAG) != 0,
        (flags & CATCHING_UP_FLAG) != 0,
        reader.readList(ControlCodecs::readNodes),
        ControlCodecs.readIds(reader),
        EndedActorsCodec.decode(reader),
        ControlCodecs.readIds(reader),
        ControlCodecs.readIds(reader),
        reader.readList(ControlCodecs::readIds),
        reader.readList(SiteLayoutMoveCodec::decode),
        SiteLayoutRegisterConfigCodec.decode(reader),
        decodeFormatVersions(flags, reader),
        (flags & EVACUATIONS_FLAG) == 0
            ? List.of()
            : reader.readList(SiteLayoutEvacuationCodec::decode));
  }
}
