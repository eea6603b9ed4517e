package io.curie.control.coordinator;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout;
import io.curie.control.layout.LocalDirectory;
import io.curie.control.register.RegisterClient;
import io.curie.control.register.RegisterMember;
import io.curie.multiraft.BarrierListener;
import io.curie.multiraft.Group;
import io.curie.multiraft.SnapshotSource;
import io.curie.multiraft.StateMachine;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Environment;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the control group. It feeds the shard's register member, and runs a {@link
 * Coordinator} while it leads. The result of a command is always true.
 */
public final class ControlReplica implements StateMachine<Boolean> {
  private static final Duration BARRIER_RETRY_INTERVAL = Duration.ofMillis(20);

  /**
   * The parts of the shard's control plane that a replica uses.
   *
   * @param layoutListener receives each committed layout
   */
  public record Services(
      Environment environment,
      Store store,
      LocalDirectory directory,
      RegisterMember registerMember,
      RegisterClient registerClient,
      Consumer<SiteLayout> layoutListener) {}

  private final Services services;
  private final Group<Boolean> group;
  private ControlState state;
  private @Nullable Coordinator coordinator;
  private boolean isClosed;

  public ControlReplica(Services services, Group<Boolean> group) {
    this.services = services;
    this.group = group;
    state = new ControlState(services.store());
    if (group.hasState()) {
      state.load();
    }
    services.environment().scheduler().defer(this::startServing);
  }

  /** Returns the coordinator, if this replica leads. */
  public @Nullable Coordinator getCoordinator() {
    return coordinator;
  }

  @Override
  public Boolean apply(byte[] command) {
    state.apply(ControlCommand.fromBytes(command));
    exportState();
    return true;
  }

  @Override
  public void onLeadershipChanged(boolean isLeader) {
    if (coordinator != null) {
      coordinator.close();
      coordinator = null;
    }
    if (isLeader) {
      exportState();
      services.registerMember().setServing(true);
      coordinator = new Coordinator(services, group, state);
      services.environment().scheduler().defer(coordinator::start);
    }
  }

  @Override
  public void saveState() {
    state.save();
  }

  /** Returns null unless this replica has applied the epoch of {@code mark}. */
  public CoordinatorMessage.@Nullable TermReply matchMark(CoordinatorTermMark mark) {
    Epoch epoch = group.hasState() ? state.findEpoch() : null;
    return epoch == null || epoch.vector().get(mark.actor()) < mark.epoch()
        ? null
        : new CoordinatorMessage.TermReply(mark, state.isOtherBranch(mark));
  }

  @Override
  public SnapshotSource openSnapshot() {
    StoreSnapshot snapshot = services.store().openSnapshot();
    StoreCursor cursor = snapshot.openPrefixCursor(StoreTable.STREAMS, ControlState.KEY_PREFIX);
    return new SnapshotSource() {
      @Override
      public byte @Nullable [] readChunk() {
        return cursor.next()
            ? new ByteWriter()
                .writeBytes(cursor.getKey())
                .writeBytes(cursor.getValue())
                .toByteArray()
            : null;
      }

      @Override
      public void close() {
        cursor.close();
        snapshot.close();
      }
    };
  }

  @Override
  public boolean clearStep() {
    services.store().deletePrefix(StoreTable.STREAMS, ControlState.KEY_PREFIX);
    state = new ControlState(services.store());
    return true;
  }

  @Override
  public byte @Nullable [] installChunk(byte[] chunk) {
    var reader = new ByteReader(chunk);
    services.store().put(StoreTable.STREAMS, reader.readBytes(), reader.readBytes());
    return null;
  }

  @Override
  public void finishInstall() {
    state.load();
    exportState();
  }

  @Override
  public void close() {
    isClosed = true;
    onLeadershipChanged(false);
    services.registerMember().setServing(false);
  }

  /** Lets the register member answer once it holds every epoch that it held before a restart. */
  private void startServing() {
    if (isClosed) {
      return;
    }
    group.awaitReadBarrier(
        new BarrierListener() {
          @Override
          public void onReady(long readTag) {
            exportState();
            services.registerMember().setServing(!isClosed);
          }

          @Override
          public void onFailed() {
            services
                .environment()
                .scheduler()
                .schedule(BARRIER_RETRY_INTERVAL, () -> startServing());
          }
        });
  }

  private void exportState() {
    Epoch epoch = state.findEpoch();
    if (epoch != null) {
      services.registerMember().writeEpoch(epoch);
    }
    SiteLayout layout = state.findLayout();
    if (layout != null) {
      services.registerMember().setConfig(layout.register());
      services.layoutListener().accept(layout);
    }
  }
}
