package io.curie.simulator;

import io.curie.crdt.Mutation;
import io.curie.multiraft.GroupHost;
import io.curie.multiraft.GroupMessage;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.Command;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.raft.Entry;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives from one site's Raft messages which writes are on the disks that survive a loss. */
final class SurvivingLogs implements SimulatedNetwork.Observer {
  private record Position(int partition, long term, long index) {}

  /** {@code attempt} is null unless the write is a part of a batch. */
  private record LoggedWrite(Position position, WriteCommand command, @Nullable WriteId attempt) {}

  private record LoggedCommit(Position position, WriteId attempt) {}

  private record Replica(int node, int partition) {}

  private final int site;
  private final List<Integer> lostNodeIds;
  private final Set<Position> positions = new HashSet<>();
  private final List<LoggedWrite> loggedWrites = new ArrayList<>();
  private final List<LoggedCommit> loggedCommits = new ArrayList<>();
  private final Map<Replica, Position> logEnds = new HashMap<>();

  SurvivingLogs(int site, List<Integer> lostNodeIds) {
    this.site = site;
    this.lostNodeIds = lostNodeIds;
  }

  /** Returns whether an entry that may have decided {@code write} is on no surviving disk. */
  boolean mayHaveLost(Write write) {
    if (write.site != site) {
      return false;
    }
    List<LoggedWrite> attempts = listAttempts(write);
    if (attempts.stream().anyMatch(logged -> logged.attempt() != null)) {
      if (write.kind == Write.Kind.UPDATE && attempts.stream().anyMatch(this::hasSurvivingCommit)) {
        return false;
      }
      // A batch is whole if the intents of all of its partitions survive.
      Set<WriteId> ids = attempts.stream().map(LoggedWrite::attempt).collect(Collectors.toSet());
      return loggedWrites.stream()
          .filter(logged -> ids.contains(logged.attempt()))
          .filter(logged -> logged.attempt() != null || attempts.contains(logged))
          .anyMatch(logged -> !survives(logged.position()));
    }
    // The first attempt decides an update without a context, unless a batch has locked its key.
    // A delete's entries have no write id.
    boolean isDecidedByFirst =
        write.kind == Write.Kind.UPDATE
            && write.context == null
            && loggedWrites.stream()
                .takeWhile(logged -> !mayBeAttempt(logged.command(), write))
                .noneMatch(
                    logged ->
                        logged.attempt() != null
                            && logged.command().key().getKey().equals(write.key));
    return attempts.stream()
        .limit(isDecidedByFirst ? 1 : Long.MAX_VALUE)
        .anyMatch(logged -> !survives(logged.position()));
  }

  /** A part that its own partition has committed remains, even if other parts are lost. */
  private boolean hasSurvivingCommit(LoggedWrite part) {
    return survives(part.position())
        && loggedCommits.stream()
            .filter(commit -> commit.attempt().equals(part.attempt()))
            .map(LoggedCommit::position)
            .anyMatch(
                position ->
                    position.partition() == part.position().partition() && survives(position));
  }

  private List<LoggedWrite> listAttempts(Write write) {
    return loggedWrites.stream().filter(logged -> mayBeAttempt(logged.command(), write)).toList();
  }

  /**
   * Returns whether {@code write} may be in several entries, so that a salvage can hold another
   * than the one that answered.
   */
  boolean mayHaveRetried(Write write) {
    return listAttempts(write).size() > 1;
  }

  @Override
  public void observeMessage(Address source, Address destination, Message message) {
    if (source.site() != site) {
      return;
    }
    if (message instanceof GroupMessage.SnapshotReply reply) {
      logEnds.remove(new Replica(source.node(), reply.id().groupId()));
    } else if (message instanceof GroupMessage.Batch batch) {
      for (GroupMessage.Envelope envelope : batch.envelopes()) {
        if (envelope.groupId() != GroupHost.CONTROL_GROUP) {
          recordMessage(new Replica(source.node(), envelope.groupId()), envelope.message());
        }
      }
    }
  }

  private void recordMessage(Replica sender, RaftMessage message) {
    if (message instanceof RaftMessage.AppendReply reply
        && reply.status() == RaftMessage.AppendStatus.ACCEPTED) {
      logEnds.put(sender, new Position(sender.partition(), reply.term(), reply.index()));
    } else if (message instanceof RaftMessage.Append append) {
      long index = append.previousIndex();
      for (Entry entry : append.entries()) {
        var position = new Position(sender.partition(), entry.term(), ++index);
        if (positions.add(position)) {
          logEnds.put(sender, position);
          if (entry.type() == Entry.Type.COMMAND && entry.data().length > 0) {
            recordCommand(position, Command.fromBytes(entry.data()));
          }
        }
      }
    }
  }

  private void recordCommand(Position position, Command command) {
    if (command instanceof Command.Write write) {
      loggedWrites.add(new LoggedWrite(position, write.write(), null));
    } else if (command instanceof Command.Batch(BatchCommand.Prepare(BatchIntent intent))) {
      for (BatchIntent.Part part : intent.parts()) {
        loggedWrites.add(new LoggedWrite(position, part.write(), intent.attempt()));
      }
    } else if (command instanceof Command.Batch(BatchCommand.Commit(WriteId attempt, _, _))) {
      loggedCommits.add(new LoggedCommit(position, attempt));
    }
  }

  private boolean survives(Position position) {
    return positions.stream().noneMatch(other -> replaces(other, position))
        && logEnds.entrySet().stream()
            .filter(end -> !lostNodeIds.contains(end.getKey().node()))
            .anyMatch(end -> covers(end.getValue(), position));
  }

  private static boolean replaces(Position later, Position position) {
    return later.partition() == position.partition()
        && later.term() > position.term()
        && later.index() <= position.index();
  }

  private static boolean covers(Position end, Position position) {
    return end.partition() == position.partition()
        && end.term() >= position.term()
        && end.index() >= position.index();
  }

  private static boolean mayBeAttempt(WriteCommand command, Write write) {
    return command.key().getKey().equals(write.key)
        && switch (Mutation.unwrap(command.mutation())) {
          case Mutation.Edit edit -> edit.edits().contains(write.createTraceEdit());
          case Mutation.Import imported ->
              write.isImport && imported.row().equals(write.createRow());
          default -> write.kind != Write.Kind.UPDATE;
        };
  }
}
