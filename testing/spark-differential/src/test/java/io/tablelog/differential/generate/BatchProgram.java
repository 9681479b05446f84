package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Program;
import io.tablelog.differential.run.Step;
import io.tablelog.differential.run.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/** A program of batch statements on two tables. Each round changes a table and queries it. */
public final class BatchProgram implements Program {
  private static final int ROUND_COUNT = 14;
  private static final List<String> TABLE_NAMES = List.of("t1", "t2");

  private final Choices choices;
  private final int rowChangePercent;
  private final Schemas schemas;
  private final Definitions definitions;
  private final Inserts inserts;
  private final RowChanges rowChanges;
  private final Merges merges;
  private final DataFrameWrites dataFrameWrites;
  private final Queries queries;
  private final TimeTravel timeTravel;
  private final Tuning tuning;
  private final Reruns reruns;
  private int roundIndex;

  /** About {@code rowChangePercent} of the rounds run MERGE, UPDATE or DELETE. */
  public BatchProgram(long seed, int rowChangePercent) {
    this.choices = new Choices(seed);
    this.rowChangePercent = rowChangePercent;
    this.schemas = new Schemas(choices);
    this.definitions = new Definitions(choices);
    this.inserts = new Inserts(choices);
    this.rowChanges = new RowChanges(choices);
    this.merges = new Merges(choices);
    this.dataFrameWrites = new DataFrameWrites(choices);
    this.queries = new Queries(choices);
    this.timeTravel = new TimeTravel(choices);
    this.reruns = new Reruns(choices);
    this.tuning = new Tuning(choices);
  }

  @Override
  public List<Step> generateSteps(SortedMap<String, TableState> states) {
    timeTravel.recordStates(states);
    if (roundIndex++ > ROUND_COUNT) {
      return List.of();
    } else if (states.isEmpty()) {
      return generateSetup();
    }
    List<TableLayout> tables =
        states.entrySet().stream()
            .map(entry -> TableLayout.fromState(entry.getKey(), entry.getValue()))
            .toList();
    TableLayout table = choices.drawChance(60) ? tables.get(0) : choices.pickElement(tables);
    List<Step> steps = new ArrayList<>();
    steps.add(
        choices.drawChance(20)
            ? timeTravel.generateStep(table)
            : queries.generateQuery(table, choices.pickElement(tables)));
    if (states.get(table.name()).rows().size() < 3 && choices.drawChance(75)) {
      steps.add(inserts.generateLoad(table));
    }
    steps.addAll(
        choices.drawChance(rowChangePercent)
            ? List.of(generateRowChange(table, tables))
            : generateOtherChange(table, tables));
    return steps;
  }

  private List<Step> generateSetup() {
    List<Step> steps = new ArrayList<>(tuning.generateSettings());
    if (choices.drawChance(25)) {
      String zone = choices.pickValue("America/Los_Angeles", "Asia/Kolkata");
      steps.add(Step.ofAction("SET", Action.ofStatement("SET TIME ZONE '" + zone + "'")));
    }
    for (String name : TABLE_NAMES.subList(0, choices.drawInteger(1, 2))) {
      steps.addAll(generateTable("CREATE TABLE", name));
    }
    return steps;
  }

  private List<Step> generateTable(String command, String name) {
    TableLayout table = schemas.generateLayout(name);
    timeTravel.recordReplacement(name);
    return List.of(
        Definitions.createTable(command, table, choices.drawChance(20)),
        inserts.generateLoad(table),
        timeTravel.addBookmark(table));
  }

  private Step generateRowChange(TableLayout table, List<TableLayout> tables) {
    if (choices.drawChance(45)) {
      return merges.generateMerge(table, tables);
    } else if (choices.drawChance(65)) {
      return choices.drawChance(55)
          ? rowChanges.generateUpdate(table)
          : rowChanges.generateDelete(table);
    }
    TableLayout other = choices.pickElement(tables);
    return choices.drawChance(55)
        ? rowChanges.generateSubqueryUpdate(table, other)
        : rowChanges.generateSubqueryDelete(table, other);
  }

  private List<Step> generateOtherChange(TableLayout table, List<TableLayout> tables) {
    return choices.generateAny(
        () -> List.of(inserts.generateAppend(table, tables)),
        () -> List.of(inserts.generateOverwrite(table, tables)),
        () -> List.of(dataFrameWrites.generateAppend(table, tables)),
        () -> List.of(dataFrameWrites.generateOverwrite(table, tables)),
        () -> definitions.generateAlter(table),
        () -> definitions.generateAlter(table),
        () ->
            List.of(
                choices.drawChance(60)
                    ? generateSchemaMismatch(table)
                    : merges.generateEvolvingMerge(table)),
        () -> List.of(generateCreateAsSelect(table, tables)),
        () -> generateRerun(table, tables),
        () -> generateAdministration(table));
  }

  private Step generateSchemaMismatch(TableLayout table) {
    Step step = dataFrameWrites.generateSchemaMismatch(table);
    if (step.action().code().contains("overwriteSchema")) {
      timeTravel.recordReplacement(table.name());
    }
    return step;
  }

  private Step generateCreateAsSelect(TableLayout existing, List<TableLayout> tables) {

    TableLayout table =
        choices.drawChance(30)
            ? existing
            : schemas.generateLayout(choices.pickElement(TABLE_NAMES));
    timeTravel.recordReplacement(table.name());
    return choices.drawChance(55)
        ? definitions.generateCreateAsSelect(table, tables)
        : dataFrameWrites.generateCreate(table, tables);
  }

  /** The rows that are appended in between show whether the second run had any effect. */
  private List<Step> generateRerun(TableLayout table, List<TableLayout> tables) {
    Step write =
        choices.generateAny(
            () -> reruns.addBatchSettings(generateRowChange(table, tables)),
            () -> reruns.addBatchSettings(generateRowChange(table, tables)),
            () -> reruns.addBatchSettings(inserts.generateAppend(table, tables)),
            () -> reruns.addBatchSettings(inserts.generateOverwrite(table, tables)),
            () ->
                reruns.addBatchOptions(
                    options -> dataFrameWrites.generateAppend(table, tables, options)));
    return List.of(write, inserts.generateLoad(table), write.withFeature("rerun"));
  }

  private List<Step> generateAdministration(TableLayout table) {
    return choices.generateAny(
        () -> List.of(tuning.generateCompaction(table.name())),
        () -> List.of(tuning.generateCompaction(table.name())),
        () -> List.of(tuning.createCache(table.name())),
        () -> merges.generateProcedureCall(table),
        () -> List.of(inserts.createTruncate(table)),
        () -> generateTable("CREATE OR REPLACE TABLE", table.name()),
        () -> {
          timeTravel.removeBookmarks(table.name());
          return List.of(Step.ofWrite("DROP TABLE", table.name(), "DROP TABLE " + table.name()));
        });
  }
}
