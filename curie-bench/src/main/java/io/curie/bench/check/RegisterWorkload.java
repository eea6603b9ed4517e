package io.curie.bench.check;

/** Reads, writes and compare-and-sets unique values on a few keys that only one site uses. */
final class RegisterWorkload {
  private RegisterWorkload() {}

  static void runStep(CheckSession session) throws InterruptedException {
    String key = "s" + session.getSite() + "-" + session.drawKey(3, 4);
    Call write =
        Call.of(Call.Kind.UPDATE, Table.REGISTERS, key)
            .with("/set/value", session.createUniqueValue());
    if (session.draw(3) == 0) {
      session.send(write);
      return;
    }
    Reply read = session.send(Call.of(Call.Kind.GET, Table.REGISTERS, key));
    if (read.isOk() && session.draw(2) == 0) {
      session.send(
          read.hasRecord()
              ? write.with("/require", "unchanged").with("/context", read.getText("/context"))
              : write.with("/require", "absent"));
    }
  }
}
