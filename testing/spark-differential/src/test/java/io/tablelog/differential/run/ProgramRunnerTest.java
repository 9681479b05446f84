package io.tablelog.differential.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.differential.run.Step.Refusal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the comparison detects each kind of fault. */
@Tag("slow")
class ProgramRunnerTest {
  private static final Step CREATE = Step.ofWrite("", "t", "CREATE TABLE t (x DOUBLE)");
  private static final Step INSERT = Step.ofWrite("", "t", "INSERT INTO t VALUES (0)");
  private static final Action REFUSE = Action.ofStatement("SELECT * FROM missing");

  private static final Action INSERT_AND_REFUSE =
      new Action(
          "insert and refuse",
          engine -> {
            INSERT.action().body().runOn(engine);
            return REFUSE.body().runOn(engine);
          });

  @TempDir static Path directory;

  @AfterAll
  static void closeWarehouses() {
    ProgramRunner.closeWarehouses();
  }

  @Test
  void reportsOtherRowsWithoutIrrelevantSteps() {
    assertThatProgramFails(
            Step.ofAction("", Action.ofQuery("SELECT 'irrelevant'")),
            INSERT.withAction(Action.ofStatement("INSERT INTO t VALUES (-0.0D)")))
        .hasMessageContainingAll(
            "Missing 1 rows: [[0.0]]", "Unexpected 1 rows: [[-0.0]]", "CREATE TABLE")
        .hasMessageNotContaining("irrelevant");
  }

  @Test
  void reportsOtherSchema() {
    assertThatProgramFails(
            Step.ofWrite("", "t", "ALTER TABLE t ADD COLUMN y INT").withReference(Action.NOTHING))
        .hasMessageContaining("definitions differ");
  }

  @Test
  void reportsAcceptedInvalidStep() {
    assertThatProgramFails(INSERT.withReference(REFUSE)).hasMessageContaining("Delta rejected");
  }

  @Test
  void reportsForbiddenRefusal() {
    assertThatProgramFails(INSERT.withAction(REFUSE)).hasMessageContaining("must support");
  }

  @Test
  void reportsInternalErrorWhereRefusalIsAllowed() {
    Action crash = Action.ofCommand("crash", engine -> engine.resolvePath("\0"));
    assertThatProgramFails(INSERT.withAction(crash).allowRefusal())
        .hasMessageContaining("internal error");
  }

  @Test
  void reportsRefusalThatChangedTheTable() {
    assertThatProgramFails(INSERT.withAction(INSERT_AND_REFUSE).allowRefusal())
        .hasMessageContaining("changed the table");
  }

  @Test
  void reportsFailedStreamThatRepeatedRows() {
    assertThatProgramFails(
            INSERT,
            INSERT
                .withAction(INSERT_AND_REFUSE)
                .withReference(Action.NOTHING)
                .withRefusal(Refusal.AFTER_PARTIAL_APPEND))
        .hasMessageContaining("lost or added rows");
  }

  private static AbstractThrowableAssert<?, ?> assertThatProgramFails(Step... steps) {
    Program program =
        tables ->
            tables.isEmpty()
                ? Stream.concat(Stream.of(CREATE), Stream.of(steps)).toList()
                : List.of();
    return assertThatThrownBy(
            () -> new ProgramRunner(directory, false).runProgram(program, new Statistics()))
        .isInstanceOf(AssertionError.class);
  }
}
