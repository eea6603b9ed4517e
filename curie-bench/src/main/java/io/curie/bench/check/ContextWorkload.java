package io.curie.bench.check;

/**
 * Uses a context that has observed a delete in another site, which holds the deleted field and may
 * not have received the delete yet. That site has written the field {@code kept}, which arrives
 * just before or after the delete. Also races a {@code set} and a {@code keep} with other writes.
 */
record ContextWorkload(int siteCount) {
  static final String REPLACEMENT = "replacement";
  static final String READ_RESULT = "negative";
  static final String CHANGED_RESULT = "positive";

  /** About the time that a write takes to reach another site. */
  private static final int MAX_DELETE_DELAY_MILLIS = 100;

  /** Stops at the first failure, after which the record's state is unknown. */
  void runStep(CheckSession session) throws InterruptedException {
    writeAfterDelete(session);
    setValueThatWasRead(session);
    deleteKeptRecord(session);
  }

  /**
   * Deletes a record in a site that may lack both its first delete and the keep of its survivor.
   */
  private void deleteKeptRecord(CheckSession session) throws InterruptedException {
    String key = session.createUniqueValue();
    int otherSite = session.draw(siteCount);
    Call update = Call.of(Call.Kind.UPDATE, Table.CONTEXTS, key);
    Call get = Call.of(Call.Kind.GET, Table.CONTEXTS, key);
    Reply creation = session.send(update.with("/set/deleted", "original"));
    if (!creation.isOk()) {
      return;
    }
    Reply read = session.sendToSite(otherSite, get.withAfter(creation.getText("/version")));
    if (!read.hasRecord()) {
      return;
    }
    String context = read.getText("/context");
    Call delete = Call.of(Call.Kind.DELETE, Table.CONTEXTS, key).with("/context", context);
    if (!session.send(update.with("/set/survivor", "edit").with("/context", context)).isOk()
        || !session.send(delete).isOk()
        || !session.send(update.with("/keep", true).with("/require", "exists")).isOk()) {
      return;
    }
    Reply lastDelete = session.sendToSite(otherSite, delete);
    if (lastDelete.isOk()) {
      session.send(get.withAfter(lastDelete.getText("/version")));
    }
  }

  /** Two writes share a context. The second sets the value that was read, in any site. */
  private void setValueThatWasRead(CheckSession session) throws InterruptedException {
    String key = session.createUniqueValue();
    Call update = Call.of(Call.Kind.UPDATE, Table.CONTEXTS, key);
    Call get = Call.of(Call.Kind.GET, Table.CONTEXTS, key);
    if (!session.send(update.with("/set/result", READ_RESULT)).isOk()) {
      return;
    }
    Reply read = session.send(get);
    if (!read.hasRecord()) {
      return;
    }
    Call edit = update.with("/context", read.getText("/context"));
    Reply change = session.send(edit.with("/set/result", CHANGED_RESULT));
    if (change.isOk()) {
      int site = session.draw(siteCount);
      session.sendToSite(
          site, edit.with("/set/result", READ_RESULT).withAfter(change.getText("/version")));
      session.sendToSite(site, get);
    }
  }

  private void writeAfterDelete(CheckSession session) throws InterruptedException {
    String key = session.createUniqueValue();
    int otherSite = session.draw(siteCount);
    Call update = Call.of(Call.Kind.UPDATE, Table.CONTEXTS, key);
    Call get = Call.of(Call.Kind.GET, Table.CONTEXTS, key);
    if (!session.send(update.with("/set/deleted", "original")).isOk()) {
      return;
    }
    Reply firstRead = session.send(get);
    if (!firstRead.hasRecord()) {
      return;
    }
    Reply remoteWrite =
        session.sendToSite(
            otherSite,
            update.with("/set/kept", "original").withAfter(firstRead.getText("/version")));
    Thread.sleep(session.draw(MAX_DELETE_DELAY_MILLIS));
    Call delete =
        Call.of(Call.Kind.DELETE, Table.CONTEXTS, key)
            .with("/context", firstRead.getText("/context"));
    if (!remoteWrite.isOk() || !session.send(delete).isOk()) {
      return;
    }
    Reply lastRead = session.send(get.withAfter(remoteWrite.getText("/version")));
    if (lastRead.hasRecord()) {
      session.sendToSite(
          otherSite,
          update.with("/set/kept", REPLACEMENT).with("/context", lastRead.getText("/context")));
      session.sendToSite(otherSite, get);
    }
  }
}
