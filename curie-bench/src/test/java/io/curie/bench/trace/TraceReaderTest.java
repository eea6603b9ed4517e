package io.curie.bench.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.bench.run.FaultInjector;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.Request;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TraceReaderTest {
  private static final String INDEX_LINE =
      "{'control':'define_index','name':'i','fields':['a','b']}";

  @TempDir private Path directory;

  @Test
  void readsGzipAndGeneratesTheSameTextEachTime() throws IOException {
    String update =
        "{'site':1,'client':7,'at_ms':1.5,'op':'update','key':'k','set':{'n':{'$text':90}}}";
    List<TraceLine> lines = readLines(true, update, "", update);

    assertThat(lines).hasSize(2);
    assertThat(lines.getFirst().atNanos()).isEqualTo(1_500_000);
    assertThat(getText(lines.getFirst()))
        .hasSize(90)
        .isNotEqualTo(getText(lines.getLast()))
        .isEqualTo(getText(readLines(false, update).getFirst()));
  }

  @Test
  void cutsBothDirectionsBetweenGroups() throws IOException {
    assertThat(readLines(false, "{'control':'cut','groups':[[0],[2]]}").getFirst().action())
        .isEqualTo(
            new TraceLine.Cut(List.of(new FaultInjector.Link(0, 2), new FaultInjector.Link(2, 0))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {'site':0                                                          | is not valid JSON at column
      []                                                                 | expected a JSON object
      {'site':0}                                                         | expected either op or control
      {'site':3,'client':0,'op':'get','key':'k'}                         | site: 3 is not between 0 and 2
      {'site':0,'op':'get','key':'k'}                                    | client is missing
      {'site':0,'client':0,'op':'put'}                                   | op is put
      {'site':0,'client':0,'op':'get','key':'k','read_first':true}       | unknown members [read_first]
      {'site':0,'client':0,'op':'update','key':'k','increment':{'n':1.5}} | increment: number is not
      {'site':0,'client':0,'op':'query','index':'j'}                     | index is j
      {'site':0,'client':0,'op':'count','index':'i','where':{'b':1}}     | where must name a prefix
      {'control':'cut','groups':[[0,1],[1]]}                             | groups: a site is listed twice
      {'control':'heal','at_ms':-1}                                      | at_ms: expected a duration
      """)
  void namesTheLineAndItsFault(String line, String expectedMessage) {
    assertThatThrownBy(() -> readLines(false, INDEX_LINE, line))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("trace, line 2: " + expectedMessage);
  }

  private static String getText(TraceLine line) {
    var request = (Request.UpdateRecord) ((TraceLine.Operation) line.action()).request();
    return ((FieldEdit.SetValue) request.update().edits().getFirst()).value().asString();
  }

  private List<TraceLine> readLines(boolean isGzip, String... lines) throws IOException {
    Path file = directory.resolve("trace");
    try (OutputStream output =
        isGzip ? new GZIPOutputStream(Files.newOutputStream(file)) : Files.newOutputStream(file)) {
      output.write(String.join("\n", lines).replace('\'', '"').getBytes(UTF_8));
    }
    try (var reader = new TraceReader(file, "cases", 3)) {
      return Stream.generate(reader::readLine).takeWhile(Objects::nonNull).toList();
    }
  }
}
