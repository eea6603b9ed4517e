package io.curie.peers.postgresql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.curie.bench.run.Load;
import io.curie.bench.workload.Registry;
import io.curie.bench.workload.WorkloadOptions;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class CaseStoreTest {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\d+");

  @Test
  void translatesEveryRequestOfTheMixToFewStatements() {
    Load.Source source = new Registry("cases", 1, new WorkloadOptions()).createSource(List.of());
    var random = new SplittableRandom(1);
    Set<String> statements = new HashSet<>();
    for (int index = 0; index < 10_000; index++) {
      Request request = Objects.requireNonNull(source.createRequest(0, random));
      CaseStore.Call call = CaseStore.translateRequest(request, Layout.SCANS);
      statements.add(call.text());
      assertEquals(
          PLACEHOLDER.matcher(call.text()).results().map(match -> match.group()).distinct().count(),
          call.parameters().size(),
          call.text());
      if (request instanceof Request.UpdateRecord write) {
        for (FieldEdit edit : write.update().edits()) {
          if (edit instanceof FieldEdit.SetValue(FieldPath path, Value value)) {
            assertTrue(call.parameters().contains(value.asString()), path + " in " + call.text());
          }
        }
      }
    }
    assertTrue(statements.size() < 40, statements.size() + " statements");
  }
}
