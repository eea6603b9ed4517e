package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.shard.MessageCodec;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Messages that name a site, node, shard or partition that their receiver does not know. */
final class UnknownPeerTest {
  private static final int UNKNOWN_ID = 13;
  private static final Pattern ID_NAME =
      Pattern.compile("(?i).*(site|node|shard|partition|group)(id)?s?");

  @ParameterizedTest(name = "seed={0} restartedCount={1}")
  @CsvSource({"1, 1", "2, 2"})
  void newSiteStartsBeforeAllNodesListIt(long seed, int restartedCount) {
    var sites = new ScriptedCluster(seed, 2, ScriptedCluster.SMALL_BOUNDS);
    writeRecords(sites, 0);
    sites.cluster.configureSite();
    for (SimulatedNode node : sites.cluster.getNodes(0).subList(0, restartedCount)) {
      node.crash();
      node.start();
      sites.runSeconds(5);
    }
    // A node with the old list refuses the handshake of the new site.
    sites
        .cluster
        .getNetwork()
        .cut(
            (from, to) ->
                from.site() == 2
                    && (to.site() == 1 || (to.site() == 0 && to.node() >= restartedCount)));
    sites.cluster.startConfiguredSite();
    sites.runSeconds(5);
    assertThat(sites.call(2, new Request.Admin("site.open", Value.from(Map.of()))))
        .isInstanceOf(Response.Admin.class);
    sites.runSeconds(2);
    sites.call(2, new Request.PutTable(ScriptedCluster.TABLE, false));
    writeRecords(sites, 2);
    sites.runSeconds(15);
    writeRecords(sites, 0);

    sites.heal();
    for (int site = 0; site < 2; site++) {
      sites.cluster.getNodes(site).forEach(SimulatedNode::crash);
    }
    assertThat(sites.cluster.startNodes()).isTrue();
    assertThat(sites.awaitConvergence()).hasSize(2 * 60);
  }

  /** Precedes the first messages of each kind by copies in which one id is unknown. */
  @Test
  void noUnknownIdStopsAShard() {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    Map<String, Integer> countsByKind = new HashMap<>();
    sites.cluster.getNetwork().cut((_, to) -> to.node() == UNKNOWN_ID);
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (source, destination, message) -> {
              assertThat(List.of(destination.site(), destination.shard()))
                  .doesNotContain(UNKNOWN_ID);
              Message sent =
                  sites.cluster.getNetwork().addIncarnation(source, destination, message);
              byte[] bytes = encodeMessage(sent);
              if (countsByKind.merge(message.getClass() + "/" + bytes.length, 1, Integer::sum)
                  > 3) {
                return;
              }
              SimulatedNode receiver =
                  sites.cluster.getNodes(destination.site()).get(destination.node() % 3);
              for (Object variant : listVariants("", sent)) {
                receiver.receive(source, 0, encodeMessage((Message) variant));
              }
              for (Object variant : listVariants("", source)) {
                // An append from a second leader of one term breaks an invariant of Raft.
                if (!Traffic.RAFT.includes(message) || ((Address) variant).node() != UNKNOWN_ID) {
                  receiver.receive((Address) variant, 0, bytes);
                }
              }
            });

    Runnable heal = sites.cluster.getNetwork().cut((from, to) -> from.site() != to.site());
    sites.runSeconds(5);
    writeRecords(sites, 0);
    heal.run();
    sites.cluster.getNodes(0).getFirst().wipe();
    assertThat(sites.cluster.startNodes()).isTrue();
    writeRecords(sites, 1);

    assertThat(sites.awaitQuiescence()).hasSize(2 * 60);
    assertThat(countsByKind.keySet().toString())
        .contains("Status", "RowChunk", "SnapshotChunk", "ShardReport", "PeerUpdate", "Call");
  }

  private static void writeRecords(ScriptedCluster sites, int site) {
    for (int index = 0; index < 60; index++) {
      sites.update(site, site + "-" + index, Update.builder().set("status", "open"));
    }
  }

  private static byte[] encodeMessage(Message message) {
    var writer = new ByteWriter();
    MessageCodec.encode(message, writer);
    return writer.toByteArray();
  }

  /** Returns the copies of {@code value} in which one id, at any depth, is unknown. */
  private static List<?> listVariants(String name, Object value) {
    return switch (value) {
      case Integer _ when ID_NAME.matcher(name).matches() -> List.of(UNKNOWN_ID);
      case BitSet _ when ID_NAME.matcher(name).matches() ->
          List.of(BitSet.valueOf(new long[] {1L << UNKNOWN_ID}));
      case List<?> list when !list.isEmpty() ->
          listVariants(name, list.getFirst()).stream()
              .map(first -> replaceElement(list, 0, first))
              .toList();
      case Record record -> listRecordVariants(record);
      case null, default -> List.of();
    };
  }

  private static List<Object> listRecordVariants(Record record) {
    RecordComponent[] components = record.getClass().getRecordComponents();
    List<Object> values = new ArrayList<>();
    List<Object> variants = new ArrayList<>();
    try {
      var constructor =
          record
              .getClass()
              .getDeclaredConstructor(
                  Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      for (RecordComponent component : components) {
        component.getAccessor().setAccessible(true);
        values.add(component.getAccessor().invoke(record));
      }
      for (int index = 0; index < components.length; index++) {
        for (Object variant : listVariants(components[index].getName(), values.get(index))) {
          variants.add(constructor.newInstance(replaceElement(values, index, variant).toArray()));
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new AssertionError("cannot copy " + record.getClass(), e);
    }
    return variants;
  }

  private static List<Object> replaceElement(List<?> list, int index, Object element) {
    List<Object> copy = new ArrayList<>(list);
    copy.set(index, element);
    return copy;
  }
}
