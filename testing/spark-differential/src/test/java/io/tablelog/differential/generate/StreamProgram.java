package io.tablelog.differential.generate;

import io.tablelog.differential.generate.StreamJob.Output;
import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Program;
import io.tablelog.differential.run.Step;
import io.tablelog.differential.run.Step.Refusal;
import io.tablelog.differential.run.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.apache.spark.sql.types.DataTypes;

/** A program that restarts one stream several times, and changes its input in between. */
public final class StreamProgram implements Program {
  private static final int RESTART_COUNT = 4;

  private final Choices choices;
  private final boolean damagesCheckpoint;
  private final Sources sources;
  private final RowChanges rowChanges;
  private final Tuning tuning;
  private final Definitions definitions;
  private final TableLayout sink;
  private final StreamJob job;
  private final boolean skipsChangeCommits;
  private TableLayout source;
  private int runCount;
  private boolean isDamaged;

  /**
   * With {@code damagesCheckpoint}, the reference is a batch query, because Delta's stream would
   * itself lose or repeat rows.
   */
  public StreamProgram(long seed, boolean damagesCheckpoint) {
    this.choices = new Choices(seed);
    this.damagesCheckpoint = damagesCheckpoint;
    this.sources = new Sources(choices);
    this.rowChanges = new RowChanges(choices);
    this.definitions = new Definitions(choices);
    this.tuning = new Tuning(choices);
    this.source = new Schemas(choices).generateLayout("source");
    // Successive programs take turns, so that a short run has every kind of output.
    Output output = Output.values()[Math.floorMod(seed, Output.values().length)];
    String query;
    if (output.isAggregation()) {
      sink =
          new TableLayout(
              StreamJob.SINK,
              List.of(
                  new Column("id", DataTypes.LongType),
                  new Column("row_count", DataTypes.LongType)),
              List.of());
      query = "SELECT id::BIGINT AS id, count(*) AS row_count FROM %s GROUP BY 1";
    } else {
      sink =
          new TableLayout(
              StreamJob.SINK,
              choices.shuffleElements(source.columns()),
              choices.pickSubset(source.partitionColumns(), 0, 2));
      query = "SELECT * FROM %s" + choices.pickValue("", " WHERE id > 3");
    }
    boolean namesWriter =
        damagesCheckpoint
            && (output == Output.APPEND || output == Output.COMPLETE)
            && choices.drawChance(50);
    job =
        new StreamJob(
            source,
            choices.drawChance(30),
            query,
            output,
            namesWriter ? Map.of("writer-id", "stream") : Map.of());
    skipsChangeCommits = !damagesCheckpoint && !job.readsFiles() && choices.drawChance(50);
  }

  @Override
  public List<Step> generateSteps(SortedMap<String, TableState> tables) {
    if (runCount++ > RESTART_COUNT) {
      return List.of();
    } else if (tables.isEmpty()) {
      return generateFirstRun();
    }
    source = TableLayout.fromState(source.name(), tables.get(source.name()));
    List<Step> steps = new ArrayList<>();
    for (int count = choices.drawInteger(0, 2); count > 0; count--) {
      steps.add(choices.drawChance(70) ? generateInput() : generateTableChange());
    }
    if (choices.drawChance(30)) {
      steps.addAll(generateSchemaChange());
    }
    if (damagesCheckpoint && choices.drawChance(35)) {
      steps.add(generateDamage());
    }
    if (choices.drawChance(30)) {
      steps.add(CheckpointDamage.DELETE_LAST_COMMIT);
    }
    steps.add(generateRun());
    return steps;
  }

  private List<Step> generateFirstRun() {
    List<Step> steps = new ArrayList<>(tuning.generateSettings());
    steps.add(Definitions.createTable("CREATE TABLE", source, false));
    steps.add(Definitions.createTable("CREATE TABLE", sink, false));
    steps.add(generateInput());
    steps.add(generateRun());
    if (damagesCheckpoint) {
      steps.add(CheckpointDamage.BACK_UP);
    }
    return steps;
  }

  /** Alters the source and the sink alike. Delta's stream survives only an added column. */
  private List<Step> generateSchemaChange() {
    if (job.readsFiles() || job.output().isAggregation()) {
      return List.of();
    }
    List<String> changes =
        damagesCheckpoint
            ? definitions.generateValueColumnChanges(source)
            : List.of(definitions.generateColumnAddition(source));
    return Stream.of(source, sink)
        .flatMap(table -> changes.stream().map(change -> Definitions.createAlter(table, change)))
        .toList();
  }

  /** The source table also gets the rows of input files, because the batch query reads it. */
  private Step generateInput() {
    String query = sources.generateQuery(source, List.of());
    Step insert =
        Step.ofWrite("INSERT INTO", source.name(), "INSERT INTO " + source.name() + " " + query);
    if (!job.readsFiles()) {
      return insert;
    }
    Action writeFiles =
        Action.ofCommand(
            insert.action().code() + "; <append the same rows to the input directory>",
            engine -> {
              insert.action().body().runOn(engine);
              engine
                  .getSession()
                  .sql(query)
                  .write()
                  .mode("append")
                  .parquet(engine.resolvePath(StreamJob.INPUT_DIRECTORY).toString());
            });
    return Step.ofWrite("INSERT INTO", source.name(), writeFiles);
  }

  private Step generateTableChange() {
    if (skipsChangeCommits) {
      return choices.drawChance(50)
          ? rowChanges.generateUpdate(source)
          : rowChanges.generateDelete(source);
    }
    return tuning.generateCompaction(choices.pickValue(source, source, sink).name());
  }

  private Step generateDamage() {
    isDamaged = true;
    List<Step> damages =
        new ArrayList<>(
            List.of(CheckpointDamage.DELETE_LAST_BATCH, CheckpointDamage.RESTORE_BACKUP));
    // Without a writer id, an append with a new query id is a new job, which writes its input
    // again.
    if (job.output() != Output.APPEND || !job.sinkOptions().isEmpty()) {
      damages.addAll(List.of(CheckpointDamage.DELETE_DIRECTORY, CheckpointDamage.DELETE_QUERY_ID));
    }
    return choices.pickElement(damages);
  }

  private Step generateRun() {
    Map<String, String> options = new HashMap<>();
    if (choices.drawChance(50)) {
      options.put("maxFilesPerTrigger", choices.pickValue("2", "3", "5"));
    }
    if (skipsChangeCommits) {
      options.put("skipChangeCommits", "true");
    }
    Action run =
        choices.drawChance(25)
            ? job.createInterruptedRun(options, choices.drawInteger(4, 12))
            : job.createRun(options);
    Step step =
        Step.ofWrite(
            (isDamaged ? "damaged stream, " : "stream, ") + job.output(), StreamJob.SINK, run);
    return step.withReference(damagesCheckpoint ? job.createBatchEquivalent() : run)
        .withRefusal(isDamaged ? Refusal.AFTER_PARTIAL_APPEND : Refusal.FORBIDDEN);
  }
}
