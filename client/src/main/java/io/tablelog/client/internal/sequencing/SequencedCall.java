package io.tablelog.client.internal.sequencing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.UnsafeByteOperations;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.session.BatchHistory;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.file.Upload;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.RotatingLease;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResponse;
import io.tablelog.protocol.BatchResult;
import io.tablelog.protocol.Wire;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Takes one batch to a sequencer. It tries the servers by rank until the request timeout. Its steps
 * run one after another.
 *
 * <p>A sequencer that did not answer may commit its copy at any later time. So every copy names a
 * lease, and the call closes that lease and looks the batch up before it reports anything else than
 * a commit or an unknown outcome.
 */
final class SequencedCall {

  private static final int MAX_CLOSED_LEASE_COUNT = 20;
  private static final int MAX_REPORTED_PROBLEM_COUNT = 4;
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(400);

  /** The next server gets a copy of one in this many batches, to keep its sequencer ready. */
  private static final int BATCHES_PER_WARM_UP = 8;

  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(5);

  /** Below the time for which a server waits for its sequencer. */
  private static final Duration MAX_DELAY_REPORT_TIME = Duration.ofMinutes(1);

  private final TableSession session;
  private final Scheduler scheduler;
  private final SequencerRoute route;
  private final BatchRequest.Builder request;
  private final GroupedBatch member;
  private final byte[] content;
  private final BatchDeadline deadline;
  private Duration retryDelay = MIN_RETRY_DELAY;
  private int closedLeaseCount;
  private List<BatchConnection> servers = List.of();
  private boolean hasFailedPass;
  private boolean mayHaveCopy;

  /** Newest last. The newest is often the expiry of this call's deadline, and not its cause. */
  private final Queue<String> recentProblems = EvictingQueue.create(MAX_REPORTED_PROBLEM_COUNT);

  SequencedCall(
      TableSession session,
      SequencerRoute route,
      BatchRequest.Builder request,
      GroupedBatch member,
      byte[] content,
      BatchDeadline deadline) {
    this.session = session;
    this.scheduler = session.getScheduler();
    this.route = route;
    this.request = request;
    this.member = member;
    this.content = content;
    this.deadline = deadline;
  }

  /**
   * See {@link SequencerClient#submitAppend}. For changes, it is empty only if no server has a
   * sequencer.
   */
  CompletableFuture<Optional<BatchResult>> startCall() {
    return Futures.callOperation(this::sendUnderLease)
        .handleAsync(
            (result, failure) -> {
              if (failure != null) {
                throw Failures.translateFailure(failure);
              }
              result.ifPresent(committed -> session.recordVersion(committed.getVersion()));
              return result;
            },
            scheduler.getCommitCallbackExecutor());
  }

  private CompletableFuture<Optional<BatchResult>> sendUnderLease() {
    RotatingLease leases =
        isAppend()
            ? route.getLeases().getAppendLease()
            : route.getLeases().getChangeLease(member.getBatch());
    return translateFailure(leases.acquireLease(), Failures::translatePreparationFailure)
        .thenCompose(
            lease ->
                translateFailure(attachContent(lease), Failures::translatePreparationFailure)
                    .thenCompose(unused -> sendToServer(0, 0))
                    .thenCompose(response -> resolveResponse(response, lease))
                    .whenComplete(
                        (result, failure) -> {
                          recordCopies(lease, failure == null && result.isPresent());
                          deleteUploadedContent();
                          var unused = lease.removeUser();
                        }));
  }

  private void recordCopies(HeldLease lease, boolean isCommitted) {
    if (isCommitted) {
      route.getUndecidedBatches().recordCommit(member.getBatch());
    } else if (mayHaveCopy && !isAppend()) {
      route.getUndecidedBatches().addCopy(member.getBatch(), lease);
    }
  }

  private CompletableFuture<?> attachContent(HeldLease lease) {
    deleteUploadedContent();
    if (content.length <= Wire.MAX_INLINE_BATCH_BYTE_COUNT) {
      request
          .setMember(member.withLease(lease.getId(), List.of()).toProto())
          .setContent(UnsafeByteOperations.unsafeWrap(content));
      return completedFuture(null);
    }
    Upload upload = lease.allocateUpload();
    String key = upload.createDataKey(scheduler.createUniqueId(), ".changes");
    request
        .setMember(member.withLease(lease.getId(), List.of(upload.number())).toProto())
        .setContentKey(key);
    return session
        .getStorageCalls()
        .callForCommit(() -> session.getParts().getObjectStore().putObject(key, content));
  }

  /** If this fails, cleanup deletes the object after its lease has closed. */
  private void deleteUploadedContent() {
    if (request.hasContentKey()) {
      List<String> keys = List.of(request.getContentKey());
      var unused =
          Futures.callOperation(() -> session.getParts().getObjectStore().deleteObjects(keys));
    }
    request.clearInput();
  }

  /** Yields a sequencer's decision, or a decline if all servers decline. */
  private CompletableFuture<BatchResponse> sendToServer(int rank, int declineCount) {
    if (rank == 0) {
      servers = route.getServers();
      if (servers.isEmpty()) {
        return completedFuture(
            BatchResponse.newBuilder().setDeclined("All servers have been removed").build());
      }
    }
    Duration remainingTime = deadline.getRemainingTime();
    if (remainingTime.isNegative() || route.isClosed()) {
      return failedFuture(
          Failures.createUnknownOutcome(new TablelogException(describeTimeout(), null)));
    }
    request.setDelayReportMs(
        1 + (int) Comparators.min(remainingTime.dividedBy(2), MAX_DELAY_REPORT_TIME).toMillis());
    request.setRequirement(
        hasFailedPass || servers.size() == 1
            ? BatchRequest.Requirement.NONE
            : rank < route.getWorkingRank()
                ? BatchRequest.Requirement.WARM
                : BatchRequest.Requirement.HEALTHY);
    return Futures.recoverFailure(
        servers
            .get(rank)
            .submitBatch(request.build(), remainingTime)
            .thenCompose(response -> handleResponse(response, rank, declineCount)),
        ServiceException.class,
        this::handleRejection);
  }

  private CompletableFuture<BatchResponse> handleResponse(
      BatchResponse response, int rank, int declineCount) {
    int serverCount = servers.size();
    switch (response.getOutcomeCase()) {
      case DECLINED -> {
        if (++declineCount == serverCount || isAppend()) {
          route.recordDecline(request.getKind());
          return completedFuture(response);
        }
      }
      case DELAYED -> {
        mayHaveCopy = true;
        deadline.restartTimeout();
        return sendToServer(rank, declineCount);
      }
      case UNAVAILABLE -> recordProblem(response.getUnavailable());
      case UNDECIDED, OUTCOME_NOT_SET -> {
        recordProblem(response.getUndecided());
        mayHaveCopy = true;
      }
      default -> {
        mayHaveCopy |= response.hasFailure();
        route.setWorkingRank(rank);
        if (response.hasResult() && rank + 1 < serverCount) {
          warmUpStandby(servers.get(rank + 1));
        }
        return completedFuture(response);
      }
    }
    if (rank > 0 && rank == route.getWorkingRank()) {
      // The higher ranks were passed over in favor of this one.
      route.setWorkingRank(0);
      return sendToServer(0, 0);
    }
    if (rank + 1 < serverCount) {
      return sendToServer(rank + 1, declineCount);
    }
    hasFailedPass = true;
    route.getRouter().probeServers();
    return retryLater();
  }

  /** An overloaded sequencer keeps its batches, because a second one would compete with it. */
  private CompletableFuture<BatchResponse> handleRejection(ServiceException failure) {
    if (failure.isTransient()) {
      recordProblem(String.valueOf(failure.getMessage()));
      return retryLater();
    }
    // After a denial, the discovery checks whether the address still belongs to this warehouse.
    route.getRouter().probeServers();
    return completedFuture(BatchResponses.encodeFailure(failure));
  }

  private boolean isAppend() {
    return request.getKind() == BatchRequest.Kind.APPEND;
  }

  private CompletableFuture<BatchResponse> retryLater() {
    if (isAppend()) {
      return completedFuture(BatchResponse.newBuilder().setDeclined(describeProblems()).build());
    }
    Duration delay = retryDelay.plus(scheduler.drawJitter(retryDelay));
    retryDelay = Comparators.min(retryDelay.multipliedBy(2), MAX_RETRY_DELAY);
    return scheduler.completeAfter(delay).thenCompose(unused -> sendToServer(0, 0));
  }

  private void warmUpStandby(BatchConnection standby) {
    if (!isAppend()
        && request.hasContent()
        && scheduler.nextRandomLong() % BATCHES_PER_WARM_UP == 0) {
      var unused =
          standby.submitBatch(
              request.clone().setKind(BatchRequest.Kind.WARM_UP).build(), WARM_UP_TIMEOUT);
    }
  }

  private CompletableFuture<Optional<BatchResult>> resolveResponse(
      BatchResponse response, HeldLease lease) {
    if (response.hasResult()) {
      return recognizeOwnCopy(response.getResult());
    }
    // The closed lease may be the sequencer's own, so this one is closed in either case.
    boolean needsNewLease = response.getRefusal().getReason() == Refusal.Reason.LEASE_CLOSED;
    CompletableFuture<Optional<BatchResult>> lookup =
        mayHaveCopy || needsNewLease ? fenceCopies(lease) : completedFuture(Optional.empty());
    return lookup.thenCompose(
        original -> {
          if (original.isPresent()) {
            return recognizeOwnCopy(original.get());
          }
          mayHaveCopy = false;
          if (needsNewLease && ++closedLeaseCount < MAX_CLOSED_LEASE_COUNT) {
            // A pause or a rerun closes a lease once, and a failing writer of the slot repeatedly.
            if (closedLeaseCount > 1 && !isAppend()) {
              route.getLeases().isolateWriter(member.getBatch());
            }
            return sendUnderLease();
          }
          return response.hasDeclined() || isAppend()
              ? completedFuture(Optional.empty())
              : failedFuture(BatchResponses.decodeFailure(response));
        });
  }

  /** Prevents every copy from committing, and yields the batch's commit, if it has one. */
  private CompletableFuture<Optional<BatchResult>> fenceCopies(HeldLease lease) {
    return findCommitAfter(
        UndecidedBatches.closeLease(lease, session.getLeaseTarget()), session, member);
  }

  /** Looks the batch up after {@code fence}. If either step fails, the outcome is unknown. */
  static CompletableFuture<Optional<BatchResult>> findCommitAfter(
      CompletableFuture<?> fence, TableSession session, GroupedBatch member) {
    return translateFailure(
            fence.thenCompose(
                unused ->
                    new BatchHistory(session)
                        .findDuplicate(member.getBatch(), member.toProto().getOperation())),
            Failures::translateConfirmationFailure)
        .thenApply(original -> original.map(SequencedCall::encodeCommit));
  }

  static BatchResult encodeCommit(Committed commit) {
    return BatchResult.newBuilder()
        .setVersion(commit.version())
        .setDuplicate(commit.duplicate())
        .setUndone(commit.undone())
        .build();
  }

  /** A batch that an earlier copy of this call has committed is no duplicate to the caller. */
  private CompletableFuture<Optional<BatchResult>> recognizeOwnCopy(BatchResult result) {
    if (!mayHaveCopy || !result.getDuplicate()) {
      return completedFuture(Optional.of(result));
    }
    long requestId = member.toProto().getRequestId();
    return translateFailure(
            BatchHistory.readEntry(
                session.getService(), session.getDirectory(), result.getVersion()),
            Failures::translateConfirmationFailure)
        .thenApply(
            original ->
                Optional.of(
                    original.getEntry().getMembersList().stream()
                            .anyMatch(logged -> logged.getRequestId() == requestId)
                        ? result.toBuilder().clearDuplicate().clearUndone().build()
                        : result));
  }

  private void recordProblem(String problem) {
    recentProblems.remove(problem);
    recentProblems.add(problem);
  }

  private String describeProblems() {
    return recentProblems.isEmpty()
        ? "no attempt has failed"
        : String.join("; before that: ", ImmutableList.copyOf(recentProblems).reverse());
  }

  private String describeTimeout() {
    return route.isClosed()
        ? "The catalog is closed"
        : "No sequencer of table %s decided the batch within the request timeout of %d ms: %s%s"
            .formatted(
                session.getName(),
                deadline.getTimeout().toMillis(),
                describeProblems(),
                isAppend() || route.getRouter().hasReachableServer()
                    ? ""
                    : ". No server is reachable, and upserts wait for one even with direct fallback; start a server, or remove the stopped ones with 'servers --remove'");
  }

  private static <T> CompletableFuture<T> translateFailure(
      CompletableFuture<T> step, Function<Throwable, RuntimeException> translate) {
    return step.exceptionallyCompose(failure -> failedFuture(translate.apply(failure)));
  }
}
