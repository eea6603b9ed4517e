package io.curie.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Each client writes increasing sequence numbers to keys of its own, and reads the keys of clients
 * in all sites. A record names the key that its writer used last, and readers follow those names
 * from effect to cause, where a violation is most likely to show.
 */
final class CausalWorkload {
  private static final int KEYS_PER_CLIENT = 2;
  private static final int MULTI_GET_KEY_COUNT = 16;
  private static final int MAX_CAUSE_DEPTH = 3;

  private final int siteCount;
  private final int slotCount;
  private final Map<Integer, String> keysBySlot = new ConcurrentHashMap<>();
  private final Map<Integer, String> lastKeysByClient = new ConcurrentHashMap<>();

  /** The ids of the {@code clientCount} clients that run this workload start at 0. */
  CausalWorkload(int siteCount, int clientCount) {
    this.siteCount = siteCount;
    slotCount = clientCount * KEYS_PER_CLIENT;
  }

  void runStep(CheckSession session) throws InterruptedException {
    if (session.draw(4) == 0) {
      List<String> keys =
          Stream.generate(() -> drawKey(session)).limit(MULTI_GET_KEY_COUNT).distinct().toList();
      session.send(
          Call.of(Call.Kind.MULTI_GET, Table.CAUSAL, "")
              .with("/keys", keys)
              .with("/omit_context", session.draw(2) == 0));
    } else {
      readCauses(session, drawKey(session));
    }
    write(session);
  }

  /** Reads and perhaps writes in the home site, then reads in any site with the last version. */
  void runMigrationStep(CheckSession session) throws InterruptedException {
    Reply reply = readCauses(session, drawKey(session));
    List<String> keys = new ArrayList<>(List.of(getLastKey(session)));
    if (session.draw(2) == 0) {
      reply = write(session);
      keys.add(getLastKey(session));
    }
    if (reply.hasRecord()) {
      String key = session.drawElement(keys);
      session.sendToSite(
          session.draw(siteCount),
          Call.of(Call.Kind.GET, Table.CAUSAL, key).withAfter(reply.getText("/version")));
    }
  }

  /** Returns the last read. */
  private Reply readCauses(CheckSession session, String firstKey) throws InterruptedException {
    String key = firstKey;
    for (int depth = 1; ; depth++) {
      Reply read =
          session.send(
              Call.of(Call.Kind.GET, Table.CAUSAL, key)
                  .with("/omit_context", session.draw(4) == 0));
      lastKeysByClient.put(session.getId(), key);
      if (!read.hasRecord() || depth == MAX_CAUSE_DEPTH || session.draw(3) == 0) {
        return read;
      }
      key = read.getText("/fields/cause");
    }
  }

  private Reply write(CheckSession session) throws InterruptedException {
    int slot = session.getId() * KEYS_PER_CLIENT + session.draw(KEYS_PER_CLIENT);
    String key = getKey(slot);
    Reply reply =
        session.send(
            Call.of(Call.Kind.UPDATE, Table.CAUSAL, key)
                .with("/set/sequence", session.nextSequence())
                .with("/set/cause", getLastKey(session)));
    lastKeysByClient.put(session.getId(), key);
    if (reply.outcome() == Outcome.UNKNOWN) {
      // That write could overwrite a later one, so the key gets no further write.
      keysBySlot.put(slot, session.createUniqueValue());
    }
    return reply;
  }

  private String getLastKey(CheckSession session) {
    return lastKeysByClient.getOrDefault(session.getId(), getKey(0));
  }

  private String drawKey(CheckSession session) {
    return getKey(session.draw(slotCount));
  }

  private String getKey(int slot) {
    return keysBySlot.getOrDefault(slot, "k" + slot);
  }
}
