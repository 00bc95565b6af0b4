package dev.deltaforge.cli;

import com.google.common.reflect.Reflection;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageProvider;
import dev.deltaforge.zset.io.NewFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Gives a view of a real storage that stops changing it for good, as a killed process does. */
public final class KillingProvider implements StorageProvider {
  private static final String CHANGES =
      "create.*|finish.*|put.*|replace|move.*|delete.*|make.*|mark.*|secure";

  /** These would hand out the real storage, or change it several times in one call. */
  private static final String COMPOSITE = "folders|inbox|renameOver|prepare|handOver";

  private static final Map<String, Victim> VICTIMS = new ConcurrentHashMap<>();

  /** Whatever uses {@code url} works on {@code store} until its changes are used up. */
  record Victim(String url, String store, AtomicInteger changesLeft) {
    boolean isDead() {
      return changesLeft.get() < 0;
    }
  }

  static Victim after(int changes, String store) {
    var victim = new Victim("killed://" + UUID.randomUUID(), store, new AtomicInteger(changes));
    VICTIMS.put(victim.url(), victim);
    return victim;
  }

  @Override
  public String scheme() {
    return "killed";
  }

  @Override
  public Storage connect(String location) {
    Victim victim = VICTIMS.get(location);
    return view(victim, FolderStorage.class, Storage.at(victim.store()));
  }

  private static <T> T view(Victim victim, Class<T> type, Object real) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          String name = method.getName();
          if (name.equals("location")) {
            return victim.url();
          }
          if (name.matches(COMPOSITE)) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          if (name.matches(CHANGES) && victim.changesLeft().decrementAndGet() < 0) {
            throw new DeltaForgeException(ErrorCode.CANCELLED, "The process was killed.");
          }
          if (real instanceof NewFile && victim.isDead()) {
            return null; // On HDFS the file stays open under its lease.
          }
          try {
            Object result = method.invoke(real, arguments);
            return result instanceof NewFile ? view(victim, NewFile.class, result) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
