package io.tablelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LocalStoreCloseTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void waitsForARunningUpload(@TempDir Path directory) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    LocalObjectStore store = new LocalObjectStore(directory.resolve("store"));
    Thread closingThread = new Thread(store::close);
    var upload = store.uploadFile("key", pipe);

    // Opening the pipe returns once the upload reads it, and closing it ends the upload.
    try (OutputStream source = Files.newOutputStream(pipe)) {
      source.write(1);
      closingThread.start();
      boolean isWaiting = false;
      while (closingThread.isAlive() && !isWaiting) {
        isWaiting = closingThread.getState() == Thread.State.TIMED_WAITING;
      }
      assertThat(isWaiting).isTrue();
    } finally {
      upload.join();
      closingThread.join();
    }
  }
}
