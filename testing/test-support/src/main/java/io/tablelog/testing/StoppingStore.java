package io.tablelog.testing;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * A store as one process sees it that stops after some writes. Its later writes fail, but can still
 * arrive, like the requests of a paused process.
 *
 * @param <S> the interface {@code ObjectStore}, whose own tests use this module
 */
public final class StoppingStore<S> {
  private static final Set<String> WRITE_METHODS =
      Set.of("createIfAbsent", "replaceIfMatch", "putObject", "uploadFile", "deleteObjects");

  private final Class<S> storeType;
  private final S store;
  private final List<Callable<Object>> delayedWrites = new ArrayList<>();
  private int remainingWriteCount;
  private boolean hasStopped;

  public StoppingStore(Class<S> storeType, S store, int writeCount) {
    this.storeType = storeType;
    this.store = store;
    this.remainingWriteCount = writeCount;
  }

  /** Returns the view for the process. */
  public S createView() {
    InvocationHandler handler = (proxy, method, arguments) -> invokeMethod(method, arguments);
    return storeType.cast(
        Proxy.newProxyInstance(storeType.getClassLoader(), new Class<?>[] {storeType}, handler));
  }

  public synchronized boolean hasStopped() {
    return hasStopped;
  }

  /** Applies the writes that failed. */
  public synchronized void deliverWrites() throws Exception {
    for (Callable<Object> write : delayedWrites) {
      ((CompletableFuture<?>) write.call()).join();
    }
    delayedWrites.clear();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns the future to its caller.
  private Object invokeMethod(Method method, Object[] arguments)
      throws ReflectiveOperationException {
    synchronized (this) {
      if (WRITE_METHODS.contains(method.getName()) && remainingWriteCount-- <= 0) {
        hasStopped = true;
        // The local file of an upload does not outlast the call.
        if (!method.getName().equals("uploadFile")) {
          delayedWrites.add(() -> method.invoke(store, arguments));
        }
        return CompletableFuture.failedFuture(new IllegalStateException("The process has stopped"));
      }
    }
    return method.invoke(store, arguments);
  }
}
