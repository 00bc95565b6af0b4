package dev.deltaforge.store.faults;

import dev.deltaforge.store.io.FolderStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Lets a test see or change each call to a file system, those of its logs and its inbox too. */
public final class Intercepted {
  private Intercepted() {}

  public static FolderStorage storage(InvocationHandler handler) {
    return (FolderStorage)
        Proxy.newProxyInstance(
            FolderStorage.class.getClassLoader(),
            new Class<?>[] {FolderStorage.class},
            (proxy, method, arguments) ->
                method.getName().matches("folders|hasLateRequests|inbox|prepare|handOver")
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : handler.invoke(proxy, method, arguments));
  }
}
