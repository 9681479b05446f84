package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.ReplicaPromotion;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code promote} subcommand. */
@Command(
    name = "promote",
    description = {
      "Make a replica in this warehouse a writable table. Its source is fenced for ever, and the last commits are copied.",
      RemoteWarehouse.HELP
    },
    footer = "  tablelog promote tags --warehouse s3://standby/warehouse --force")
public final class PromoteCommand extends CatalogCommand {
  private record Result(long version, boolean isForced, boolean isDropped) {}

  @Parameters(paramLabel = "TABLE", description = "The table's name, or its DIRECTORY/.")
  private String tableName;

  @Option(
      names = "--force",
      description =
          "Leave the source alone, because it is lost or this is a test. Commits that were not copied must be rerun.")
  private boolean isForced;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    ReplicaPromotion promotion = ReplicaPromotion.findReplica(catalog, tableName);
    long version = isForced ? promotion.promoteWithoutFence() : promoteAfterFence(promotion);
    Optional<String> name = promotion.findPromotedName();
    printResult(
        new Result(version, isForced, name.isEmpty()),
        "Promoted table %s at version %d.%s%s"
            .formatted(
                name.orElse(tableName),
                version,
                name.isEmpty() ? " It is dropped, so only `tablelog undrop` can use it." : "",
                isForced ? " Rerun the jobs that committed later." : ""));
  }

  private long promoteAfterFence(ReplicaPromotion promotion) {
    String location = promotion.getSourceWarehouse();
    try (Catalog source = RemoteWarehouse.openCatalog(location, getOptions())) {
      return promotion.promoteAfterFence(source);
    } catch (PermissionDeniedException denial) {
      getConsole()
          .printMessage(
              "The source %s takes its servers from TABLELOG_REMOTE_TABLELOG_SERVERS, and its token from TABLELOG_REMOTE_TABLELOG_TOKEN if that is set."
                  .formatted(location));
      throw denial;
    } catch (RuntimeException failure) {
      getConsole()
          .printMessage(
              "If the source %s is lost, stop its writers and pass --force.".formatted(location));
      throw failure;
    }
  }
}
