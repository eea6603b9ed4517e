package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.copyByImport;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.ImportPreview.Outcome;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.RecordImport.Mode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Imports of rows without a context into existing records. */
final class CopiedRowTest {
  @Test
  void repeatedCopyOfAConflictWithEventTimesIsUnchanged() {
    Replica source = createConflict("pending");
    Replica copy = copyByImport(source);

    assertThat(previewImport(copy, source, Mode.MERGE).outcome()).isEqualTo(Outcome.UNCHANGED);
    assertThat(previewImport(copy, createConflict("other"), Mode.MERGE).outcome())
        .isEqualTo(Outcome.OTHER_VALUE);
  }

  private static Replica createConflict(String element) {
    var sites = new Replica[] {new Replica(0), new Replica(1), new Replica(2)};
    send(sites[0], 1, builder().add("lab", element));
    send(sites[1], 2, builder().set("lab", null));
    send(sites[2], 3, builder().set("lab", Map.of("result", "positive")));
    Replica.converge(sites);
    return sites[0];
  }

  private static ImportPreview previewImport(Replica target, Replica source, Mode mode) {
    var row = new RecordImport(mode, readContent(source));
    var mutation = new Mutation.Import(row, Protection.TYPES, null);
    var dot = new Dot(target.actor, target.sequences.get(target.actor) + 1);
    return new ImportEvaluator(target.record, mutation, null, dot, 10, 0, target.sequences)
        .createPreview();
  }

  private static RecordContent readContent(Replica site) {
    return RecordContent.fromBody(site.record.render(null, List.of()));
  }
}
