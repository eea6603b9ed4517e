package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.copyByImport;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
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

  @Test
  void overwriteReplacesANullWithAnObject() {
    var target = new Replica(0);
    target.update(builder().set("lab", null).set("case.contact", null).set("name", "Ada"));
    var source = new Replica(1);
    source.update(
        builder()
            .set("lab.result", "positive")
            .increment("lab.count", 2)
            .add("case.contact.phones", "555-0100"));

    ImportPreview preview = previewImport(target, source, Mode.OVERWRITE);

    assertThat(preview.outcome()).isEqualTo(Outcome.UPDATED);
    assertThat(previewImport(target, source, Mode.MERGE).outcome()).isEqualTo(Outcome.OTHER_VALUE);
    source.update(builder().set("name", "Ada"));
    assertThat(RecordContent.fromBody(preview.after())).isEqualTo(readContent(source));
    source.update(builder().unset("name"));
    source.update(builder().set("name.first", "Ada"));
    assertThat(previewImport(target, source, Mode.OVERWRITE).outcome()).isEqualTo(Outcome.FAILED);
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
    RecordContent content = readContent(source);
    // The command names the stored values that are in the way of the row's.
    List<FieldPath> absentPaths =
        readContent(target).fields().keySet().stream()
            .filter(path -> !content.fields().containsKey(path))
            .filter(path -> !FieldPaths.findOverlap(content.fields(), path).isEmpty())
            .toList();
    var row = new RecordImport(mode, content, absentPaths, null);
    var mutation = new Mutation.Import(row, Protection.TYPES, null);
    var dot = new Dot(target.actor, target.sequences.get(target.actor) + 1);
    return new ImportEvaluator(target.record, mutation, null, dot, 10, 0, target.sequences)
        .createPreview();
  }

  private static RecordContent readContent(Replica site) {
    return RecordContent.fromBody(site.record.render(null, List.of()));
  }
}
