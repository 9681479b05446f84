package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.tablelog.iceberg.plan.RequestBodies;
import java.util.List;
import java.util.function.Supplier;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirementParser;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;

/**
 * The requirements of a commit request, except that of the snapshot id of main. An append reads no
 * row, so it does not depend on its parent.
 */
public record CommitRequirements(List<UpdateRequirement> requirements) {
  /** Throws {@link IllegalArgumentException} for a malformed or unknown requirement. */
  public static CommitRequirements parseRequest(JsonNode body) {
    JsonNode list = body.path("requirements");
    checkArgument(
        list.isArray() || !body.hasNonNull("requirements"), "'requirements' is not a list");
    try {
      return new CommitRequirements(
          Streams.stream(list)
              .map(UpdateRequirementParser::fromJson)
              .filter(requirement -> !isAboutMain(requirement))
              .toList());
    } catch (UnsupportedOperationException unknown) {
      throw new IllegalArgumentException(unknown.getMessage(), unknown);
    }
  }

  /**
   * Throws {@link FalseRequirementException} unless the table meets every requirement.
   *
   * @param encodeView returns the body of a response to a load
   */
  public void checkView(Supplier<byte[]> encodeView) {
    if (requirements.isEmpty()) {
      return;
    }
    TableMetadata table =
        TableMetadataParser.fromJson(RequestBodies.parseObject(encodeView.get()).get("metadata"));
    try {
      requirements.forEach(requirement -> requirement.validate(table));
    } catch (CommitFailedException failure) {
      throw new FalseRequirementException(failure);
    } catch (ValidationException viewRequirement) {
      throw new IllegalArgumentException(viewRequirement.getMessage(), viewRequirement);
    }
  }

  private static boolean isAboutMain(UpdateRequirement requirement) {
    return requirement instanceof UpdateRequirement.AssertRefSnapshotID ref
        && ref.refName().equals(SnapshotRef.MAIN_BRANCH);
  }
}
