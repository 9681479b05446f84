package io.tablelog.server.access;

import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.core.service.UnknownFingerprintException;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the stored principals again before a commit takes the fingerprint of a lease for unknown,
 * because another server may have stored it since the last periodic read.
 */
public record PrincipalResolver(TableService engines, StoredPrincipals principals)
    implements TableService {
  @Override
  public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
    return engines
        .sendRequest(request.editCommit(PrincipalResolver::markIncomplete), context)
        .exceptionallyCompose(
            failure ->
                Futures.unwrapFailure(failure).getCause() instanceof UnknownFingerprintException
                    ? principals
                        .readPrincipals()
                        .thenCompose(
                            tokens ->
                                engines.sendRequest(
                                    request.editCommit(commit -> setTokens(commit, tokens)),
                                    context))
                    : CompletableFuture.failedFuture(failure));
  }

  private static CommitRequest markIncomplete(CommitRequest commit) {
    if (!commit.hasLeaseRestriction()) {
      return commit;
    }
    CommitRequest.Builder marked = commit.toBuilder();
    marked.getLeaseRestrictionBuilder().getTokensBuilder().setIsIncomplete(true);
    return marked.build();
  }

  private static CommitRequest setTokens(CommitRequest commit, TokenPrincipals tokens) {
    return commit.toBuilder()
        .setLeaseRestriction(commit.getLeaseRestriction().toBuilder().setTokens(tokens))
        .build();
  }
}
