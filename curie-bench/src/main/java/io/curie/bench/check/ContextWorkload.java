package io.curie.bench.check;

/**
 * Uses a context that has observed a delete in another site, which holds the deleted field and may
 * not have received the delete yet. The field {@code kept} survives the delete, or is written after
 * it.
 */
record ContextWorkload(int siteCount) {
  static final String REPLACEMENT = "replacement";

  /** Stops at the first failure, after which the record's state is unknown. */
  void runStep(CheckSession session) throws InterruptedException {
    String key = session.createUniqueValue();
    int otherSite = session.draw(siteCount);
    Call update = Call.of(Call.Kind.UPDATE, Table.CONTEXTS, key);
    Call get = Call.of(Call.Kind.GET, Table.CONTEXTS, key);
    Call keep = update.with("/set/kept", "original");
    boolean isRecreated = session.draw(4) == 0;

    Reply firstRead = writeAndRead(session, update.with("/set/deleted", "original"), get);
    if (!firstRead.hasRecord()) {
      return;
    }
    Reply sharedRead = isRecreated ? firstRead : writeAndRead(session, keep, get);
    if (!sharedRead.hasRecord()
        || !session.sendToSite(otherSite, get.withAfter(sharedRead.getText("/version"))).isOk()) {
      return;
    }
    Call delete =
        Call.of(Call.Kind.DELETE, Table.CONTEXTS, key)
            .with("/context", firstRead.getText("/context"));
    Reply lastRead = writeAndRead(session, delete, get);
    if (isRecreated && lastRead.isOk()) {
      lastRead = writeAndRead(session, keep, get);
    }
    if (lastRead.hasRecord()) {
      session.sendToSite(
          otherSite,
          update.with("/set/kept", REPLACEMENT).with("/context", lastRead.getText("/context")));
      session.sendToSite(otherSite, get);
    }
  }

  /** Returns the reply to {@code read}, or the failure of {@code write}. */
  private static Reply writeAndRead(CheckSession session, Call write, Call read)
      throws InterruptedException {
    Reply reply = session.send(write);
    return reply.isOk() ? session.send(read) : reply;
  }
}
