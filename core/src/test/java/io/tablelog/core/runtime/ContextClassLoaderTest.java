package io.tablelog.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ContextClassLoaderTest {
  @Test
  void schedulerThreadsDoNotInheritTheClassLoaderOfTheirFirstCaller() throws Exception {
    List<URL> classPath = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      classPath.add(Path.of(entry).toUri().toURL());
    }
    // A second copy of the library has a scheduler that has started no thread yet.
    try (URLClassLoader library =
        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Executor scheduler =
          (Executor)
              library
                  .loadClass(SystemScheduler.class.getName())
                  .getMethod("getInstance")
                  .invoke(null);
      CompletableFuture<ClassLoader> contextLoader =
          CompletableFuture.supplyAsync(
              () -> Thread.currentThread().getContextClassLoader(), scheduler);
      assertThat(contextLoader.get()).isSameAs(library);
    }
  }
}
