package io.tablelog.core.log;

import io.tablelog.core.format.Entry;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.PartitioningCodec;
import io.tablelog.core.schema.TableProperties;
import java.util.ArrayList;
import java.util.List;

/**
 * A named addition to format version 2. A table gains it in the log object of the first request
 * that uses it, or with {@link TableFormats#DEFAULT_FEATURES}, and keeps it. Only a committer that
 * implements it can receive such a request.
 */
public enum FormatFeature {
  PRIMARY_KEYS("primary-keys", Scope.WRITER),
  SEQUENCE_GROUPS("sequence-groups", Scope.WRITER),
  VECTOR_PARTS("vector-parts", Scope.READER),
  ADDED_POSITIONS("added-positions", Scope.READER),
  ATTEMPT_CHAINS("attempt-chains", Scope.WRITER),
  REQUIRED_BATCH_IDS("required-batch-ids", Scope.WRITER),
  PARTITION_TRANSFORMS("partition-transforms", Scope.APPENDER),
  PARTITION_EVOLUTION("partition-evolution", Scope.APPENDER),
  MIGRATION("migration", Scope.APPENDER),
  TABLE_NAMES("table-names", Scope.APPENDER),
  UNDROP("undrop", Scope.READER),
  RESTORED_TABLES("restored-tables", Scope.READER),
  FENCE("fence", Scope.WRITER),
  EARLIER_PINS("earlier-pins", Scope.WRITER),
  PROMOTION("promotion", Scope.APPENDER),
  BATCH_GROUPS("batch-groups", Scope.READER);

  /** What a process cannot do without the feature. Each scope includes the earlier ones. */
  public enum Scope {
    /** Write the log, clean up, or send a server anything but blind appends and lease records. */
    WRITER,
    /** Read the log, or get files or entries from a server. */
    READER,
    /** Append through a server. */
    APPENDER
  }

  /** All features that this release implements. */
  public static final List<FormatFeature> ALL = List.of(values());

  private final String storedName;
  private final Scope scope;

  FormatFeature(String storedName, Scope scope) {
    this.storedName = storedName;
    this.scope = scope;
  }

  /**
   * Runs for every commit, so it must not decode a file list.
   *
   * @param definition the definition that the request sets, or an empty one
   */
  @SuppressWarnings("UnusedVariable")
  private boolean isUsedBy(Entry entry, TableDefinitionProto definition) {
    return switch (this) {
      case MIGRATION -> entry.getData().hasSource();
      case PRIMARY_KEYS -> definition.hasPrimaryKey();
      case SEQUENCE_GROUPS -> definition.getPrimaryKey().getSequenceGroupsCount() > 0;
      // The client declares it, and the committer checks that against the file list.
      case VECTOR_PARTS, ADDED_POSITIONS -> false;
      // The client declares it for a condition of its request.
      case ATTEMPT_CHAINS -> false;
      case REQUIRED_BATCH_IDS -> TableProperties.requiresBatchId(definition);
      case PARTITION_TRANSFORMS ->
          definition.getPartitionSpecsCount() > 0
              && PartitioningCodec.decodePartitioning(definition).specs().stream()
                  .anyMatch(PartitionSpec::hasTransforms);
      case PARTITION_EVOLUTION -> definition.getPartitionSpecsCount() > 1;
      case TABLE_NAMES -> entry.hasNaming();
      // These have control records.
      case FENCE, EARLIER_PINS, PROMOTION -> false;
      case UNDROP -> entry.hasUndrop();
      case RESTORED_TABLES -> entry.hasRestoredTable();
      case BATCH_GROUPS -> entry.getMembersCount() > 0 || entry.hasPredecessor();
    };
  }

  public String getStoredName() {
    return storedName;
  }

  public Scope getScope() {
    return scope;
  }

  /** Returns whether a table of {@code format} has this feature. */
  public boolean isEnabledIn(TableFormat format) {
    return format.getReaderFeaturesList().contains(storedName)
        || format.getWriterFeaturesList().contains(storedName);
  }

  /** Returns the lowest format that has this feature. */
  public TableFormat toFormat() {
    TableFormat.Builder format = TableFormats.VERSION_2.toBuilder();
    return scope == Scope.WRITER
        ? format.addWriterFeatures(storedName).build()
        : format.addReaderFeatures(storedName).build();
  }

  /** Returns the features that {@code request} uses, or names in {@code required_features}. */
  public static List<FormatFeature> listRequired(CommitRequest request) {
    TableDefinitionProto definition = getNewDefinition(request);
    List<FormatFeature> features = new ArrayList<>(0);
    for (FormatFeature feature : ALL) {
      if (feature.isUsedBy(request.getRecord().getEntry(), definition)
          || (feature == BATCH_GROUPS && exemptsGroups(request.getRecord().getRenewLease()))
          || (feature == EARLIER_PINS
              && request.getRecord().getRenewLease().hasEarlierPinnedVersion())
          || (feature == ATTEMPT_CHAINS && request.getSequencing().getPrecedingAttemptsCount() > 0)
          || (feature == FENCE && request.getRecord().hasFence())
          || request.getRequiredFeaturesList().contains(feature.storedName)) {
        features.add(feature);
      }
    }
    return features;
  }

  /** Completes {@code required_features}, before {@code request} goes to another process. */
  public static CommitRequest.Builder declareRequired(CommitRequest request) {
    CommitRequest.Builder declared = request.toBuilder();
    for (FormatFeature feature : listRequired(request)) {
      if (!request.getRequiredFeaturesList().contains(feature.storedName)) {
        declared.addRequiredFeatures(feature.storedName);
      }
    }
    return declared;
  }

  private static boolean exemptsGroups(RenewLease renewal) {
    return renewal.getRewriteReservation().getExemptsGroups()
        || renewal.getReservation().getExemptsGroups();
  }

  private static TableDefinitionProto getNewDefinition(CommitRequest request) {
    Entry entry = request.getRecord().getEntry();
    return switch (request.getDefinitionChangeCase()) {
      case CREATION -> request.getCreation().getDefinition();
      case ALTERATION -> request.getAlteration().getDefinition();
      case DEFINITIONCHANGE_NOT_SET ->
          entry.hasCreate() ? entry.getCreate() : entry.getAlter().getDefinition();
    };
  }
}
