package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Operator;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Draws distinct files, and predicates over them, with many boundary cases. */
final class RandomFiles {
  private static final int LONG_FIELD = 1;
  private static final int STRING_FIELD = 2;
  private static final int DOUBLE_FIELD = 3;
  private static final int WIDE_FIELD = 254;
  private static final List<Integer> FIELDS =
      List.of(LONG_FIELD, STRING_FIELD, DOUBLE_FIELD, WIDE_FIELD);
  private static final List<List<Integer>> PARTITIONINGS =
      List.of(
          List.of(),
          List.of(LONG_FIELD),
          List.of(STRING_FIELD, LONG_FIELD),
          List.of(WIDE_FIELD, DOUBLE_FIELD));

  private final Random random;
  private final boolean hasIncompleteStatistics;
  private List<Integer> partitionFieldIds;
  private int fileCount;

  RandomFiles(Random random) {
    this.random = random;
    hasIncompleteStatistics = random.nextBoolean();
    changePartitioning();
  }

  void changePartitioning() {
    partitionFieldIds = PARTITIONINGS.get(random.nextInt(PARTITIONINGS.size()));
  }

  List<DataFile> drawFiles(int count) {
    return Stream.generate(this::drawFile).limit(count).toList();
  }

  BoundPredicate drawPredicate(int depth) {
    if (depth > 0 && random.nextInt(3) > 0) {
      List<BoundPredicate> children =
          Stream.generate(() -> drawPredicate(depth - 1)).limit(random.nextInt(4)).toList();
      return random.nextInt(3) > 0 ? BoundPredicate.and(children) : BoundPredicate.or(children);
    }
    int fieldId = FIELDS.get(random.nextInt(FIELDS.size()));
    boolean isFloatingPoint = fieldId == DOUBLE_FIELD;
    return switch (random.nextInt(8)) {
      case 0 -> new BoundPredicate.IsNull(fieldId, random.nextBoolean());
      case 1, 2, 3 ->
          new BoundPredicate.Comparison(
              fieldId, Operator.values()[random.nextInt(4)], drawLiteral(fieldId), isFloatingPoint);
      case 4 ->
          BoundPredicate.and(
              List.of(
                  new BoundPredicate.Comparison(
                      fieldId,
                      Operator.GREATER_THAN_OR_EQUAL,
                      drawLiteral(fieldId),
                      isFloatingPoint),
                  new BoundPredicate.Comparison(
                      fieldId,
                      Operator.LESS_THAN_OR_EQUAL,
                      drawLiteral(fieldId),
                      isFloatingPoint)));
      default ->
          new BoundPredicate.In(
              fieldId,
              Stream.generate(() -> drawLiteral(fieldId)).limit(1 + random.nextInt(3)).toList(),
              random.nextInt(5) == 0,
              isFloatingPoint);
    };
  }

  private DataFile drawFile() {
    int rowCount = random.nextInt(3);
    DataFile.Builder file =
        DataFile.builder()
            .setPath(drawPath())
            .setRowCount(rowCount)
            .setByteCount(random.nextInt(1000));
    for (int fieldId : partitionFieldIds) {
      file.addPartitionValue(fieldId, random.nextInt(20) == 0 ? null : drawLiteral(fieldId));
    }
    for (int fieldId : FIELDS) {
      if (!drawOmission()) {
        List<Value> bounds = new ArrayList<>(List.of(drawValue(fieldId)));
        bounds.add(random.nextInt(8) == 0 ? drawValue(fieldId) : bounds.get(0));
        bounds.sort(null);
        file.addStatistics(
            new ColumnStatistics(
                fieldId,
                drawOmission() ? random.nextInt(rowCount + 2) - 1 : 0,
                drawOmission() ? random.nextInt(3) - 1 : 0,
                drawOmission() ? null : bounds.get(0),
                drawOmission() ? null : bounds.get(1)));
      }
    }
    return file.build();
  }

  private String drawPath() {
    Upload upload = new Upload(1 + random.nextInt(200), 1 + random.nextInt(3));
    fileCount++;
    return switch (random.nextInt(8)) {
      case 0 -> "s3://bucket/impörted/" + fileCount;
      case 1 -> upload.createDataKey("task-" + fileCount);
      default -> upload.createDataKey(HexFormat.of().toHexDigits(fileCount));
    };
  }

  private boolean drawOmission() {
    return hasIncompleteStatistics && random.nextInt(25) == 0;
  }

  private Value drawLiteral(int fieldId) {
    return fieldId == DOUBLE_FIELD && random.nextInt(10) == 0 ? Value.NAN : drawValue(fieldId);
  }

  private Value drawValue(int fieldId) {
    return switch (fieldId) {
      case LONG_FIELD -> Value.ofLong((random.nextInt(21) - 10) * 128L);
      case DOUBLE_FIELD -> Value.ofDouble((random.nextInt(21) - 10) / 4.0);
      case STRING_FIELD -> Value.fromBytes(drawBytes());
      default -> Value.ofString("a prefix that is longer than 8 bytes " + random.nextInt(30));
    };
  }

  private byte[] drawBytes() {
    byte[] bytes = new byte[random.nextInt(3)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) (random.nextInt(4) - 1);
    }
    return bytes;
  }
}
