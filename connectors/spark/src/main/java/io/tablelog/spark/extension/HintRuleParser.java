package io.tablelog.spark.extension;

import com.google.common.collect.Streams;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.WriterApi;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.parser.ParameterContext;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.parser.ParserInterface;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;

/**
 * Calls {@link InstallHintRules} before the first statement of a session is analyzed, and qualifies
 * the target of a DataFrame write.
 */
final class HintRuleParser implements ParserInterface {
  private final SparkSession session;
  private final ParserInterface delegate;

  HintRuleParser(SparkSession session, ParserInterface delegate) {
    this.session = session;
    this.delegate = delegate;
  }

  @Override
  public LogicalPlan parsePlan(String text) throws ParseException {
    InstallHintRules.installRules(session);
    return delegate.parsePlan(text);
  }

  @Override
  public LogicalPlan parsePlanWithParameters(String text, ParameterContext parameters)
      throws ParseException {
    InstallHintRules.installRules(session);
    return delegate.parsePlanWithParameters(text, parameters);
  }

  @Override
  public Expression parseExpression(String text) throws ParseException {
    return delegate.parseExpression(text);
  }

  @Override
  public TableIdentifier parseTableIdentifier(String text) throws ParseException {
    return delegate.parseTableIdentifier(text);
  }

  @Override
  public FunctionIdentifier parseFunctionIdentifier(String text) throws ParseException {
    return delegate.parseFunctionIdentifier(text);
  }

  @Override
  public Seq<String> parseMultipartIdentifier(String text) throws ParseException {
    InstallHintRules.installRules(session);
    Seq<String> nameParts = delegate.parseMultipartIdentifier(text);
    return !SparkSession.getActiveSession().contains(session) && isWriteTarget(nameParts)
        ? session.withActive(() -> qualifyName(nameParts))
        : nameParts;
  }

  /** The name of a temporary view stays as it is for {@code toTable}, which refuses it. */
  private boolean isWriteTarget(Seq<String> nameParts) {
    return WriterApi.WRITE.isCaller(Set.of("insertIntoCommand", "saveAsTableCommand")::contains)
        || (WriterApi.WRITE_STREAM.isCaller("toTable"::equals)
            && !session.sessionState().catalog().isTempView(nameParts));
  }

  /**
   * A DataFrame's writer takes the default catalog from the thread's active session. If that has
   * another one, Spark would drop the write's options, or write to another table.
   */
  private static Seq<String> qualifyName(Seq<String> nameParts) {
    return ResolveWriteTargets.findCatalog(nameParts)
        .map(
            parts ->
                Seqs.collect(
                    Streams.concat(
                        Stream.of(parts._1().name()),
                        Stream.of(parts._2().namespace()),
                        Stream.of(parts._2().name()))))
        .orElse(nameParts);
  }

  @Override
  public LogicalPlan parseQuery(String text) throws ParseException {
    return delegate.parseQuery(text);
  }

  @Override
  public StructType parseRoutineParam(String text) throws ParseException {
    return delegate.parseRoutineParam(text);
  }

  @Override
  public StructType parseTableSchema(String text) throws ParseException {
    return delegate.parseTableSchema(text);
  }

  @Override
  public DataType parseDataType(String text) throws ParseException {
    return delegate.parseDataType(text);
  }
}
