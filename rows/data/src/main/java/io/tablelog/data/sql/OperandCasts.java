package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * DuckDB casts the operands of a comparison to one type. This refuses a comparison in which that
 * makes different values equal, so that a job would change rows that its SQL does not name.
 *
 * @param unifiesTypes whether DuckDB chooses the type as for the elements of a list, which may drop
 *     decimal places. An operator on scalars keeps all of them.
 */
record OperandCasts(Session session, boolean isOrdering, boolean unifiesTypes) {
  private static final String NULL_TYPE = "\"NULL\"";
  private static final Set<String> TEXT_TYPES = Set.of("VARCHAR", "JSON");
  private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((\\d+),(\\d+)\\)");
  private static final Map<String, Double> MAX_INTEGERS =
      Map.of("INTEGER", 0x1p31, "BIGINT", 0x1p63, "HUGEINT", 0x1p127);
  private static final String HAS_NANOSECONDS = "regexp_matches(v, ':\\d+\\.\\d{6}0*[1-9]')";

  void checkOperands(List<Operand> allOperands) {
    List<Operand> operands =
        allOperands.stream().filter(operand -> !operand.getTypeName().equals(NULL_TYPE)).toList();
    List<Operand> subjects = operands.stream().filter(Operand::dependsOnRow).toList();
    if (subjects.isEmpty() || operands.stream().map(Operand::type).distinct().count() == 1) {
      return;
    }
    Optional<ValueType> shape =
        operands.stream().map(Operand::type).filter(type -> !type.children().isEmpty()).findFirst();
    if (shape.isPresent()) {
      checkChildren(
          operands.stream()
              .map(operand -> isText(operand) ? operand.splitText(shape.get()) : operand)
              .toList());
      return;
    }
    for (Operand subject : subjects) {
      if (isText(subject)) {
        operands.forEach(other -> checkTextSubject(subject, other));
      }
    }
    findCommonType(operands)
        .ifPresent(
            type ->
                subjects.forEach(
                    subject -> operands.forEach(other -> checkPair(subject, other, type))));
  }

  private void checkChildren(List<Operand> operands) {
    boolean hasTuple = operands.stream().anyMatch(operand -> operand.type().isTuple());
    ListMultimap<String, Operand> childrenByKey = ArrayListMultimap.create();
    for (Operand operand : operands) {
      int index = 0;
      for (Map.Entry<String, Operand> child : operand.listChildren().entrySet()) {
        childrenByKey.put(
            hasTuple ? Integer.toString(index++) : Ascii.toLowerCase(child.getKey()),
            child.getValue());
      }
    }
    Multimaps.asMap(childrenByKey)
        .values()
        .forEach(new OperandCasts(session, isOrdering, /* unifiesTypes= */ true)::checkOperands);
  }

  /** A string takes the type of the other operands. */
  private Optional<String> findCommonType(List<Operand> operands) {
    List<String> types =
        operands.stream()
            .filter(operand -> !isText(operand))
            .map(Operand::getTypeName)
            .distinct()
            .toList();
    if (types.size() <= 1) {
      return types.stream().findFirst();
    }
    try {
      String list = Sql.joinItems(types, type -> "CAST(NULL AS " + type + ")");
      return Optional.ofNullable(session.describeQuery("SELECT [" + list + "][1] AS v").get("v"));
    } catch (IllegalArgumentException e) {
      // No number or time is converted between such types.
      return Optional.empty();
    }
  }

  private void checkTextSubject(Operand subject, Operand other) {
    String type = other.getTypeName();
    boolean parsesText =
        Sql.isExactNumber(type)
            || Sql.isFloatingPoint(type)
            || isTemporal(type)
            || (other.hasSubquery() && !isText(other));
    checkArgument(
        !parsesText || (!other.dependsOnRow() && findValue(other, "true").isEmpty()),
        "The string %s is compared with %s of type %s, which other strings would also equal; quote that value, or cast one side, as in v::VARCHAR",
        subject.description(),
        other.description(),
        type);
  }

  private void checkPair(Operand subject, Operand other, String commonType) {
    if (unifiesTypes && DECIMAL.matcher(commonType).matches()) {
      checkDecimalPlaces(subject, other, commonType);
    }
    if (other.dependsOnRow()) {
      return;
    }
    if (Sql.isFloatingPoint(commonType)) {
      checkFloatingPoint(subject, other, commonType);
    } else if (isText(other) && Sql.isExactNumber(commonType)) {
      checkNumberTexts(subject, other, commonType);
    } else if (isText(other) && isTemporal(commonType)) {
      checkTimeTexts(subject, other, commonType);
    }
  }

  private void checkDecimalPlaces(Operand subject, Operand other, String commonType) {
    String type = other.getTypeName();
    if (getScale(type) > getScale(commonType)) {
      checkArgument(
          !other.dependsOnRow()
              && findValue(other, "round(v, %s) <> v".formatted(getScale(commonType))).isEmpty(),
          "%s is compared with other numbers as %s, which would round %s; cast both sides to %s",
          subject.description(),
          commonType,
          other.description(),
          type);
    }
  }

  private void checkFloatingPoint(Operand subject, Operand other, String commonType) {
    String type = subject.getTypeName();
    String value = "TRY_CAST(v AS " + commonType + ")";
    if (Sql.isExactNumber(type)) {
      // A bound such as an average is approximate, so only an equality must resolve every decimal
      // place.
      double limit =
          (commonType.equals("FLOAT") ? 0x1p24 : 0x1p53)
              / Math.pow(10, isOrdering ? 0 : getScale(type));
      if (limit <= getMaxMagnitude(type)) {
        refuseValues(
            subject,
            other,
            "abs(%s) BETWEEN '%s' AND '%s'".formatted(value, limit, getMaxMagnitude(type)),
            "as a floating-point number, which several of its values would equal; cast each floating-point operand, as in v::"
                + type);
      }
    } else if (Sql.isFloatingPoint(type) && !type.equals(commonType)) {
      // The float 0.1 differs from the double 0.1, which is the type of a fraction in a CSV file.
      if (!isOrdering || other.hasSubquery()) {
        refuseValues(
            subject,
            other,
            "TRY_CAST(%1$s AS FLOAT) <> %1$s".formatted(value),
            "as a double, which no float equals; cast each double, as in v::FLOAT");
      }
    } else if (!isOrdering && !Sql.isFloatingPoint(other.getTypeName())) {
      // As in input files, an integer must be exact or the shortest decimal form of a value.
      refuseValues(
          subject,
          other,
          "TRY_CAST(v AS HUGEINT)::DOUBLE = TRY_CAST(v AS DOUBLE) AND TRY_CAST(v AS HUGEINT) NOT IN (TRY_CAST(%1$s AS HUGEINT), TRY_CAST(%1$s::VARCHAR AS HUGEINT))"
              .formatted(value),
          "after rounding it; cast it, as in v::" + commonType);
    }
  }

  private void checkNumberTexts(Operand subject, Operand other, String commonType) {
    for (String text : session.queryTexts(selectValues(other, "regexp_matches(v, '[.eE]')"))) {
      checkArgument(
          countDecimalPlaces(text) <= getScale(commonType),
          "%s is compared with the string '%s', which would be rounded; remove the quotes, or cast it to a wider DECIMAL",
          subject.description(),
          text);
    }
  }

  private static int countDecimalPlaces(String text) {
    try {
      return new BigDecimal(text.strip().replace("_", "")).stripTrailingZeros().scale();
    } catch (NumberFormatException e) {
      // DuckDB reads such text as a hexadecimal integer, or refuses it.
      return 0;
    }
  }

  private void checkTimeTexts(Operand subject, Operand other, String commonType) {
    for (TimeTextRule rule : TimeTextRule.listRules(commonType)) {
      refuseValues(subject, other, rule.formatCondition("v", commonType), rule.getReason());
    }
    if (other.isInclusiveUpperBound() || commonType.endsWith("_NS")) {
      return;
    }
    if (commonType.equals("DATE")) {
      refuseValues(
          subject,
          other,
          "TRY_CAST(v AS DATE) <> TRY_CAST(v AS TIMESTAMP)",
          "whose time of day would be dropped; remove the time, or cast the string to TIMESTAMP");
    }
    refuseValues(
        subject,
        other,
        HAS_NANOSECONDS,
        "whose nanoseconds would be dropped; write at most six fractional digits");
  }

  private void refuseValues(Operand subject, Operand other, String condition, String reason) {
    Optional<String> value = findValue(other, condition);
    checkArgument(
        value.isEmpty(),
        "%s is compared with '%s', %s",
        subject.description(),
        value.orElse(""),
        reason);
  }

  private Optional<String> findValue(Operand operand, String condition) {
    return session.queryTexts(selectValues(operand, condition) + " LIMIT 1").stream().findFirst();
  }

  private static String selectValues(Operand operand, String condition) {
    return "SELECT CAST(v AS VARCHAR) FROM (%s) WHERE v IS NOT NULL AND %s"
        .formatted(operand.values(), condition);
  }

  private static boolean isText(Operand operand) {
    return TEXT_TYPES.contains(operand.getTypeName());
  }

  private static boolean isTemporal(String type) {
    return type.equals("DATE") || type.startsWith("TIME");
  }

  private static int getScale(String type) {
    Matcher decimal = DECIMAL.matcher(type);
    return decimal.matches() ? Integer.parseInt(decimal.group(2)) : 0;
  }

  /** Returns 0 for the small integers, and for the unsigned ones, which hashes have. */
  private static double getMaxMagnitude(String type) {
    Matcher decimal = DECIMAL.matcher(type);
    return decimal.matches()
        ? Math.pow(10, Integer.parseInt(decimal.group(1)) - getScale(type))
        : MAX_INTEGERS.getOrDefault(type, 0.0);
  }
}
