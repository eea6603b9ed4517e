package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The options of the table that {@code backup restore-table} creates. */
final class TableCopyOptionsTest extends TransferFixture {
  @ParameterizedTest
  @ValueSource(strings = {"require-context", "no-require-context"})
  void copyHasTheOptionsOfItsSourceAndItsValuesOfOtherTypes(String table) throws IOException {
    execute("table create %s --%1$s".formatted(table)).assertSuccess();
    execute("update %s k --set age=unknown --overwrite".formatted(table)).assertSuccess();
    execute("table create %s --field-types {\"age\":\"integer\"}".formatted(table)).assertSuccess();
    Path backups = directory.resolve(table);
    execute("backup create " + backups).assertSuccess();

    for (int attempt = 0; attempt < 2; attempt++) {
      execute("backup restore-table %s %s %2$s-copy".formatted(backups, table)).assertSuccess();

      assertThat(readTable(table + "-copy")).isEqualTo(readTable(table));
      for (String option : new String[] {"require_context", "field_types"}) {
        assertThat(readOption(table + "-copy", option)).isEqualTo(readOption(table, option));
      }
    }
  }

  @Test
  void sourceIsATargetOnlyAfterItsDrop() throws IOException {
    execute("table create same --no-require-context").assertSuccess();
    execute("update same kept --set age=1").assertSuccess();
    execute("update same deleted --set age=2").assertSuccess();
    Path backups = directory.resolve("same");
    execute("backup create " + backups).assertSuccess();
    execute("delete same deleted").assertSuccess();
    String command = "backup restore-table %s same same".formatted(backups);

    execute(command).assertFailure(1, "is not a copy");

    execute("get same deleted").assertFailure(3, "does not exist");
    execute("table drop same --delete-all-records").assertSuccess();
    execute(command).assertSuccess();
    execute(command).assertSuccess();
    execute("get same deleted").assertSuccess();
  }

  @Test
  void recoveredTableIsNoTargetForALaterBackup() {
    Path backups = directory.resolve("recovered");
    String command = "backup restore-table %s recovered recovered".formatted(backups);
    execute("table create recovered --no-require-context").assertSuccess();
    execute("update recovered k --set age=1").assertSuccess();
    execute("backup create " + backups).assertSuccess();
    execute("table drop recovered --delete-all-records").assertSuccess();
    execute(command).assertSuccess();
    execute("backup create " + backups).assertSuccess();
    execute("delete recovered k").assertSuccess();

    execute(command).assertFailure(1, "is not a copy");

    execute("get recovered k").assertFailure(3, "does not exist");
  }

  @Test
  void existingTargetKeepsItsOptions() throws IOException {
    execute("table create loose --no-require-context").assertSuccess();
    execute("update loose k --set age:=1").assertSuccess();
    execute("table create strict --require-context --field-types {\"age\":\"integer\"}")
        .assertSuccess();
    Path backups = directory.resolve("loose");
    execute("backup create " + backups).assertSuccess();

    execute("backup restore-table %s loose strict".formatted(backups)).assertSuccess();

    assertThat(readTable("strict")).isEqualTo(readTable("loose"));
    assertThat(readOption("strict", "require_context").asBoolean()).isTrue();
    assertThat(readOption("strict", "field_types").path("age").asText()).isEqualTo("integer");
  }

  private static JsonNode readOption(String table, String option) throws IOException {
    return cluster
        .connectToSite(0)
        .send(ApiRequest.listTables())
        .path("tables")
        .valueStream()
        .filter(definition -> definition.path("name").asText().equals(table))
        .findFirst()
        .orElseThrow()
        .path(option);
  }
}
