package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.s3.UploadWindow.Upload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uploads that share one link equally and are retried after a timeout, in virtual time. */
class UploadWindowTest {
  private static final int UPLOAD_COUNT = 32;
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final int STEPS_PER_SECOND = 100;

  private static final class Transfer {
    final Upload upload;
    int attemptCount = 1;
    long sentByteCount;
    Duration elapsed = Duration.ZERO;

    Transfer(Upload upload) {
      this.upload = upload;
    }
  }

  private Duration now = Duration.ZERO;
  private final UploadWindow window = new UploadWindow(() -> now.toNanos());
  private int timeoutCount;

  @ParameterizedTest
  @CsvSource({"1600000, 2000000", "8388608, 2000000", "8388608, 12000000"})
  void fillsASlowLinkWithoutATimeout(int byteCount, long bytesPerSecond) {
    assertThat(runUploads(byteCount, bytesPerSecond)).isEqualTo(UPLOAD_COUNT);
    assertThat(timeoutCount).isZero();
    assertThat(now.toSeconds()).isLessThan((long) UPLOAD_COUNT * byteCount / bytesPerSecond + 3);
  }

  @Test
  void finishesAfterAFastLinkHasBecomeSlow() {
    assertThat(runUploads(1_600_000, 1_000_000_000)).isEqualTo(UPLOAD_COUNT);
    assertThat(runUploads(1_600_000, 300_000)).isEqualTo(UPLOAD_COUNT);
  }

  @Test
  void doesNotCountUploadsThatHaveJustStartedAsCarried() {
    Duration timeout = Duration.ofSeconds(12);
    Upload first = window.enqueueUpload(2_000_000, timeout);
    now = Duration.ofSeconds(1);
    List<Upload> others =
        Stream.generate(() -> window.enqueueUpload(2_000_000, timeout))
            .limit(UPLOAD_COUNT)
            .toList();

    window.finishUpload(first, true);

    assertThat(others).filteredOn(upload -> upload.admission.isDone()).hasSize(6);
  }

  @Test
  void admitsAllUploadsOnAFastLink() {
    assertThat(runUploads(8 << 20, 200_000_000)).isEqualTo(UPLOAD_COUNT);
    for (int index = 0; index < UPLOAD_COUNT; index++) {
      assertThat(window.enqueueUpload(8 << 20, Duration.ofSeconds(18)).admission).isCompleted();
    }
  }

  @Test
  void failsUploadsTogetherInAnOutage() {
    assertThat(runUploads(8 << 20, 0)).isZero();
    assertThat(now).isLessThan(Duration.ofSeconds(18).multipliedBy(3 * MAX_ATTEMPT_COUNT));
  }

  /** Returns the number of uploads that succeed. */
  private int runUploads(int byteCount, long bytesPerSecond) {
    Duration timeout = Duration.ofSeconds(10).plusMillis(byteCount / 1024);
    Duration step = Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND);
    List<Transfer> transfers = new ArrayList<>();
    for (int index = 0; index < UPLOAD_COUNT; index++) {
      transfers.add(new Transfer(window.enqueueUpload(byteCount, timeout)));
    }
    int successCount = 0;
    while (!transfers.isEmpty()) {
      List<Transfer> running =
          transfers.stream().filter(transfer -> transfer.upload.admission.isDone()).toList();
      assertThat(running).isNotEmpty();
      now = now.plus(step);
      for (Transfer transfer : running) {
        transfer.sentByteCount += bytesPerSecond / running.size();
        transfer.elapsed = transfer.elapsed.plus(step);
        if (transfer.sentByteCount >= byteCount) {
          window.finishUpload(transfer.upload, true);
          transfers.remove(transfer);
          successCount++;
        } else if (transfer.elapsed.compareTo(timeout) >= 0) {
          window.finishUpload(transfer.upload, false);
          transfers.remove(transfer);
          timeoutCount++;
          if (transfer.attemptCount < MAX_ATTEMPT_COUNT) {
            Transfer retry = new Transfer(window.enqueueUpload(byteCount, timeout));
            retry.attemptCount = transfer.attemptCount + 1;
            transfers.add(retry);
          }
        }
      }
    }
    return successCount;
  }
}
