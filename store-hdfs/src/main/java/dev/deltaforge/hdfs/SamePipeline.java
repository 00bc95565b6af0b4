package dev.deltaforge.hdfs;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/**
 * Asks the NameNode to put a file's next block on the DataNodes that have just taken its last one.
 * Left to itself, HDFS draws a new pipeline for each block, and each draw may cross a missing link.
 * Hadoop's client takes such a wish only before a file's first block, when nothing is proven yet.
 * Thread-safe.
 */
final class SamePipeline {
  /** After this many bytes the NameNode chooses anew, so that a huge file fills no single disk. */
  private static final long MOST_BYTES = 256 << 20;

  /** More files than this are rarely being written at once. */
  private static final int REMEMBERED = 2048;

  // The places of some arguments of ClientProtocol.addBlock.
  private static final int PREVIOUS = 2;
  private static final int EXCLUDED = 3;
  private static final int FAVOURED = 5;

  /** The blocks that were last given out, by their ids, the oldest first. */
  private final Map<Long, LocatedBlock> recent = new LinkedHashMap<>();

  /** Returns a proxy that stands before the NameNode. */
  ClientProtocol before(ClientProtocol nameNode) {
    InvocationHandler handler = (proxy, method, arguments) -> call(nameNode, method, arguments);
    Class<?> type = nameNode.getClass();
    return (ClientProtocol)
        Proxy.newProxyInstance(type.getClassLoader(), type.getInterfaces(), handler);
  }

  private Object call(ClientProtocol nameNode, Method method, Object[] arguments) throws Throwable {
    try {
      if (!method.getName().equals("addBlock")) {
        return method.invoke(nameNode, arguments);
      }
      LocatedBlock block = (LocatedBlock) method.invoke(nameNode, withWish(arguments));
      remember(block);
      return block;
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** A writer that excludes a DataNode has had trouble, perhaps on that very pipeline. */
  private synchronized Object[] withWish(Object[] arguments) {
    Object[] changed = arguments.clone();
    if (arguments[PREVIOUS] instanceof ExtendedBlock previous && arguments[EXCLUDED] == null) {
      LocatedBlock last = recent.remove(previous.getBlockId());
      if (last != null && !isAtATurn(last.getStartOffset(), previous.getNumBytes())) {
        changed[FAVOURED] =
            Stream.of(last.getLocations()).map(DatanodeInfo::getXferAddr).toArray(String[]::new);
      }
    }
    return changed;
  }

  private static boolean isAtATurn(long blockStart, long blockBytes) {
    return blockStart / MOST_BYTES != (blockStart + blockBytes) / MOST_BYTES;
  }

  private synchronized void remember(LocatedBlock block) {
    recent.put(block.getBlock().getBlockId(), block);
    if (recent.size() > REMEMBERED) {
      recent.remove(recent.keySet().iterator().next());
    }
  }
}
